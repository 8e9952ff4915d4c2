package differential

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

var (
	firstSeed   = flag.Uint64("first-seed", 0, "seed of the first program")
	seedCount   = flag.Uint64("seed-count", 300, "number of programs")
	runnerCount = flag.Int("runner-count", 4,
		"number of programs that run at once; each runner stops at its first failure")
)

const (
	appendTimeout = 10 * time.Second
	// shrinkTimeout replaces appendTimeout for the many runs that shrink a program.
	shrinkTimeout = 500 * time.Millisecond
)

func TestMain(m *testing.M) { e2e.Main(m) }

// startCluster adds the settings that all tests need to config.
func startCluster(t *testing.T, config devcluster.Config) *devcluster.Cluster {
	t.Parallel()
	// The lease keeps a loaded machine from fencing a host.
	config.Hosts, config.Stores, config.GatewayArgs = 2, 1, []string{"--lease=1m"}
	return devclustertest.Start(t, config)
}

func TestMountDiffersFromLocalFileSystemOnlyAsDocumented(t *testing.T) {
	runRandomPrograms(t, devcluster.Config{}, *seedCount, func(seed uint64) program {
		return generateProgram(seed, false)
	})
}

func TestUnrestrictedProgramsKeepTheInvariants(t *testing.T) {
	runRandomPrograms(t, devcluster.Config{}, *seedCount, func(seed uint64) program {
		return generateProgram(seed, true)
	})
}

// variantSeedRatio is the number of seeds of the default mount for each seed of a variant.
const variantSeedRatio = 15

// Such a mount cannot tell for which of two descriptors of one kernel inode fstat asks, so no program reopens a file.
func TestMountThatMayNotTraceKeepsTheInvariants(t *testing.T) {
	config := devcluster.Config{Binary: e2e.WrapBinaryWithoutTracing(t), MountArgs: []string{"--allow-other=false"}}
	runRandomPrograms(t, config, max(*seedCount/variantSeedRatio, 1), func(seed uint64) program {
		return generateProgram(seed, true, "reopen")
	})
}

func TestSharedOpensOfOneHostEqualTheLocalFileSystem(t *testing.T) {
	config := devcluster.Config{MountArgs: []string{"--shared-opens"}}
	runRandomPrograms(t, config, max(*seedCount/variantSeedRatio, 1), generateSharedProgram)
}

func runRandomPrograms(t *testing.T, config devcluster.Config, programCount uint64, generate func(uint64) program) {
	cluster := startCluster(t, config)
	startTakeovers(t, cluster)
	var startedCount, callCount, differenceCount atomic.Uint64
	t.Cleanup(func() {
		t.Logf("%d calls passed, %d with a predicted difference", callCount.Load(), differenceCount.Load())
	})
	for index := range *runnerCount {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			executor := startRunner(t)
			for count := startedCount.Add(1); count <= programCount; count = startedCount.Add(1) {
				seed := *firstSeed + count - 1
				generated := generate(seed)
				if report := executor.compareRuns(cluster, generated, appendTimeout); report != "" {
					shrinkProgram(generated, func(candidate program) bool {
						shorterReport := executor.compareRuns(cluster, candidate, shrinkTimeout)
						if shorterReport != "" {
							report = shorterReport
						}
						return shorterReport != ""
					})
					t.Fatalf("seed %d, %d hosts, cells of %d bytes:\n%s", seed, generated.hostCount, generated.cellBytes, report)
				}
				for _, passed := range generated.predictSteps() {
					if callCount.Add(1); passed.mount != passed.local && !generated.isUnrestricted {
						differenceCount.Add(1)
					}
				}
			}
		})
	}
}

// compareRuns runs p on the local file system and on the mounts. It describes the first wrong result, if any.
func (r *runner) compareRuns(cluster *devcluster.Cluster, p program, lagTimeout time.Duration) (report string) {
	steps := p.predictSteps()
	var expectedLocal, expectedMount, directories []string
	for _, next := range steps {
		expectedLocal, expectedMount = append(expectedLocal, next.local), append(expectedMount, next.mount)
	}
	localDirectory, err := os.MkdirTemp("", "duplexfs-differential-")
	require.NoError(r.t, err)
	defer os.RemoveAll(localDirectory)
	if p.isUnrestricted {
		expectedLocal, expectedMount = nil, nil
	}
	localResults := r.runSteps(steps, expectedLocal, p.cellBytes, []string{localDirectory}, 0)
	if p.sharesOpens {
		expectedMount = localResults
	}
	checkResults := func(expected, results []string, isMount bool) string {
		if p.isUnrestricted && (!p.sharesOpens || !isMount) {
			return checkInvariants(steps, localResults, results, isMount)
		}
		return describeMismatch(steps, expected, results)
	}
	require.Empty(r.t, checkResults(expectedLocal, localResults, false),
		"the oracle is wrong about the local file system")

	mountDirectory, err := os.MkdirTemp(cluster.Hosts[0].MountPath, "")
	require.NoError(r.t, err)
	defer os.RemoveAll(mountDirectory)
	for _, host := range cluster.Hosts[:p.hostCount] {
		directories = append(directories, filepath.Join(host.MountPath, filepath.Base(mountDirectory)))
	}
	return checkResults(expectedMount, r.runSteps(steps, expectedMount, p.cellBytes, directories, lagTimeout), true)
}

func describeMismatch(steps []step, expected, results []string) string {
	last := len(results) - 1
	if results[last] == expected[last] {
		return ""
	}
	return formatResults(steps, results) +
		fmt.Sprintf("expected %q; the local file system returns %q", expected[last], steps[last].local)
}

func formatResults(steps []step, results []string) string {
	var report strings.Builder
	for index, result := range results {
		fmt.Fprintf(&report, "%v = %q\n", steps[index].operation, result)
	}
	return report.String()
}
