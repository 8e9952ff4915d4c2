package workload

import (
	"fmt"
	"path"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

const (
	listedFileCount = 3
	listingCount    = 4
)

// runListing saves the last file of a new directory just after another host has looked at the
// others, which may make that host prefetch it. That host then opens it at once. The directory is
// new to the host the first time, and is listed every later time, as by ls -l.
func (g *clientGroup) runListing() {
	writer, reader := g.files[0], g.files[1]
	g.scenarioCount++
	directory := fmt.Sprintf("%s/%s-%d", history.Register, g.name, g.scenarioCount)
	if !isSuccessful(writer.createDirectory(directory)) {
		return
	}
	var targets [listedFileCount]target
	for index := range targets {
		targets[index] = newTarget(path.Join(directory, fmt.Sprintf("f%d.dat", index)))
		if !isSuccessful(writer.writeDocument(targets[index], history.Create, func() {})) {
			return
		}
	}
	siblings, last := targets[:listedFileCount-1], targets[listedFileCount-1]
	for round := range 1 + listingCount {
		write := writer.writeDocument(last,
			chooseElement(writer.random, history.Edit, history.Truncate, history.Replace), func() {
				// The read below records a failure.
				if round > 0 {
					_, _ = reader.agent.ReadDirectory(directory)
				}
				for _, sibling := range siblings {
					_, _ = reader.agent.Stat(sibling.path)
				}
			})
		if reader.readDocument(last); !isSuccessful(write) {
			return // It can still apply, and would race with the next write.
		}
	}
}
