package nfs

import (
	"context"
	_ "embed"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

var (
	//go:embed random_hosts.py
	randomProgramSource string
	hostsSeed           = flag.Int("hosts-seed", 1, "the first seed of TestRandomProgramsOfSeveralHosts")
	hostsSeedCount      = flag.Int("hosts-seed-count", 1, "the number of its seeds")
	hostsRoundCount     = flag.Int("hosts-rounds", 3, "its rounds, each of which ends with a takeover")
	hostsStepCount      = flag.Int("hosts-steps", 15, "the steps of each of its programs in a round")
	hostsSteps          = flag.String("hosts-step-names",
		"append_under_lock,read_ledger,stat_ledger,rewrite_report,read_report,change_own_file",
		"the methods of random_hosts.py from which those steps are drawn")
	hostsInterrupt = flag.Bool("hosts-interrupt", false, "also move the NFS hosts while their programs run")
)

// Four processes of two users on each of two NFS hosts, a FUSE host and an object client share files. No revision may
// be a mix, no synced record may be lost, and a process's own file must equal a local one.
func TestRandomProgramsOfSeveralHosts(t *testing.T) {
	for seed := *hostsSeed; seed < *hostsSeed+*hostsSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { newFixture(t).runRandomPrograms(seed) })
	}
}

func (f *fixture) runRandomPrograms(seed int) {
	f.writeFile("ledger", "")
	f.runLocalSource(randomProgramSource, `
		open("report", "wb").write(make_record("first", 0, random.Random(0)))
		os.chmod("report", 0o666)`)
	hosts := []*host{f.mountHost(0), f.mountHost(1)}
	// An unlock can publish the rewrite of another process of its user, so one user does not lock, and one not rewrite.
	omittedSteps := []string{"rewrite_report", "append_under_lock"}
	var programs []*process
	for index := range 8 {
		program := hosts[index%2].startProcess()
		program.runSource(randomProgramSource)
		program.runSource(fmt.Sprintf(`
		set_user(%d)
		os.mkdir(local_directory := "/tmp/%s-%d")
		program = Program("nfs%[3]d", %d, local_directory, %q)`,
			1000+index/4, f.name, index, seed, omittedSteps[index/4]))
		programs = append(programs, program)
	}
	steps := fmt.Sprintf(`program.run_steps(%d, %q.split(","))`, *hostsStepCount, *hostsSteps)
	generator, gatewayIndexes := rand.New(rand.NewPCG(uint64(seed), 0)), []int{0, 1}
	moveHost := func() {
		index := generator.IntN(len(hosts))
		gatewayIndexes[index] = (gatewayIndexes[index] + 1 + generator.IntN(2)) % len(f.cluster.Gateways)
		hosts[index].SetTarget(f.cluster.Info.NFSAddresses[gatewayIndexes[index]])
	}
	for round := range *hostsRoundCount {
		var awaits []func() string
		for _, program := range programs {
			awaits = append(awaits, program.startSource(steps))
		}
		stopReading := f.startObjectReader("report")
		f.runLocalSource(randomProgramSource, fmt.Sprintf(`
		program = Program("fuse%d", %d, %q)
		%s
		open("synced", "a").writelines(record + "\n" for record in program.synced_records)`,
			round, seed, f.TempDir(), steps))
		if *hostsInterrupt {
			moveHost()
		}
		for _, await := range awaits {
			await()
		}
		stopReading()
		moveHost()
	}
	synced, err := os.ReadFile(f.getPath("synced"))
	require.NoError(f, err)
	for _, program := range programs {
		synced = fmt.Appendln(synced, program.runSource(`print(*program.synced_records, sep="\n")`))
	}
	f.writeFile("synced", string(synced))
	f.runLocalSource(randomProgramSource, `
		records, expected = parse_records(read_bytes("ledger")), list(filter(None, open("synced").read().splitlines()))
		assert sorted(records) == sorted(expected), (len(records), len(expected), set(expected) ^ set(records))
		for name in os.listdir():
			if ".conflict-" in name:
				assert name.startswith("report") and len(parse_records(read_bytes(name))) == 1, name`)
	ledger, err := os.ReadFile(f.getPath("ledger"))
	require.NoError(f, err)
	f.waitForObject("ledger", string(ledger))
}

// startObjectReader checks that each version of key which it gets is one record of random_hosts.py.
func (f *fixture) startObjectReader(key string) (stop func()) {
	ctx, cancel := context.WithCancel(f.Context())
	var reader sync.WaitGroup
	reader.Go(func() {
		for clock.Sleep(ctx, pollInterval) == nil {
			body, err := f.bucket.GetObject(ctx, key, "")
			if err != nil { // The first export can be outstanding.
				continue
			}
			record := string(body)
			fields := record[:max(strings.LastIndexByte(record, ' '), 0)]
			assert.Equal(f, fmt.Sprintf("%s %08x\n", fields, crc32.ChecksumIEEE([]byte(fields))), record)
		}
	})
	stop = func() {
		cancel()
		reader.Wait()
	}
	f.Cleanup(stop)
	return stop
}
