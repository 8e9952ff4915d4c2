package workload

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

const (
	raceVariantsName = "race-variants"
	lateRenameName   = "late-rename"
	// multipartExportSize exceeds the largest file that a gateway exports with one PUT.
	multipartExportSize = 8<<20 + 1
)

// runRaceVariant races a replacement against any other mutation, with steps that must not change the outcome.
func (g *clientGroup) runRaceVariant() {
	random, scenario := g.files[0].random, g.drawRace()
	*chooseElement(random, &scenario.first, &scenario.first,
		&scenario.second) = mutationKind{history.File, history.Replace}
	scenario.variant.keepsMetadata, scenario.variant.linksTemporary = random.IntN(2) == 0, random.IntN(2) == 0
	if random.IntN(2) == 0 {
		scenario.variant.temporaryCopier = g.objects[0].bucket
	}
	if random.IntN(16) == 0 {
		scenario.variant.fileSize = multipartExportSize
	}
	g.runRace(scenario)
}

// runLateRename lets a PUT land delay after the save of a temporary file, and renames that once the PUT is imported.
func (g *clientGroup) runLateRename(delay time.Duration) {
	target := newTarget(g.allocatePath(history.Race))
	target.temporaryDirectory = chooseElement(g.files[0].random, "", "race")
	g.runMutation(1, fileCreation, target, func() {})
	delayed := target
	delayed.variant.beforeRename = func() {
		time.Sleep(delay)
		g.waitUntilVisible(target, g.runMutation(1, objectPut, target, func() {}))
	}
	g.files[0].writeDocument(delayed, history.Replace, func() {})
}

// addLateRenames adds a loop for each side of the 10 s for which a saved temporary file races with a PUT.
func (w *Workload) addLateRenames(host int, name string) {
	for _, delay := range []time.Duration{6 * time.Second, 13 * time.Second} {
		w.addGroupLoop(host, name, func(g *clientGroup) { g.runLateRename(delay) })
	}
}

// raceVariant modifies the writes of one race.
type raceVariant struct {
	// keepsMetadata gives each PUT the user metadata of a version that its client has read.
	keepsMetadata bool
	// linksTemporary moves a temporary file by link and unlink before its rename.
	linksTemporary bool
	// temporaryCopier, if not nil, copies the object of a temporary file in place before its rename.
	temporaryCopier *s3client.Client
	// fileSize, if not 0, is the size of each file write.
	fileSize int
	// beforeRename, if not nil, runs between the save of a temporary file and its rename.
	beforeRename func()
}

// copyInPlace copies the object at path onto itself, and reports whether the mount has imported that within
// visibilityTimeout.
func (c *fileClient) copyInPlace(bucket *s3client.Client, path string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), visibilityTimeout)
	defer cancel()
	saved, err := c.agent.Stat(path)
	for isCopied := false; err == nil && ctx.Err() == nil; time.Sleep(visibilityPollInterval) {
		if isCopied {
			if current, err := c.agent.Stat(path); err == nil && current.Mtim != saved.Mtim {
				return true
			}
		} else if _, headErr := bucket.GetMetadata(ctx, path); headErr == nil {
			isCopied, err = true, bucket.CopyInPlace(ctx, path)
		}
	}
	return false
}

// moveByLink gives the file at path the name newPath instead.
func (c *fileClient) moveByLink(path, newPath string) error {
	if err := c.agent.Link(path, newPath); err != nil {
		return err
	}
	return c.agent.Unlink(path)
}
