package claims

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// failingHost fails each rename without an effect.
type failingHost struct{ bench.Host }

func (failingHost) RenameFile(_, _ string) error { return os.ErrDeadlineExceeded }

func TestFailedActionExcusesOnlyItsOwnNames(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	objects, err := bench.OpenObjects(t.Context(), &cluster.Info)
	require.NoError(t, err)
	defer objects.Close()
	config, mount := newTestConfig(), bench.Mount(cluster.Info.Mounts[0].Path+"/")
	config.IntakeShare, config.ConvergenceTimeout = 1, time.Minute
	require.NoError(t, os.MkdirAll(mount.GetRoot()+intakeDirectory, 0o755))
	g := &generator{
		config: *config, history: newHistory(1<<runIDShift, 1, 10), results: newResults(config), runPrefix: "n1-",
		directories: []string{intakeDirectory, intakeDirectory}, hosts: []bench.Host{failingHost{mount}},
		clients: []bench.Objects{objects}, start: time.Now(),
	}
	for _, kind := range []actionKind{createAction, createAction, renameAction} {
		g.runAction(t.Context(), action{kind: kind, rank: noRank, offset: g.getElapsed()})
		g.probes.Wait()
	}
	require.EqualValues(t, 1, g.results.Problems.FailedOperations)
	checks := append(g.listFinalChecks(t.Context()), g.listRenameChecks()...)
	runChecks := func() (err error) {
		for _, check := range checks {
			err = errors.Join(err, g.withExecution(t.Context(), action{}, check.compare))
		}
		return err
	}
	waitForResult := func(expectedText string) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			if expectedText == "" {
				require.NoError(t, runChecks())
			} else {
				require.ErrorContains(t, runChecks(), expectedText)
			}
		}, time.Minute, 20*time.Millisecond)
	}
	waitForResult("")

	strayKey := g.getNewFileKey(newFile{number: 99})
	require.NoError(t, os.WriteFile(mount.GetRoot()+strayKey, simdata.NewDocument(simdata.Header{}, 100), 0o644))
	waitForResult("has {NewFiles:2 ")

	require.NoError(t, mount.RemoveFile(g.getNewFileKey(g.failedActions.renames[0][0])))
	waitForResult("a failed rename has lost its file")
}
