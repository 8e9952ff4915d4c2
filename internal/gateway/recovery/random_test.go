package recovery_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

var recoverySeed = flag.Uint64("recovery-seed", 0, "seed of the randomized recovery tests; 0 chooses one")

const (
	workerCount        = 12
	documentsPerWorker = 12
	documentFormat     = "document %d revision %d"
)

// documentWorker replaces and moves the documents of one tree, and renames its directories. It never removes a
// document.
type documentWorker struct {
	random          *rand.Rand
	mountPath, root string
	// directories has the names below root. The last one is vacant.
	directories []string
	// bodies has the content of each document by its key.
	bodies map[string]string
}

func parseDocument(body string) (document, revision int, err error) {
	_, err = fmt.Sscanf(body, documentFormat, &document, &revision)
	return document, revision, err
}

func (w *documentWorker) chooseVacantKey() string {
	for {
		key := fmt.Sprintf("%s%s/%d/doc%d", w.root, w.directories[w.random.IntN(len(w.directories)-1)], w.random.IntN(2),
			w.random.IntN(3))
		if w.bodies[key] == "" {
			return key
		}
	}
}

func (w *documentWorker) renamePath(source, target string) error {
	for key, body := range maps.Clone(w.bodies) {
		if suffix, isMoved := strings.CutPrefix(key, source); isMoved {
			delete(w.bodies, key)
			w.bodies[target+suffix] = body
		}
	}
	return os.Rename(filepath.Join(w.mountPath, source), filepath.Join(w.mountPath, target))
}

func (w *documentWorker) writeDocument(key string, document, revision int) error {
	w.bodies[key] = fmt.Sprintf(documentFormat, document, revision)
	return os.WriteFile(filepath.Join(w.mountPath, key), []byte(w.bodies[key]), 0o644)
}

func (w *documentWorker) runOperation() error {
	key := slices.Sorted(maps.Keys(w.bodies))[w.random.IntN(len(w.bodies))]
	switch choice := w.random.IntN(10); {
	case choice < 4:
		document, revision, err := parseDocument(w.bodies[key])
		if err := cmp.Or(err, w.writeDocument(key+".tmp", document, revision+1)); err != nil {
			return err
		}
		return w.renamePath(key+".tmp", key)
	case choice < 9:
		return w.renamePath(key, w.chooseVacantKey())
	}
	source, target := &w.directories[w.random.IntN(len(w.directories)-1)], &w.directories[len(w.directories)-1]
	*source, *target = *target, *source
	return w.renamePath(w.root+*target, w.root+*source)
}

// createDocuments returns once the bucket has the documents of all workers.
func createDocuments(f *admintest.Fixture) (workers []*documentWorker) {
	seed := cmp.Or(*recoverySeed, rand.Uint64())
	f.T.Logf("-recovery-seed %d", seed)
	// After the rename, the entries and the key records of a directory are on different shards.
	f.RunScript(0, fmt.Sprintf("mkdir -p incoming/{0..%d}/{a,b,c}/{0,1}; mv incoming t", workerCount-1))
	var group errgroup.Group
	for index := range workerCount {
		worker := &documentWorker{
			rand.New(rand.NewPCG(seed, uint64(index))), f.Hosts[0].MountPath, fmt.Sprintf("t/%d/", index),
			[]string{"a", "b", "c", "d"}, map[string]string{},
		}
		workers = append(workers, worker)
		group.Go(func() (err error) {
			for document := range documentsPerWorker {
				err = cmp.Or(err, worker.writeDocument(worker.chooseVacantKey(), index*documentsPerWorker+document, 1))
			}
			return err
		})
	}
	require.NoError(f.T, group.Wait())
	f.RequireCommand("sync", "/")
	return workers
}

func TestRandomChangesOfACurrentSurvivorAreRecoveredExactly(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	workers := createDocuments(f)
	f.DenyExports("t/")
	var group errgroup.Group
	for _, worker := range workers {
		group.Go(func() (err error) {
			for range 30 {
				err = cmp.Or(err, worker.runOperation())
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	loseMajority(f)
	f.SetStoreFaults(control.Faults{})

	report := runRecovery(f, "--lost", "2,3")
	expected := map[string]string{}
	for _, worker := range workers {
		maps.Copy(expected, worker.bodies)
	}
	assert.Empty(t, report.Exceptions)
	assert.Empty(t, report.UndeletedKeys)
	require.Equal(t, expected, readObjects(f, ""))
}

// readLatestRevisions returns the highest revision of each document that a current object has.
func readLatestRevisions(f *admintest.Fixture) map[int]int {
	revisions := map[int]int{}
	for key, body := range readObjects(f, "") {
		if body != "" { // a temporary file whose writer failed
			document, revision, err := parseDocument(body)
			require.NoError(f.T, err, key)
			revisions[document] = max(revisions[document], revision)
		}
	}
	return revisions
}

func findLostRevisions(before, after map[int]int) (err error) {
	for document, revision := range before {
		if after[document] < revision {
			err = errors.Join(err,
				fmt.Errorf("document %d has revision %d, expected at least %d", document, after[document], revision))
		}
	}
	return err
}

func TestRecoveryDuringRandomChangesKeepsEveryDocumentOfTheBucket(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		gatewayCount int
		lost         string
		isOutdated   bool
	}{
		"one survivor":            {3, "2,3", false},
		"outdated survivor":       {3, "2,3", true},
		"shards without survivor": {5, "3,4,5", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := admintest.StartFixture(t, devcluster.Config{
				Gateways: testCase.gatewayCount, Stores: 1, Hosts: 1, GatewayArgs: []string{"--replicas", "3"},
			})
			ctx, stopWorkers := context.WithCancel(t.Context())
			var group sync.WaitGroup
			var operationCount atomic.Int64
			for _, worker := range createDocuments(f) {
				group.Go(func() {
					for ctx.Err() == nil && worker.runOperation() == nil {
						operationCount.Add(1)
					}
				})
			}
			waitForOperations := func() {
				limit := operationCount.Load() + 400
				require.Eventually(t, func() bool {
					return operationCount.Load() > limit
				}, admintest.ConditionTimeout, time.Millisecond)
			}
			if waitForOperations(); testCase.isOutdated {
				f.Gateways[0].Kill()
				waitForOperations()
			}
			for _, gateway := range f.Gateways[testCase.gatewayCount/2:] {
				gateway.Kill()
			}
			stopWorkers()
			f.Hosts[0].Kill() // no call is retried after the recovery
			group.Wait()
			if testCase.isOutdated {
				require.NoError(t, f.Gateways[0].Restart(t.Context()))
			}
			f.DenyExports("t/") // shards that keep their majority would change the bucket while it is read
			f.WaitForStatusText("shards without a leader")
			beforeRecovery := readLatestRevisions(f)
			// Shards that keep their majority export until they are suspended. This run suspends them, and fails at its first
			// write.
			f.DenyExports(".duplexfs/removed/")
			f.RequireCommandError("run duplexfs recover again", "recover", "--lost", testCase.lost)
			atSuspension := readLatestRevisions(f)
			f.SetStoreFaults(control.Faults{})

			report := runRecovery(f, "--lost", testCase.lost)
			t.Logf("documents in the bucket: %d, exported: %d, exceptions: %d, undeleted: %d", len(atSuspension),
				report.ExportedCount, len(report.Exceptions), len(report.UndeletedKeys))
			after := readLatestRevisions(f)
			assert.NoError(t, findLostRevisions(atSuspension, after))
			assert.NoError(t, findLostRevisions(beforeRecovery, after))
			t.Logf("documents after the recovery: %d", len(after))
		})
	}
}
