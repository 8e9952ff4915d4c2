package nfs

import (
	"cmp"
	"crypto/sha256"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

var (
	//go:embed exerciser.py
	exerciserSource string
	operationCount  = flag.Int("exerciser-operations", 1000, "the length of each run of exerciser.py")
	exerciserSeed   = flag.Uint64("exerciser-seed", 1945960746, "the seed of exerciser.py, or 0 for a new one in each run")
)

func selectExerciserSeed() uint32 { return cmp.Or(uint32(*exerciserSeed), rand.Uint32()) }

func TestExerciserFindsNoDifferenceFromItsModel(t *testing.T) {
	for index, options := range []string{mountOptions, "lookupcache=all,rsize=8192,wsize=8192", "noac"} {
		t.Run(options, func(t *testing.T) {
			f, seed := newFixture(t), selectExerciserSeed()
			t.Logf("seed %d", seed)
			f.mountWithOptions(index, options).startExerciser(seed)()
		})
	}
}

func TestExerciserSurvivesKillsOfItsGateway(t *testing.T) {
	f, seed := newClusterFixture(t, devcluster.Config{NFSExport: devcluster.LoopbackExport}), selectExerciserSeed()
	t.Logf("seed %d", seed)
	h := f.mountHost(0)
	awaitResult := h.startExerciser(seed)
	manyWritesPattern := regexp.MustCompile(`duplexfs_nfs_operations_total{operation="WRITE"} ([5-9]\d|\d{3})`)
	for index, gateway := range f.cluster.Gateways[:2] {
		f.waitUntil(func() error {
			metrics, err := f.fetchMetrics(index)
			if err == nil && !manyWritesPattern.MatchString(metrics) {
				err = errors.New("the gateway has had fewer than 50 writes")
			}
			return err
		})
		gateway.Kill()
		h.SetTarget("") // The host must not finish before the cluster can lose another gateway.
		require.NoError(t, gateway.Restart(t.Context()))
		f.waitForHealthyNodes()
		h.SetTarget(f.cluster.Info.NFSAddresses[index+1])
	}
	awaitResult()
}

// startExerciser returns a function that waits for its end, and compares the result on the mount and in the bucket.
func (h *host) startExerciser(seed uint32) (awaitResult func()) {
	f := h.fixture
	h.runSource(exerciserSource)
	done := make(chan error, 1)
	go func() {
		// Each batch has its own timeout, which therefore measures a lack of progress.
		const batchSize = 20
		_, err := h.trySource(fmt.Sprintf(`exerciser = Exerciser("file", %d)`, seed))
		for remainingCount := *operationCount; remainingCount > 0 && err == nil; remainingCount -= batchSize {
			_, err = h.trySource(fmt.Sprintf(`exerciser.run_operations(%d)`, min(remainingCount, batchSize)))
		}
		done <- err
	}()
	return func() {
		require.NoError(f, <-done)
		digest := h.runSource(`print(exerciser.close_file())`)
		content, err := os.ReadFile(f.getPath("file"))
		require.NoError(f, err)
		require.Equal(f, digest, fmt.Sprintf("%x", sha256.Sum256(content)))
		f.waitForObject("file", string(content))
		require.Empty(f, f.listConflictCopies())
	}
}
