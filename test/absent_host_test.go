package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// waitForCollection waits until the first gateway has no chunk of size bytes.
func (f *fixture) waitForCollection(size int) {
	pattern := filepath.Join(f.cluster.Gateways[0].DataDirectory, "chunks-v1", "*", fmt.Sprint("*-", size))
	isCollected := func() bool {
		paths, _ := filepath.Glob(pattern)
		return len(paths) == 0
	}
	require.Eventually(f.t, isCollected, chunkref.GracePeriod+2*conditionTimeout, pollInterval)
}

func TestLocklessWritesSurviveAnAbsenceLongerThanTheGracePeriod(t *testing.T) {
	const baseSize = 300_000
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	large := generateContent(1, 9<<20)
	created := f.hosts[0].startWrite("created", os.O_WRONLY|os.O_CREATE, large)
	f.waitUntil(func() error {
		paths, err := filepath.Glob(filepath.Join(f.cluster.Gateways[0].DataDirectory, "chunks-v1", "*", fmt.Sprint("*-", chunkref.MaxSize)))
		if len(paths) < 2 {
			return errors.Join(fmt.Errorf("%d chunks are uploaded, expected 2", len(paths)), err)
		}
		return nil
	})
	releaseExports := f.holdExports("raced")
	base := generateContent(2, baseSize)
	f.hosts[1].writeFile("raced", base)
	raced := f.hosts[0].startWrite("raced", os.O_WRONLY, "edit")
	synced := f.hosts[0].startWrite("raced-synced", os.O_WRONLY|os.O_CREATE, base)
	require.NoError(t, errors.Join(synced.Sync(), synced.WriteAll([]byte("edit"))))
	f.expireLease(func() {
		f.hosts[1].writeFile("raced-synced", "other")
		f.hosts[1].writeFile("raced", generateContent(3, baseSize+1))
		f.hosts[1].writeFile("raced", "other")
		releaseExports()
		f.waitForCollection(baseSize + 1)
	})
	require.NoError(t, created.Close())
	require.ErrorIs(t, raced.Close(), syscall.EIO)
	require.ErrorIs(t, synced.Close(), syscall.EIO)
	f.waitForTree(tree{
		"created": large, "raced": "other", "raced.conflict": "edit" + base[len("edit"):],
		"raced-synced": "other", "raced-synced.conflict": base + "edit",
	})
}

// startEditOfUnexportedBase returns a handle of host 0 with an unsaved edit of base, which it gets from host 1 by advance.
func (f *fixture) startEditOfUnexportedBase(name, base string, advance func(*fileagent.File)) *fileagent.File {
	f.hosts[1].writeFile(name, "x")
	file := f.hosts[0].openFile(name, os.O_RDWR)
	appender := f.hosts[1].startWrite(name, os.O_WRONLY|os.O_APPEND, base[1:])
	require.NoError(f.t, appender.Close())
	advance(file)
	require.NoError(f.t, file.WriteRange(0, []byte("edit")))
	return file
}

func TestAbsentHostKeepsEachBase(t *testing.T) {
	const baseSize = 300_000
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	releaseExports := f.holdExports("")
	base := "x" + generateContent(1, baseSize)
	f.hosts[1].writeFile("copied", base)
	rival := f.startProcess(1).startWrite("copied", os.O_WRONLY, "rival")
	edits := []*fileagent.File{
		f.hosts[0].startWrite("copied", os.O_WRONLY, "edit"),
		f.startEditOfUnexportedBase("locked", base, func(file *fileagent.File) {
			require.NoError(t, errors.Join(file.Lock(fileagent.Lock{}), file.Unlock(fileagent.Lock{})))
		}),
		f.startEditOfUnexportedBase("extended", base, func(file *fileagent.File) {
			f.waitUntil(func() error {
				data, err := file.ReadToEnd(0)
				return errors.Join(err, compareContent(base, data))
			})
		}),
	}
	f.expireLease(func() {
		for _, name := range []string{"copied", "locked", "extended"} {
			f.hosts[1].writeFile(name, "other")
		}
		require.ErrorIs(t, rival.Close(), syscall.EIO) // Its conflict copy refers to the base again.
		releaseExports()
		f.runTool("drain")
		// This chunk's grace period begins after those of the bases.
		f.hosts[1].writeFile("unheld", generateContent(3, baseSize+3))
		f.hosts[1].writeFile("unheld", "other")
		f.waitForCollection(baseSize + 3)
	})
	for _, edit := range edits {
		require.ErrorIs(t, edit.Close(), syscall.EIO)
	}
	edited := "edit" + base[len("edit"):]
	f.hosts[1].runScript("rm $(grep -l ^rival copied.conflict-*)")
	f.waitForTree(tree{
		"copied": "other", "locked": "other", "extended": "other", "unheld": "other",
		"copied.conflict": edited, "locked.conflict": edited, "extended.conflict": edited,
	})
}

func TestExclusiveNameFencesOnlyTheCreatorThatLostIt(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.hosts[1].runScript("for name in unrelated guarded unwritten; do printf base > $name; done")
	unrelated := f.startSuspendedScript("(suspend; printf after) > unrelated 9> marker")
	saved := f.startProcess(0).startWrite("saved", exclusiveCreateFlags, "before")
	require.NoError(t, saved.Sync())
	creator := f.startSuspendedScript(`python3 -c 'import os, sys; os.open("lock", os.O_WRONLY | os.O_CREAT | os.O_EXCL); ` +
		`sys.exit(os.spawnlp(os.P_WAIT, "bash", "bash", "-c", "(suspend; printf stale) > guarded 9> unwritten"))'`)
	f.expireLease(func() {
		f.waitUntil(func() error {
			return f.compareBucket(tree{"unrelated": "", "marker": "", "guarded": "base", "unwritten": "base", "saved": "before"})
		})
	})
	require.NoError(t, unrelated.finishScript())
	require.ErrorContains(t, creator.finishScript(), "Input/output error")
	require.NoError(t, errors.Join(saved.WriteAll([]byte(" after")), saved.Close()))
	f.waitForTree(tree{"saved": "before after", "unrelated": "after", "marker": "", "guarded": "base", "unwritten": "base"})
}
