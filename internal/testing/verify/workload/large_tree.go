package workload

import (
	"fmt"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

const (
	largeTreeName = "large-tree"
	// largeTreeFileCount is enough for the move of one directory to take several batches and gateways.
	largeTreeFileCount   = 6000
	largeTreeWriterCount = 12
)

// addLargeTree adds a loop that fills one flat directory, and then renames it until a rename fails.
func (w *Workload) addLargeTree(host int, name string) {
	if host > 0 {
		return
	}
	var writers [largeTreeWriterCount]*fileClient
	for index := range writers {
		writers[index] = w.startFileClient(index%len(w.config.Mounts), fmt.Sprint(name, "-", index))
	}
	var t *tree
	hasKnownPaths := false
	w.addGroupLoop(host, name, func(g *clientGroup) {
		if t == nil {
			t = &tree{clientGroup: g, root: "tree/large", directory: "tree/large/d0", hasObjectWriters: true}
			if hasKnownPaths = t.populateDirectory(12); hasKnownPaths {
				t.addSmallFiles(writers[:])
			}
		} else if g.scenarioCount++; hasKnownPaths {
			hasKnownPaths = t.runRenameStep(g.scenarioCount)
		}
		g.files[0].sleepUpTo(15 * time.Second)
	})
}

func (t *tree) addSmallFiles(writers []*fileClient) {
	var group sync.WaitGroup
	defer group.Wait()
	for firstIndex, writer := range writers {
		group.Go(func() {
			for index := firstIndex; index < largeTreeFileCount; index += len(writers) {
				file := newTarget(fmt.Sprintf("%s/s%d.dat", t.directory, index))
				if file.size = payload.MinimumSize; !isSuccessful(writer.writeDocument(file, history.Create, func() {})) {
					return
				}
			}
		})
	}
}
