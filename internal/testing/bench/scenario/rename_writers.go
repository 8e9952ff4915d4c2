package scenario

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/testing/bench"
)

const (
	maxConcurrentWrites = 256
	otherDocumentRate   = 10
)

type treeWriteKind uint8

const (
	apiOverwrite treeWriteKind = iota
	apiAdd
	apiDelete
	hostEdit
)

// treeWrite is one write to the tree that is renamed.
type treeWrite struct {
	kind     treeWriteKind
	sequence int
	// isAfterRename is set if the write began after the first rename returned.
	isAfterRename bool
}

func (r *renameRun) findWrite(name string) (treeWrite, bool) {
	r.writesMutex.Lock()
	defer r.writesMutex.Unlock()
	write, exists := r.writes[name]
	return write, exists
}

// repeatAtRate starts task perSecond times a second until ctx ends or a task fails.
func repeatAtRate(ctx context.Context, perSecond float64, task func(index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentWrites)
	limiter := rate.NewLimiter(rate.Limit(perSecond), 1+int(perSecond/100))
	for index := 0; limiter.Wait(ctx) == nil; index++ {
		group.Go(func() error { return task(index) })
	}
	return group.Wait()
}

// startWriters runs the API writers, the editing hosts, and saves and PUTs outside the tree.
func (r *renameRun) startWriters() (stop func() error) {
	order := rand.Perm(len(r.originalNames))
	var startedCount atomic.Int64
	writeNextFile := func(kind treeWriteKind) error {
		// At least half of the files stay unchanged.
		if index := int(startedCount.Add(1)) - 1; index < len(order)/2 {
			return r.writeTreeFile(r.originalNames[order[index]], treeWrite{kind: kind, sequence: len(order) + index})
		}
		return nil
	}
	ctx, cancel := context.WithCancel(r.ctx)
	var group errgroup.Group
	var exportDelays, importDelays, writeLatencies bench.Histogram
	writeRate := float64(r.report.WriteRate)
	group.Go(func() error {
		return repeatAtRate(ctx, writeRate, func(index int) error {
			if int(startedCount.Load()) < len(order)/2 {
				defer func(start time.Time) { writeLatencies.Record(time.Since(start)) }(time.Now())
			}
			return writeNextFile(treeWriteKind(index % int(hostEdit)))
		})
	})
	group.Go(func() error {
		return repeatAtRate(ctx, writeRate/10, func(int) error { return writeNextFile(hostEdit) })
	})
	group.Go(func() error {
		return repeatAtRate(ctx, otherDocumentRate, func(index int) error {
			return r.syncOtherDocument(index, &exportDelays, &importDelays)
		})
	})
	return func() error {
		cancel()
		err := group.Wait()
		r.report.APIWrite = writeLatencies.Summarize()
		r.report.MountToBucket, r.report.BucketToMount = exportDelays.Summarize(), importDelays.Summarize()
		return err
	}
}

func (r *renameRun) writeTreeFile(name string, write treeWrite) error {
	r.rootMutex.RLock()
	root := r.currentRoot
	if write.kind == hostEdit {
		defer r.rootMutex.RUnlock()
	} else {
		r.rootMutex.RUnlock()
	}
	if write.isAfterRename = root != r.oldRoot; write.kind == apiAdd {
		name += ".added"
	}
	r.writesMutex.Lock()
	r.writes[name] = write
	r.writesMutex.Unlock()
	switch write.kind {
	case hostEdit:
		return r.saveDocument(write.sequence, root+name, write.sequence)
	case apiDelete:
		return r.objects.DeleteObject(r.ctx, r.oldRoot+name)
	default:
		return r.putDocument(r.oldRoot+name, write.sequence, smallFileSize)
	}
}

// syncOtherDocument saves a document outside the tree and then overwrites it, and times both directions.
func (r *renameRun) syncOtherDocument(index int, exportDelays, importDelays *bench.Histogram) error {
	directory := fmt.Sprintf("%s/other-%d", r.directory, index%64)
	key := fmt.Sprintf("%s/%d.pdf", directory, index)
	measureDelay := func(delays *bench.Histogram, writeErr error, check func() error) error {
		if writeErr != nil {
			return writeErr
		}
		start := time.Now()
		defer func() { delays.Record(time.Since(start)) }()
		return r.waitForConvergence(check)
	}
	saveErr := errors.Join(os.MkdirAll(r.getPath(index, directory), 0o755), r.saveDocument(index, key, 0))
	if err := measureDelay(exportDelays, saveErr, func() error { return r.checkObject(key, 0) }); err != nil {
		return err
	}
	return measureDelay(importDelays, r.putDocument(key, 1, documentSize), func() error {
		return r.checkFile(index, key, 1)
	})
}

// listBothSides is listETags, and also checks that the mount has the same names.
func (r *renameRun) listBothSides(root string) (map[string]string, error) {
	etags, objectErr := r.listETags(root)
	names, fileErr := r.listFiles(root)
	if err := errors.Join(objectErr, fileErr, bench.CompareNames(names, slices.Sorted(maps.Keys(etags)))); err != nil {
		return nil, fmt.Errorf("%s: %w", root, err)
	}
	return etags, nil
}

// checkFinalState removes from the listings each name that a write or an unchanged file explains,
// and returns an error if one is missing, wrong or left over.
func (r *renameRun) checkFinalState() error {
	oldETags, oldErr := r.listBothSides(r.oldRoot)
	newETags, newErr := r.listBothSides(r.newRoot)
	secondETags, secondErr := r.listBothSides(r.getSecondRoot())
	if err := errors.Join(oldErr, newErr, secondErr); err != nil {
		return err
	}
	sequenceByKey := map[string]int{}
	replacedNames := map[string]bool{}
	for name, write := range r.writes {
		switch {
		case write.kind == apiDelete:
			// A delete that was imported before the rename removes the file; a later one finds it gone.
			replacedNames[name] = !write.isAfterRename && newETags[name] == ""
		case write.kind == hostEdit || (!write.isAfterRename && oldETags[name] == ""):
			sequenceByKey[r.newRoot+name], replacedNames[name] = write.sequence, true
			delete(newETags, name)
		default:
			sequenceByKey[r.oldRoot+name] = write.sequence
			delete(oldETags, name)
		}
	}
	for name, etag := range r.originalETags {
		if !replacedNames[name] && newETags[name] != etag {
			return fmt.Errorf("%s has ETag %q, expected %s", r.newRoot+name, newETags[name], etag)
		}
		delete(newETags, name)
	}
	for root, unexplained := range map[string]map[string]string{
		r.oldRoot: oldETags, r.newRoot: newETags, r.getSecondRoot(): secondETags,
	} {
		for name := range unexplained {
			return fmt.Errorf("%s has %d keys that no write explains, such as %s", root, len(unexplained), name)
		}
	}
	keys := slices.Collect(maps.Keys(sequenceByKey))
	return bench.RunParallel(r.ctx, "checking writes", bulkWorkerCount, len(keys), func(_, index int) error {
		return r.checkBothSides(keys[index], sequenceByKey[keys[index]])
	})
}
