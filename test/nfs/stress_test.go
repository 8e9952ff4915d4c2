package nfs

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

var (
	stressDuration = flag.Duration("stress", 0, "run TestProgramsSurviveTakeovers for this long")
	stressFaults   = flag.String("stress-faults", "move,kill,pause,stop", "the faults of that test")
	fsxPath        = flag.String("fsx", "", "the fsx program of xfstests, which that test then runs too")
)

// stressSteps are the bodies of loops, in which step counts from 0. Any exception fails the test.
var stressSteps = map[string]string{
	"counter": `
			counter = os.open("counter", os.O_RDWR) if step == 0 else counter
			fcntl.flock(counter, fcntl.LOCK_EX)
			os.pwrite(counter, b"%08d" % (int(os.pread(counter, 8, 0)) + 1), 0)
			fcntl.flock(counter, fcntl.LOCK_UN)`,
	"sqlite": `
			database = sqlite3.connect("claims.db", timeout=240, isolation_level=None) if step == 0 else database
			database.executescript("begin immediate; update counter set value = value + 1; commit")`,
	"names": `
			os.mkdir(own_name)
			descriptor = os.open(own_name + "/new", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o444)
			os.write(descriptor, b"%d" % step)
			os.close(descriptor)
			os.link(own_name + "/new", own_name + "/link")
			os.symlink("link", own_name + "/symlink")
			os.rename(own_name + "/new", own_name + "/renamed")
			assert_equal(read_file(own_name + "/symlink"), str(step))
			for name in "renamed", "link", "symlink":
				os.unlink(own_name + "/" + name)
			os.rmdir(own_name)`,
	"rewrite": `
			write_file(own_name, str(step) * 3000)
			assert_equal(read_file(own_name), str(step) * 3000)`,
	"git": `
			run_shell(f"""
				git init --quiet --template= --initial-branch=main {own_name}
				cd {own_name}
				echo {step} >>file
				git add file
				git -c user.name=a -c user.email=a@example.com -c maintenance.auto=false commit --quiet -m {step}
				git fsck --strict""")`,
	"exerciser": `
			Exerciser(own_name, seed + step).run_operations(200).close_file()`,
	"fsx": `
			run_shell(f"/tmp/{os.path.basename(os.getcwd())}-fsx -q -P /tmp -S {seed + step} -N 500 {own_name}")`,
}

// TestProgramsSurviveTakeovers is meant for -guest-processors 3, and is too long for each run of the tests.
func TestProgramsSurviveTakeovers(t *testing.T) {
	if *stressDuration == 0 {
		t.Skip("-stress is not set")
	}
	f, seed := newClusterFixture(t, devcluster.Config{NFSExport: devcluster.LoopbackExport}), rand.Uint32()>>2
	t.Logf("seed %d", seed)
	f.writeFile("counter", "00000000")
	f.runLocalSource("import sqlite3", `
		sqlite3.connect("claims.db", isolation_level=None).execute("create table counter as select 0 as value")`)
	hosts := []*host{f.mountHost(0), f.mountHost(1)}
	if *fsxPath != "" {
		program, err := os.ReadFile(*fsxPath)
		require.NoError(t, err)
		f.writeFile("fsx", string(program))
		hosts[0].runSource(fmt.Sprintf(`run_shell("install fsx /tmp/%s-fsx")`, f.name))
	}
	var programs sync.WaitGroup
	defer programs.Wait()
	var mutex sync.Mutex
	stepCounts := map[string]int{}
	for index, h := range hosts {
		for name, body := range stressSteps {
			if name == "fsx" && (*fsxPath == "" || index == 0) || (name == "git" || name == "exerciser") && index == 1 {
				continue
			}
			program, source := h.startProcess(), fmt.Sprintf(`
		import sqlite3
		step, seed, own_name, end_time = 0, %d, "%s%d", time.monotonic() + %f
		while time.monotonic() < end_time:%s
			step += 1
		print(step)`, seed, name, index, stressDuration.Seconds(), body)
			program.runSource(exerciserSource)
			programs.Go(func() {
				output, err := program.trySource(source)
				assert.NoError(t, err, "%s on host %d at %s", name, index, time.Now().Format(time.TimeOnly))
				stepCount, _ := strconv.Atoi(output) // It is 0 after an error.
				mutex.Lock()
				defer mutex.Unlock()
				stepCounts[name] += stepCount
			})
		}
	}
	t.Logf("%d faults", f.injectFaults(hosts, rand.New(rand.NewPCG(uint64(seed), 0))))
	programs.Wait()
	t.Logf("steps: %v", stepCounts)
	f.requireContent("counter", fmt.Sprintf("%08d", stepCounts["counter"]))
	output, err := exec.Command("sqlite3", f.getPath("claims.db"), "select * from counter; pragma integrity_check").
		Output()
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("%d\nok\n", stepCounts["sqlite"]), string(output))
	require.Empty(t, f.listConflictCopies())
}

// injectFaults takes the gateway of one host away at a time, until stressDuration has passed or a program has failed.
func (f *fixture) injectFaults(hosts []*host, random *rand.Rand) (faultCount int) {
	faults, gatewayIndexes := strings.Split(*stressFaults, ","), []int{0, 1}
	for start := time.Now(); time.Since(start) < *stressDuration && !f.Failed(); faultCount++ {
		time.Sleep(time.Duration(500+random.IntN(1500)) * time.Millisecond)
		failedIndex := gatewayIndexes[random.IntN(len(hosts))]
		gateway, fault := f.cluster.Gateways[failedIndex], faults[random.IntN(len(faults))]
		switch fault {
		case "kill":
			gateway.Kill()
		case "stop":
			gateway.Stop()
		case "pause":
			gateway.Pause()
		}
		for index, h := range hosts {
			if gatewayIndexes[index] == failedIndex {
				gatewayIndexes[index] = (failedIndex + 1 + random.IntN(2)) % len(f.cluster.Gateways)
				h.SetTarget(f.cluster.Info.NFSAddresses[gatewayIndexes[index]])
			}
		}
		switch fault {
		case "move":
			continue
		case "pause":
			time.Sleep(3 * time.Second)
			gateway.Resume()
		default:
			require.NoError(f, gateway.Restart(f.Context()))
		}
		f.waitForHealthyNodes()
	}
	return faultCount
}
