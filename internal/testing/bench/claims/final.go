package claims

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/testing/bench"
)

// maxRetriedCheckCount bounds the checks that wait in the background for the other side.
const maxRetriedCheckCount = 4096

// checksPerMount consecutive checks use the same mount, and mostly the same directories.
const checksPerMount = 64

// finalCheck compares one key, or the listing of a key that ends in a slash.
type finalCheck struct {
	key     string
	compare func(*execution) error
}

// checkFinalState compares both sides with each other and with every acknowledged write.
func (g *generator) checkFinalState(ctx context.Context) error {
	deadline := time.Now().Add(g.config.ConvergenceTimeout)
	lostKeys, logErr := g.config.Cluster.LostEventLog.ReadKeys()
	mayLoseAnyEvent := g.losesEvents && logErr != nil // The store is on another machine.
	checks := slices.Concat(g.listFinalChecks(ctx), g.checkSharedHistory(ctx), g.listRemovalChecks(), g.listRenameChecks())
	g.results.FinalChecks = len(checks)
	var retries errgroup.Group
	retries.SetLimit(maxRetriedCheckCount)
	err := bench.RunParallel(ctx, "comparing both sides", bulkWorkerCount, len(checks), func(_, index int) error {
		attempt := func() error {
			next := action{hostIndex: index / checksPerMount % len(g.hosts), random: uint64(index / checksPerMount)}
			return g.withExecution(ctx, next, checks[index].compare)
		}
		if attempt() != nil {
			retries.Go(func() error {
				return g.retryCheck(ctx, deadline, mayLoseAnyEvent || lostKeys[checks[index].key], attempt)
			})
		}
		return nil
	})
	return errors.Join(err, retries.Wait())
}

// listFinalChecks returns the checks in the order of their directories, after the slowest one.
func (g *generator) listFinalChecks(ctx context.Context) (checks []finalCheck) {
	checksByDirectory := map[string][]finalCheck{}
	addCheck := func(directory, key string, compare func(*execution) error) {
		checksByDirectory[directory] = append(checksByDirectory[directory], finalCheck{key, compare})
	}
	var writtenRanks []int
	for rank := range g.history.documents {
		if g.history.documents[rank].isWritten.Load() {
			writtenRanks = append(writtenRanks, rank)
			addCheck(g.keys.getDirectory(rank), g.keys.getKey(rank), func(e *execution) error { return e.compareDocument(rank) })
		}
	}
	expected := g.collectExpectations(ctx, writtenRanks)
	for directory, expectedCounts := range expected.Counts {
		addCheck(directory, directory+"/", func(e *execution) error {
			counts, err := e.compareDirectory(directory, expected.OptionalFiles)
			if err != nil || expected.IsIncomplete {
				return err
			}
			return expectedCounts.checkCounts(directory, counts)
		})
	}
	checks, checksByDirectory[intakeDirectory] = checksByDirectory[intakeDirectory], nil
	for directory, files := range expected.Files {
		for index, file := range files {
			position := directory
			if directory == intakeDirectory { // spread over the whole comparison, so that their shard does not limit its rate
				position = g.directories[index/checksPerMount*checksPerMount*len(g.directories)/len(files)]
			}
			addCheck(position, g.makeNewKey(directory, int(file.GeneratorIndex), file.Number, documentSuffix),
				func(e *execution) error {
					err := e.checkNewFile(fileSide, directory, file)
					// The mount reads an uploaded object from the bucket, and the listing shows that its key is current.
					if file.Creator == fileSide {
						err = errors.Join(err, e.checkNewFile(objectSide, directory, file))
					}
					return err
				})
		}
	}
	for _, directory := range slices.Sorted(maps.Keys(checksByDirectory)) {
		checks = append(checks, checksByDirectory[directory]...)
	}
	return checks
}

// retryCheck records a violation if attempt, which has just failed, still fails after deadline.
func (g *generator) retryCheck(ctx context.Context, deadline time.Time, hasLostEvent bool, attempt func() error) error {
	// A lost event is repaired within the limit after the first lookup of its name, not after the write.
	if repairDeadline := time.Now().Add(bench.ConvergenceLimit); hasLostEvent && repairDeadline.After(deadline) {
		deadline = repairDeadline
	}
	if err := bench.WaitUntil(ctx, deadline, attempt); err != nil && ctx.Err() == nil {
		g.results.Problems.AddViolation("P1, P3 or P6 in the final state", err)
	}
	return ctx.Err()
}

func (e *execution) compareDocument(rank int) error {
	floor := max(e.history.getFloor(rank, fileSide), e.history.getFloor(rank, objectSide))
	fileHeader, fileErr := e.checkDocument(fileSide, rank, floor)
	objectHeader, objectErr := e.checkDocument(objectSide, rank, floor)
	if err := errors.Join(fileErr, objectErr); err != nil {
		return err
	}
	if fileHeader != objectHeader {
		return fmt.Errorf("%s has header %+v on the mount and %+v in the bucket", e.keys.getKey(rank),
			fileHeader, objectHeader)
	}
	if fileHeader.Writer&racedFlag != 0 {
		return fmt.Errorf("%s holds the save that raced with a PUT, expected the object", e.keys.getKey(rank))
	}
	return nil
}

// compareDirectory returns an error unless both sides list the same names. It does not count optionalFiles.
func (e *execution) compareDirectory(
	directory string, optionalFiles map[string]bool,
) (counts directoryCounts, err error) {
	names, fileErr := e.host.ListDirectory(directory)
	objectNames, objectErr := e.objects.ListKeys(e.ctx, directory+"/")
	if err := errors.Join(fileErr, objectErr); err != nil {
		return counts, err
	}
	if err := bench.CompareNames(names, objectNames); err != nil {
		return counts, fmt.Errorf("%s: %w", directory, err)
	}
	for _, name := range names {
		if optionalFiles[directory+"/"+getStem(name)] {
			continue
		}
		if strings.HasPrefix(name, e.runPrefix) {
			counts.NewFiles++
		} else if strings.Contains(name, bench.ConflictMarker) {
			header, err := e.fetchHeader(objectSide, directory+"/"+name)
			if err != nil {
				return counts, err
			}
			if !e.history.isFromThisRun(header) {
				continue
			}
			if header.Writer&racedFlag == 0 {
				return counts, fmt.Errorf("%s/%s is a conflict copy of a write that raced with nothing", directory, name)
			}
			counts.ConflictCopies++
		}
	}
	return counts, nil
}
