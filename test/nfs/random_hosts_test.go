package nfs

import (
	"context"
	_ "embed"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

var (
	//go:embed random_hosts.py
	randomProgramSource string
	hostsSeed           = flag.Int("hosts-seed", 1, "the first seed of TestRandomProgramsOfSeveralHosts")
	hostsSeedCount      = flag.Int("hosts-seed-count", 1, "the number of its seeds")
	hostsRoundCount     = flag.Int("hosts-rounds", 3, "its rounds, each of which ends with a takeover")
	hostsStepCount      = flag.Int("hosts-steps", 15, "the steps of each of its programs in a round")
	hostsSteps          = flag.String("hosts-step-names",
		"append_under_lock,read_ledger,stat_ledger,rewrite_report,read_report,change_own_file,"+
			"append_to_host_log,edit_host_log,increment_under_range_lock",
		"the methods of random_hosts.py from which those steps are drawn")
	hostsInterrupt = flag.Bool("hosts-interrupt", false, "also move the NFS hosts while their programs run")
	hostsMoveCount = flag.Int("hosts-moves", 1, "the number of those moves in a round")
	hostsKill      = flag.Bool("hosts-kill", false, "kill the gateway from which a host moves")
)

const maxMoveInterval = 500 * time.Millisecond

// Four processes of two users on each of two NFS hosts, a FUSE host and an object client share files. No revision may
// be a mix, no synced record may be lost, and a process's own file must equal a local one.
func TestRandomProgramsOfSeveralHosts(t *testing.T) {
	for seed := *hostsSeed; seed < *hostsSeed+*hostsSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if *hostsKill {
				newClusterFixture(t, devcluster.Config{NFSExport: devcluster.LoopbackExport}).runRandomPrograms(seed)
			} else {
				newFixture(t).runRandomPrograms(seed)
			}
		})
	}
}

func (f *fixture) runRandomPrograms(seed int) {
	f.writeFile("ledger", "")
	f.writeFile("report", formatRecord("first 0 "))
	f.writeFile("counters", strings.Repeat("0", 32))
	for _, hostName := range []string{"0", "1", "fuse"} {
		f.writeFile("log-"+hostName, "00000000")
	}
	hosts := []*host{f.mountHost(0), f.mountHost(1)}
	f.Cleanup(func() {
		if f.Failed() {
			f.Logf("hosts: %s, %s; conflict copies: %v", hosts[0].Path, hosts[1].Path, f.listConflictCopies())
		}
	})
	// An unlock can publish the rewrite of another process of its user, so one user does not lock, and one not rewrite.
	omittedSteps := []string{"rewrite_report", "append_under_lock,edit_host_log,increment_under_range_lock"}
	var programs []*process
	for index := range 8 {
		program := hosts[index%2].startProcess()
		program.runSource(randomProgramSource)
		program.runSource(fmt.Sprintf(`
		set_user(%d)
		os.mkdir(local_directory := "/tmp/%s-%d")
		program = Program("nfs%[3]d", %d, %d, local_directory, %q.split(","), %q == "true")`,
			1000+index/4, f.name, index, index%2, seed, omittedSteps[index/4], fmt.Sprint(*hostsInterrupt)))
		programs = append(programs, program)
	}
	steps := fmt.Sprintf(`program.run_steps(%d, %q.split(","))`, *hostsStepCount, *hostsSteps)
	resultPath := filepath.Join(f.TempDir(), "results")
	moveHost := f.newHostMover(hosts, rand.New(rand.NewPCG(uint64(seed), 0)))
	for round := range *hostsRoundCount {
		var awaits []func() string
		for _, program := range programs {
			awaits = append(awaits, program.startSource(steps))
		}
		stopObjectClient := f.startObjectClient("report", rand.New(rand.NewPCG(uint64(seed), uint64(round+1))))
		f.runLocalSource(randomProgramSource, fmt.Sprintf(`
		program = Program("fuse%d", "fuse", %d, %q)
		%s
		print(program.format_result(), file=open(%q, "a"))`, round, seed, f.TempDir(), steps, resultPath))
		for index := 0; *hostsInterrupt && index < *hostsMoveCount; index++ {
			time.Sleep(rand.N(time.Duration(min(index, 1))*maxMoveInterval + 1))
			moveHost()
		}
		for _, await := range awaits {
			await()
		}
		stopObjectClient()
		moveHost()
	}
	results, err := os.ReadFile(resultPath)
	require.NoError(f, err)
	for _, program := range programs {
		results = fmt.Appendln(results, program.runSource(`print(program.format_result())`))
	}
	require.NoError(f, os.WriteFile(resultPath, results, 0o600))
	f.runLocalSource(randomProgramSource, fmt.Sprintf(`
		check_files(list(map(eval, open(%q))))`, resultPath))
	ledger, err := os.ReadFile(f.getPath("ledger"))
	require.NoError(f, err)
	f.waitForObject("ledger", string(ledger))
	f.checkVersions(string(ledger))
}

// newHostMover returns a function that gives one of hosts another gateway. With -hosts-kill it kills the former one.
func (f *fixture) newHostMover(hosts []*host, generator *rand.Rand) (moveHost func()) {
	gatewayIndexes := []int{0, 1}
	return func() {
		movedIndex := generator.IntN(len(hosts))
		formerIndex := gatewayIndexes[movedIndex]
		if *hostsKill {
			f.cluster.Gateways[formerIndex].Kill()
		}
		for index, h := range hosts {
			if index == movedIndex || *hostsKill && gatewayIndexes[index] == formerIndex {
				gatewayIndexes[index] = (formerIndex + 1 + generator.IntN(2)) % len(f.cluster.Gateways)
				h.SetTarget(f.cluster.Info.NFSAddresses[gatewayIndexes[index]])
			}
		}
		if *hostsKill {
			require.NoError(f, f.cluster.Gateways[formerIndex].Restart(f.Context()))
			f.waitForHealthyNodes()
		}
	}
}

// formatRecord returns a record of random_hosts.py.
func formatRecord(fields string) string {
	return fmt.Sprintf("%s %08x\n", fields, crc32.ChecksumIEEE([]byte(fields)))
}

func checkRecord(t assert.TestingT, record string) {
	assert.Equal(t, formatRecord(record[:max(strings.LastIndexByte(record, ' '), 0)]), record)
}

// checkVersions fails unless each version of the report and its copies is one record, and each of the ledger consists
// of the first records of ledger, or ends with a page: see TestFirstPageOfALockedAppendIsNotPublishedAlone.
func (f *fixture) checkVersions(ledger string) {
	const pageBytes = 4096
	versionsByKey, err := f.bucket.ListVersions(f.Context())
	require.NoError(f, err)
	require.NotEmpty(f, versionsByKey["ledger"])
	for key, versions := range versionsByKey {
		if key != "ledger" && !strings.HasPrefix(key, "report") {
			continue
		}
		for _, version := range versions {
			require.False(f, version.IsDeleteMarker, key)
			body, err := f.bucket.GetObject(f.Context(), key, version.ID)
			require.NoError(f, err)
			if key != "ledger" {
				checkRecord(f, string(body))
			} else if len(body) > 0 {
				isWhole := body[len(body)-1] == '\n' || len(body)%pageBytes == 0
				assert.True(f, strings.HasPrefix(ledger, string(body)) && isWhole, version.ID)
			}
		}
	}
}

// startObjectClient reads key, which must have one record, and at times replaces it.
func (f *fixture) startObjectClient(key string, generator *rand.Rand) (stop func()) {
	const readsPerWrite = 20
	ctx, cancel := context.WithCancel(f.Context())
	var client sync.WaitGroup
	client.Go(func() {
		for clock.Sleep(ctx, pollInterval) == nil {
			body, err := f.bucket.GetObject(ctx, key, "")
			if err != nil { // The first export can be outstanding.
				continue
			}
			checkRecord(f, string(body))
			if generator.IntN(readsPerWrite) == 0 {
				record := formatRecord("object 0 " + strings.Repeat("x", generator.IntN(6000)))
				_, err = f.bucket.PutObject(context.WithoutCancel(ctx), key, []byte(record))
				assert.NoError(f, err)
			}
		}
	})
	stop = func() {
		cancel()
		client.Wait()
	}
	f.Cleanup(stop)
	return stop
}
