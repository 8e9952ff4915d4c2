package claims

import (
	"context"
	"maps"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
)

const (
	// bulkWorkerCount is the concurrency of the preparation and of the final check.
	bulkWorkerCount = 512
	intakeKey       = intakeDirectory + "/first.pdf"
)

// prepareDocuments makes the documents exist, and lists their directories through the mounts.
func (g *generator) prepareDocuments(ctx context.Context) error {
	needsUpload := g.keys.layer != g.config.Cluster.BaseLayer
	isSparse := g.config.Sparse || needsUpload
	ranks := g.selectRanks(isSparse)
	directorySet := map[string]bool{}
	for _, rank := range ranks {
		directorySet[g.keys.getDirectory(rank)] = true
	}
	g.directories = append([]string{intakeDirectory}, slices.Sorted(maps.Keys(directorySet))...)
	g.results.PreparedDocuments = len(ranks)
	if g.config.SkipPreparation {
		return nil
	}

	if err := g.clients[0].PutObjectIfAbsent(ctx, intakeKey, simdata.NewDocument(simdata.Header{}, 0)); err != nil {
		return err
	}
	if err := g.waitForFile(ctx, 0, intakeKey); err != nil {
		return err
	}
	if !needsUpload {
		return g.listDirectories(ctx, isSparse)
	}
	err := bench.RunParallel(ctx, "uploading documents", bulkWorkerCount, len(ranks), func(_, index int) error {
		return g.clients[index%len(g.clients)].PutObjectIfAbsent(ctx, g.keys.getKey(ranks[index]),
			g.keys.layer.GetDocument(g.keys.getLayerIndex(ranks[index])))
	})
	if err == nil {
		err = g.listDirectories(ctx, isSparse)
	}
	if err != nil {
		return err
	}
	// In a directory that an earlier run listed, an upload appears only with its event.
	return bench.RunParallel(ctx, "waiting for imports", bulkWorkerCount, len(ranks), func(_, index int) error {
		return g.waitForFile(ctx, index, g.keys.getKey(ranks[index]))
	})
}

func (g *generator) selectRanks(isSparse bool) (ranks []int) {
	isScheduled := make([]bool, g.config.DocumentCount)
	if isSparse {
		for next := range generateSchedule(&g.config) {
			if next.rank != noRank {
				isScheduled[next.rank] = true
			}
		}
	}
	for rank := range isScheduled {
		// A schedule of only new keys draws no document, but needs claims to put them in.
		if isScheduled[rank] || !isSparse || g.config.ActionRates != nil && rank < minDocumentCount {
			ranks = append(ranks, rank)
		}
	}
	return ranks
}

// listDirectories divides the work among the generators, unless each has its own sparse set.
func (g *generator) listDirectories(ctx context.Context, isSparse bool) error {
	return bench.RunParallel(ctx, "listing directories", bulkWorkerCount, len(g.directories), func(_, index int) error {
		if !isSparse && index%g.config.GeneratorCount != g.config.GeneratorIndex {
			return nil
		}
		return bench.WaitUntil(ctx, time.Now().Add(g.config.ConvergenceTimeout), func() error {
			_, err := g.hosts[index/g.config.GeneratorCount%len(g.hosts)].ListDirectory(g.directories[index])
			return err
		})
	})
}

func (g *generator) waitForFile(ctx context.Context, hostIndex int, key string) error {
	return bench.WaitUntil(ctx, time.Now().Add(g.config.ConvergenceTimeout), func() error {
		_, err := g.hosts[hostIndex%len(g.hosts)].GetFileSize(key)
		return err
	})
}
