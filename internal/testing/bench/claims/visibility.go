package claims

import (
	"cmp"
	"fmt"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
)

// sampleInterval limits the writes whose visibility is timed to 20 per second and side, so that
// polling adds little load.
const sampleInterval = 50 * time.Millisecond

// sampleVisibility measures in the background the time until check succeeds, if the write that side has just
// acknowledged is sampled. In any case it then calls finish.
func (e *execution) sampleVisibility(side side, check func(probe *execution) error, finish func()) {
	g, ctx := e.generator, e.ctx
	probe := action{offset: g.getElapsed(), random: e.source.Uint64()}
	probe.hostIndex = int(e.source.Uint64() % uint64(len(g.hosts)))
	due := g.nextSampleOffsets[side].Load()
	if int64(probe.offset) < due ||
		!g.nextSampleOffsets[side].CompareAndSwap(due,
			int64(probe.offset)+int64(sampleInterval)*int64(g.config.GeneratorCount)) {
		finish()
		return
	}
	g.probes.Go(func() {
		defer finish()
		timeout := cmp.Or(g.config.SampleTimeout, g.config.ConvergenceTimeout)
		sleep := func(interval time.Duration) error { return g.sleepUntil(ctx, g.getElapsed()+interval) }
		err := bench.PollUntil(time.Now().Add(timeout), sleep, func() error {
			return g.withExecution(ctx, probe, func(e *execution) error {
				e.selectLoadClient()
				return check(e)
			})
		})
		delay := g.getElapsed() - probe.offset
		g.results.recordVisibility(side, probe.offset, delay)
		if delay > bench.ConvergenceLimit {
			g.reportIncident(probe, nil)
		}
		if err != nil && ctx.Err() == nil {
			g.results.Problems.AddViolation("P3", err)
		}
	})
}

func (e *execution) fetchHeader(side side, key string) (simdata.Header, error) {
	content, err := e.fetchContent(side, key)
	if err != nil {
		return simdata.Header{}, err
	}
	return e.decodeContent(side, key, content)
}

// checkDocument returns an error if side has a version older than the write that started at floor.
func (e *execution) checkDocument(side side, rank int, floor uint64) (simdata.Header, error) {
	key := e.keys.getKey(rank)
	header, err := e.fetchHeader(side, key)
	if err != nil {
		return header, err
	}
	if err := e.history.checkOrder(rank, header, floor); err != nil {
		return header, fmt.Errorf("%s on the %s: %w", key, side, err)
	}
	return header, nil
}

func (e *execution) checkNewFile(side side, directory string, file expectedFile) error {
	key := e.makeNewKey(directory, int(file.GeneratorIndex), file.Number, documentSuffix)
	expected := simdata.Header{
		Writer: makeWriter(e.history.writer>>runIDShift, int(file.GeneratorIndex)), Sequence: uint64(file.Sequence),
	}
	header, err := e.fetchHeader(side, key)
	if err == nil && header != expected {
		return fmt.Errorf("%s on the %s has header %+v, expected %+v", key, side, header, expected)
	}
	return err
}
