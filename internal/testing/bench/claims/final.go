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

// directoryCounts is what one generator has added to a directory.
type directoryCounts struct{ NewFiles, ConflictCopies int }

// checkFinalState compares both sides with each other and with every acknowledged write.
func (g *generator) checkFinalState(ctx context.Context) error {
	deadline := time.Now().Add(g.config.ConvergenceTimeout)
	var retries errgroup.Group
	retries.SetLimit(maxRetriedCheckCount)
	checkEach := func(description string, count int, check func(e *execution, index int) error) error {
		g.results.FinalChecks += count
		return bench.RunParallel(ctx, description, bulkWorkerCount, count, func(_, index int) error {
			attempt := func() error {
				return g.withExecution(ctx, action{random: uint64(index)}, func(e *execution) error { return check(e, index) })
			}
			if attempt() != nil {
				retries.Go(func() error { return g.retryCheck(ctx, deadline, attempt) })
			}
			return nil
		})
	}

	writtenRanks, expectedCounts := g.collectExpectations()
	directories := slices.Sorted(maps.Keys(expectedCounts))
	saved, uploaded := g.newFiles[fileSide].files, g.newFiles[objectSide].files
	// A failed operation may or may not have left a file behind.
	areCountsKnown := g.results.Problems.Err() == nil
	return errors.Join(
		checkEach("checking written documents", len(writtenRanks), func(e *execution, index int) error {
			return e.compareDocument(writtenRanks[index])
		}),
		checkEach("checking new files", len(saved), func(e *execution, index int) error {
			return errors.Join(e.checkNewFile(fileSide, saved[index]), e.checkNewFile(objectSide, saved[index]))
		}),
		// The mount reads these bytes from the bucket, and the listings below show that the keys are current.
		checkEach("checking new objects", len(uploaded), func(e *execution, index int) error {
			return e.checkNewFile(fileSide, uploaded[index])
		}),
		checkEach("comparing directories", len(directories), func(e *execution, index int) error {
			counts, err := e.compareDirectory(directories[index])
			if expected := expectedCounts[directories[index]]; err == nil && areCountsKnown && counts != expected {
				return fmt.Errorf("%s has %+v, expected %+v", directories[index], counts, expected)
			}
			return err
		}),
		retries.Wait(),
	)
}

// retryCheck records a violation if attempt, which has just failed, still fails after deadline.
func (g *generator) retryCheck(ctx context.Context, deadline time.Time, attempt func() error) error {
	// A lost event is repaired within the limit after the first lookup of its name, not after the write.
	if repairDeadline := time.Now().Add(bench.ConvergenceLimit); g.losesEvents && repairDeadline.After(deadline) {
		deadline = repairDeadline
	}
	if err := bench.WaitUntil(ctx, deadline, attempt); err != nil && ctx.Err() == nil {
		g.results.Problems.AddViolation("P1, P3 or P6 in the final state", err)
	}
	return ctx.Err()
}

func (g *generator) collectExpectations() (writtenRanks []int, countsByDirectory map[string]directoryCounts) {
	countsByDirectory = map[string]directoryCounts{}
	for rank := range g.history.documents {
		if g.history.documents[rank].isWritten.Load() {
			directory := g.keys.getDirectory(rank)
			counts := countsByDirectory[directory]
			if _, wasRaced := g.racedRanks.Load(rank); wasRaced {
				counts.ConflictCopies++
			}
			writtenRanks, countsByDirectory[directory] = append(writtenRanks, rank), counts
		}
	}
	for side := range g.newFiles {
		for _, file := range g.newFiles[side].files {
			counts := countsByDirectory[g.directories[file.directoryIndex]]
			counts.NewFiles++
			countsByDirectory[g.directories[file.directoryIndex]] = counts
		}
	}
	return writtenRanks, countsByDirectory
}

func (e *execution) compareDocument(rank int) error {
	floor := max(e.history.getFloor(rank, fileSide), e.history.getFloor(rank, objectSide))
	fileHeader, fileErr := e.checkDocument(fileSide, rank, floor)
	objectHeader, objectErr := e.checkDocument(objectSide, rank, floor)
	if err := errors.Join(fileErr, objectErr); err != nil {
		return err
	}
	if fileHeader != objectHeader {
		return fmt.Errorf("%s has header %+v on the mount and %+v in the bucket", e.keys.getKey(rank), fileHeader, objectHeader)
	}
	if fileHeader.Writer&racedFlag != 0 {
		return fmt.Errorf("%s holds the save that raced with a PUT, expected the object", e.keys.getKey(rank))
	}
	return nil
}

// compareDirectory returns an error unless both sides list the same names.
func (e *execution) compareDirectory(directory string) (counts directoryCounts, err error) {
	names, fileErr := bench.ListDirectory(e.mount + directory)
	objectNames, objectErr := e.objects.ListKeys(e.ctx, directory+"/")
	if err := errors.Join(fileErr, objectErr); err != nil {
		return counts, err
	}
	if err := bench.CompareNames(names, objectNames); err != nil {
		return counts, fmt.Errorf("%s: %w", directory, err)
	}
	for _, name := range names {
		if strings.HasPrefix(name, e.namePrefix) {
			counts.NewFiles++
		} else if strings.Contains(name, bench.ConflictMarker) {
			header, err := e.fetchHeader(objectSide, directory+"/"+name)
			if err != nil {
				return counts, err
			}
			if header.Writer == e.history.writer {
				return counts, fmt.Errorf("%s/%s is a conflict copy of a write that raced with nothing", directory, name)
			}
			if header.Writer == e.history.writer|racedFlag {
				counts.ConflictCopies++
			}
		}
	}
	return counts, nil
}
