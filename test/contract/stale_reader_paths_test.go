package contract

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestStaleReaderThatCreatesSymlinkKeepsThePut(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("doc", "base")
	result := make(chan error, 1)
	go func() {
		_, err := f.TryPython(`
write_file(local + "original", read_file(local + "doc"))
while os.stat(local + "doc").st_size == len("base"):
    time.sleep(0.05)
os.unlink(local + "doc")
os.symlink("original", local + "doc")
`)
		result <- err
	}()
	f.WaitForObject("original", "base")
	f.PutObject("doc", "object")
	require.NoError(t, <-result)
	f.WaitUntil(func() error {
		return f.CompareBucket(e2e.Tree{"original": "base", "doc": "original", "doc.conflict": "object"})
	})
}

func TestStaleReaderWhoseSaveLosesToSecondPutKeepsTheFirst(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	editor := f.StartProcess(0)
	f.ImportObject("doc", "base")
	editor.RequireContent("doc", "base")
	f.ImportObject("doc", "first")
	require.NoError(t, editor.Rename("doc", "doc~"))
	file := editor.OpenFile("doc", os.O_WRONLY|os.O_CREATE)
	f.RunTool("sync", f.Directory)
	f.ImportObject("doc", "second")
	require.NoError(t, errors.Join(file.WriteAll([]byte("edit")), file.Close(), editor.Unlink("doc~")))
	require.Equal(t, "edit\nfirst\nsecond", f.Hosts[1].RunScript("grep -h . doc* | sort"))
}

func TestStaleReaderOfHardLinkKeepsThePut(t *testing.T) {
	for name, replaceFile := range replaceFunctions {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			editor := f.StartProcess(0)
			f.ImportObject("doc", "base")
			f.Hosts[1].RunScript("ln doc link")
			editor.RequireContent("link", "base")
			f.ImportObject("doc", "object")
			require.NoError(t, replaceFile(editor, "doc"))
			f.WaitForTree(e2e.Tree{"doc": "edited text", "doc.conflict": "object", "link": "base"})
		})
	}
}

func writeClaimDirectory(p *e2e.Process, directory string) error {
	return errors.Join(p.Mkdir(directory), p.Mkdir(directory+"/pages"),
		p.WriteFile(directory+"/pages/doc", []byte("edited text")))
}

func removeClaimDirectory(p *e2e.Process, directory string) error {
	_, err := p.TryScript("rm -r " + directory)
	return err
}

// directoryReplaceFunctions lists the ways in which a process replaces the directory claim without reading it.
var directoryReplaceFunctions = map[string]func(p *e2e.Process) error{
	"swap": func(p *e2e.Process) error {
		return errors.Join(writeClaimDirectory(p, "new"), p.Rename("claim", "old"), p.Rename("new", "claim"),
			removeClaimDirectory(p, "old"))
	},
	"remove and rename": func(p *e2e.Process) error {
		return errors.Join(writeClaimDirectory(p, "new"), removeClaimDirectory(p, "claim"), p.Rename("new", "claim"))
	},
	"rename and create": func(p *e2e.Process) error {
		return errors.Join(p.Rename("claim", "old"), writeClaimDirectory(p, "claim"), removeClaimDirectory(p, "old"))
	},
}

func TestStaleReaderThatReplacesDirectoryKeepsThePut(t *testing.T) {
	for name, replaceDirectory := range directoryReplaceFunctions {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			editor := f.StartProcess(0)
			f.ImportObject("claim/pages/doc", "base")
			editor.RequireContent("claim/pages/doc", "base")
			f.ImportObject("claim/pages/doc", "object")
			f.RunTool("sync", f.Directory)
			require.NoError(t, replaceDirectory(editor))
			f.WaitForTree(e2e.Tree{"claim/pages/doc": "edited text", "claim/pages/doc.conflict": "object"})
		})
	}
}

func TestCurrentReaderThatReplacesDirectoryLeavesNoConflictCopy(t *testing.T) {
	for name, replaceDirectory := range directoryReplaceFunctions {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.ImportObject("claim/pages/doc", "object")
			f.RunTool("sync", f.Directory)
			for _, content := range []string{"object", "edited text"} {
				editor := f.StartProcess(0)
				editor.RequireContent("claim/pages/doc", content)
				require.NoError(t, replaceDirectory(editor))
				f.RunTool("sync", f.Directory)
				f.WaitForTree(e2e.Tree{"claim/pages/doc": "edited text"})
			}
		})
	}
}

func TestCurrentReaderLeavesNoConflictCopyAfterRestartOfMount(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: e2e.LongLease})
	reader, mount := f.StartProcess(0), f.Cluster.Hosts[0]
	f.ImportObject("read", "object")
	f.ImportObject("unread", "object")
	reader.RequireContent("read", "object")
	for range 2 {
		mount.Kill()
		require.NoError(t, mount.Restart(t.Context()))
	}
	f.Hosts[0] = f.StartProcess(0)
	for _, name := range []string{"read", "unread"} {
		reader.MustWriteFile(filepath.Join(reader.Directory, name), "edit") // The working directory stays on the first mount.
	}
	f.WaitForTree(e2e.Tree{"read": "edit", "unread": "edit"})
}

func TestRemovalByAProcessThatIsOlderThanTheMountRetainsThePut(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartMinimalCluster(t)
	editor, mount := f.StartProcess(0), f.Cluster.Hosts[0]
	getPath := func(name string) string { return filepath.Join(editor.Directory, name) }
	f.ImportObject("claim/doc", "base")
	editor.RequireContent("claim/doc", "base")
	mount.Kill()
	require.NoError(t, mount.Restart(t.Context()))
	f.Hosts[0] = f.StartProcess(0)
	for _, key := range []string{"claim/doc", "reread", "unread"} {
		f.ImportObject(key, "object")
	}
	f.Hosts[0].RunScript("rm unread; mkdir new; printf edit > new/doc")
	editor.RequireContent(getPath("reread"), "object")
	require.NoError(t, errors.Join(
		editor.Unlink(getPath("reread")), editor.Rename(getPath("claim"), getPath("old")),
		editor.Rename(getPath("new"), getPath("claim")), editor.Unlink(getPath("old/doc")),
	))
	f.WaitForTree(e2e.Tree{"claim/doc": "edit", "old/": ""})
	f.RequireRetainedCopies(e2e.RetainedCopies{"old/doc": {"object"}})
}
