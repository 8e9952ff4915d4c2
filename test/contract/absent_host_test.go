package contract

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
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestLocklessWritesSurviveAnAbsenceLongerThanTheGracePeriod(t *testing.T) {
	const baseSize = 300_000
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	large := e2e.GenerateContent(1, 9<<20)
	created := f.Hosts[0].StartWrite("created", os.O_WRONLY|os.O_CREATE, large)
	f.WaitUntil(func() error {
		paths, err := filepath.Glob(filepath.Join(f.Cluster.Gateways[0].DataDirectory, "chunks-v1", "*",
			fmt.Sprint("*-", chunkref.MaxSize)))
		if len(paths) < 2 {
			return errors.Join(fmt.Errorf("%d chunks are uploaded, expected 2", len(paths)), err)
		}
		return nil
	})
	releaseExports := f.HoldExports("raced")
	base := e2e.GenerateContent(2, baseSize)
	f.Hosts[1].MustWriteFile("raced", base)
	raced := f.Hosts[0].StartWrite("raced", os.O_WRONLY, "edit")
	synced := f.Hosts[0].StartWrite("raced-synced", os.O_WRONLY|os.O_CREATE, base)
	require.NoError(t, errors.Join(synced.Sync(), synced.WriteAll([]byte("edit"))))
	f.ExpireLease(func() {
		f.Hosts[1].MustWriteFile("raced-synced", "other")
		f.Hosts[1].MustWriteFile("raced", e2e.GenerateContent(3, baseSize+1))
		f.Hosts[1].MustWriteFile("raced", "other")
		releaseExports()
		f.WaitForCollection(baseSize + 1)
	})
	require.NoError(t, created.Close())
	require.ErrorIs(t, raced.Close(), syscall.EIO)
	require.ErrorIs(t, synced.Close(), syscall.EIO)
	f.WaitForTree(e2e.Tree{
		"created": large, "raced": "other", "raced.conflict": "edit" + base[len("edit"):],
		"raced-synced": "other", "raced-synced.conflict": base + "edit",
	})
}

// startEditOfUnexportedBase returns a handle of host 0 with an unsaved edit of base, which it gets from host 1 by
// advance.
func startEditOfUnexportedBase(f *e2e.Fixture, name, base string, advance func(*fileagent.File)) *fileagent.File {
	f.Hosts[1].MustWriteFile(name, "x")
	file := f.Hosts[0].OpenFile(name, os.O_RDWR)
	appender := f.Hosts[1].StartWrite(name, os.O_WRONLY|os.O_APPEND, base[1:])
	require.NoError(f.T, appender.Close())
	advance(file)
	require.NoError(f.T, file.WriteRange(0, []byte("edit")))
	return file
}

func TestAbsentHostKeepsEachBase(t *testing.T) {
	const baseSize = 300_000
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	releaseExports := f.HoldExports("")
	base := "x" + e2e.GenerateContent(1, baseSize)
	f.Hosts[1].MustWriteFile("copied", base)
	rival := f.StartProcess(1).StartWrite("copied", os.O_WRONLY, "rival")
	edits := []*fileagent.File{
		f.Hosts[0].StartWrite("copied", os.O_WRONLY, "edit"),
		startEditOfUnexportedBase(f, "locked", base, func(file *fileagent.File) {
			require.NoError(t, errors.Join(file.Lock(fileagent.Lock{}), file.Unlock(fileagent.Lock{})))
		}),
		startEditOfUnexportedBase(f, "extended", base, func(file *fileagent.File) {
			f.WaitUntil(func() error {
				data, err := file.ReadToEnd(0)
				return errors.Join(err, e2e.CompareContent(base, data))
			})
		}),
	}
	f.ExpireLease(func() {
		for _, name := range []string{"copied", "locked", "extended"} {
			f.Hosts[1].MustWriteFile(name, "other")
		}
		require.ErrorIs(t, rival.Close(), syscall.EIO) // Its conflict copy refers to the base again.
		releaseExports()
		f.RunTool("drain")
		// This chunk's grace period begins after those of the bases.
		f.Hosts[1].MustWriteFile("unheld", e2e.GenerateContent(3, baseSize+3))
		f.Hosts[1].MustWriteFile("unheld", "other")
		f.WaitForCollection(baseSize + 3)
	})
	for _, edit := range edits {
		require.ErrorIs(t, edit.Close(), syscall.EIO)
	}
	edited := "edit" + base[len("edit"):]
	f.Hosts[1].RunScript("rm $(grep -l ^rival copied.conflict-*)")
	f.WaitForTree(e2e.Tree{
		"copied": "other", "locked": "other", "extended": "other", "unheld": "other",
		"copied.conflict": edited, "locked.conflict": edited, "extended.conflict": edited,
	})
}

func TestExclusiveNameFencesOnlyTheCreatorThatLostIt(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.Hosts[1].RunScript("for name in unrelated guarded unwritten; do printf base > $name; done")
	unrelated := f.StartSuspendedScript("(suspend; printf after) > unrelated 9> marker")
	saved := f.StartProcess(0).StartWrite("saved", e2e.ExclusiveCreateFlags, "before")
	require.NoError(t, saved.Sync())
	creator := f.StartSuspendedScript(
		`python3 -c 'import os, sys; os.open("lock", os.O_WRONLY | os.O_CREAT | os.O_EXCL); ` +
			`sys.exit(os.spawnlp(os.P_WAIT, "bash", "bash", "-c", "(suspend; printf stale) > guarded 9> unwritten"))'`)
	f.ExpireLease(func() {
		f.WaitUntil(func() error {
			return f.CompareBucket(e2e.Tree{
				"unrelated": "", "marker": "", "guarded": "base", "unwritten": "base", "saved": "before",
			})
		})
	})
	require.NoError(t, unrelated.FinishScript())
	require.ErrorContains(t, creator.FinishScript(), "Input/output error")
	require.NoError(t, errors.Join(saved.WriteAll([]byte(" after")), saved.Close()))
	f.WaitForTree(e2e.Tree{
		"saved": "before after", "unrelated": "after", "marker": "", "guarded": "base", "unwritten": "base",
	})
}
