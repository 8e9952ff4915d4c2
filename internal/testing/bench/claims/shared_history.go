package claims

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
)

// A history orders the accesses of one generator. After the load, each generator therefore gets the accesses of all
// generators to its share of the documents, and checks their order on its own clock.

// clockDriftRatio lets the rates of two generators' clocks differ by 200 ppm.
const clockDriftRatio = 5000

// access is one read or write of a document. Its times count from the start of its generator's load.
type access struct {
	Rank       int
	Side       side
	Header     simdata.Header
	Start, End time.Duration
	IsWrite    bool
	// HasFailed and WasRetried describe a write that can still take effect after End.
	HasFailed, WasRetried bool
}

// accessLog has the accesses of one generator, if the run has others.
type accessLog struct {
	mutex    sync.Mutex
	accesses []access
}

// accessMessage is what one generator sends to another. At SendTime it had received the other's barrier message.
type accessMessage struct {
	SendTime time.Duration
	Accesses []access
}

// recordAccess completes added as an access of the current action that has just ended.
func (e *execution) recordAccess(added access) {
	if e.config.GeneratorCount <= 1 {
		return
	}
	added.Rank, added.Start, added.End = e.rank, e.offset+e.queueDelay, e.getElapsed()
	e.accessLog.mutex.Lock()
	defer e.accessLog.mutex.Unlock()
	e.accessLog.accesses = append(e.accessLog.accesses, added)
}

// checkSharedHistory records each stale read of this generator's documents, and returns the checks of their final
// versions.
func (g *generator) checkSharedHistory(ctx context.Context) (checks []finalCheck) {
	count := g.config.GeneratorCount
	if count <= 1 {
		return nil
	}
	barrierTime := g.getElapsed()
	_, barrierErr := exchangeMessages(ctx, g, "barrier", make([]bool, count))
	outgoing := slices.Repeat([]accessMessage{{SendTime: g.getElapsed()}}, count)
	for _, next := range g.accessLog.accesses {
		message := &outgoing[next.Rank/classCount%count]
		message.Accesses = append(message.Accesses, next)
	}
	incoming, err := exchangeMessages(ctx, g, "accesses", outgoing)
	if err = errors.Join(barrierErr, err); err != nil {
		g.results.Problems.AddFailure(err)
		return nil
	}
	uncertainty := convertTimes(incoming, g.config.GeneratorIndex, barrierTime, g.getElapsed())
	slog.Info("ordering the accesses of all generators", "clock_uncertainty", uncertainty)
	for rank, document := range groupAccesses(incoming, g.history) {
		for _, err := range document.findStaleReads() {
			g.results.Problems.AddViolation("P4", fmt.Errorf("%s: %w", g.keys.getKey(rank), err))
		}
		if document.writerCount > 1 {
			checks = append(checks, finalCheck{g.keys.getKey(rank), func(e *execution) error {
				return errors.Join(e.checkFinalVersion(fileSide, document), e.checkFinalVersion(objectSide, document))
			}})
		}
	}
	return checks
}

func (e *execution) checkFinalVersion(side side, document *sharedDocument) error {
	key := e.keys.getKey(document.rank)
	header, err := e.fetchHeader(side, key)
	if err != nil {
		return err
	}
	if err := document.checkFinalVersion(header); err != nil {
		return fmt.Errorf("%s on the %s: %w", key, side, err)
	}
	return nil
}

// convertTimes widens each access of messages, which is indexed by generator, to an interval on the clock of generator
// ownIndex that contains it. It returns the largest widening. The clocks need not agree: their offset is bounded by the
// exchange from barrierTime to receiveTime, and by each read, which ends after the start of the write that it returns.
func convertTimes(messages []accessMessage, ownIndex int, barrierTime, receiveTime time.Duration) time.Duration {
	type write struct {
		generatorIndex int
		start          time.Duration
	}
	writes := map[simdata.Header]write{}
	minOffsets, maxOffsets := make([]time.Duration, len(messages)), make([]time.Duration, len(messages))
	for index, message := range messages {
		minOffsets[index], maxOffsets[index] = barrierTime-message.SendTime, receiveTime-message.SendTime
		for _, next := range message.Accesses {
			if next.IsWrite && next.Rank%classCount != editedClass { // The header of an edit is not unique.
				writes[next.Header] = write{index, next.Start}
			}
		}
	}
	for readerIndex, message := range messages {
		for _, next := range message.Accesses {
			source, isKnown := writes[next.Header]
			switch {
			case !isKnown || next.IsWrite || next.Rank%classCount == editedClass:
			case readerIndex == ownIndex:
				maxOffsets[source.generatorIndex] = min(maxOffsets[source.generatorIndex], next.End-source.start)
			case source.generatorIndex == ownIndex:
				minOffsets[readerIndex] = max(minOffsets[readerIndex], source.start-next.End)
			}
		}
	}
	drift, uncertainty := receiveTime/clockDriftRatio, time.Duration(0)
	for generatorIndex, message := range messages {
		if generatorIndex == ownIndex {
			continue
		}
		minOffset, maxOffset := minOffsets[generatorIndex]-drift, maxOffsets[generatorIndex]+drift
		uncertainty = max(uncertainty, maxOffset-minOffset)
		for index := range message.Accesses {
			message.Accesses[index].Start += minOffset
			message.Accesses[index].End += maxOffset
		}
	}
	return uncertainty
}

// sharedDocument has the accesses of all generators to one document, on one clock.
type sharedDocument struct {
	rank    int
	history *history
	// completed has the reads and the acknowledged writes of each side.
	completed [2][]access
	writes    map[simdata.Header]access
	// writerCount counts the generators that have written.
	writerCount int
}

func groupAccesses(messages []accessMessage, history *history) map[int]*sharedDocument {
	documents := map[int]*sharedDocument{}
	for _, message := range messages {
		isWritten := map[int]bool{}
		for _, next := range message.Accesses {
			document := documents[next.Rank]
			if document == nil {
				document = &sharedDocument{rank: next.Rank, history: history, writes: map[simdata.Header]access{}}
				documents[next.Rank] = document
			}
			if !next.HasFailed {
				document.completed[next.Side] = append(document.completed[next.Side], next)
			}
			if next.IsWrite {
				document.writes[next.Header] = next
				if !isWritten[next.Rank] {
					isWritten[next.Rank] = true
					document.writerCount++
				}
			}
		}
	}
	return documents
}

// getOrder returns two positions. Version A is older than version B if the end of A is below the start of B.
func (d *sharedDocument) getOrder(header simdata.Header) (start, end int64) {
	switch {
	case !d.history.isFromThisRun(header):
		return math.MinInt64, math.MinInt64
	case d.rank%classCount == editedClass:
		return int64(header.Sequence), int64(header.Sequence)
	case header.Writer&racedFlag != 0:
		return math.MinInt64, math.MaxInt64
	}
	write := d.writes[header]
	if write.HasFailed || write.WasRetried {
		return int64(write.Start), math.MaxInt64
	}
	return int64(write.Start), int64(write.End)
}

// selectNewer returns the version that has started later.
func (d *sharedDocument) selectNewer(first, second simdata.Header) simdata.Header {
	firstStart, _ := d.getOrder(first)
	if secondStart, _ := d.getOrder(second); secondStart > firstStart {
		return second
	}
	return first
}

// checkVersion returns an error if header is older than newest, or was never written to the document.
func (d *sharedDocument) checkVersion(header, newest simdata.Header) error {
	_, isKnown := d.writes[header]
	if !isKnown && d.history.isFromThisRun(header) && d.rank%classCount != editedClass && header.Writer&racedFlag == 0 {
		return fmt.Errorf("found writer %x sequence %d, which no generator wrote there", header.Writer, header.Sequence)
	}
	floor, _ := d.getOrder(newest)
	if _, end := d.getOrder(header); end < floor {
		return fmt.Errorf("found writer %x sequence %d, which is older than writer %x sequence %d", header.Writer,
			header.Sequence, newest.Writer, newest.Sequence)
	}
	return nil
}

// findStaleReads compares each read with the accesses of its side that had ended before its start.
func (d *sharedDocument) findStaleReads() (errs []error) {
	for _, accesses := range d.completed {
		slices.SortFunc(accesses, func(a, b access) int { return cmp.Compare(a.End, b.End) })
		// newest[n] is the newest version of the first n accesses.
		newest := make([]simdata.Header, len(accesses)+1)
		for index, next := range accesses {
			newest[index+1] = d.selectNewer(newest[index], next.Header)
		}
		for _, read := range accesses {
			if read.IsWrite {
				continue
			}
			endedCount := sort.Search(len(accesses), func(index int) bool { return accesses[index].End >= read.Start })
			if err := d.checkVersion(read.Header, newest[endedCount]); err != nil {
				errs = append(errs, fmt.Errorf("a read on the %s at %v %w", read.Side, read.Start, err))
			}
		}
	}
	return errs
}

func (d *sharedDocument) checkFinalVersion(header simdata.Header) error {
	var newest simdata.Header
	for _, accesses := range d.completed {
		for _, next := range accesses {
			newest = d.selectNewer(newest, next.Header)
		}
	}
	return d.checkVersion(header, newest)
}
