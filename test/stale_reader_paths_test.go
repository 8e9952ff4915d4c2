package test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestStaleReaderThatCreatesSymlinkKeepsThePut(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("doc", "base")
	result := make(chan error, 1)
	go func() {
		_, err := f.tryPython(`
write_file(local + "original", read_file(local + "doc"))
while os.stat(local + "doc").st_size == len("base"):
    time.sleep(0.05)
os.unlink(local + "doc")
os.symlink("original", local + "doc")
`)
		result <- err
	}()
	f.waitForObject("original", "base")
	f.putObject("doc", "object")
	require.NoError(t, <-result)
	f.waitUntil(func() error {
		return f.compareBucket(tree{"original": "base", "doc": "original", "doc.conflict": "object"})
	})
}

func TestStaleReaderWhoseSaveLosesToSecondPutKeepsTheFirst(t *testing.T) {
	f := useSharedCluster(t)
	editor := f.startProcess(0)
	f.importObject("doc", "base")
	editor.requireContent("doc", "base")
	f.importObject("doc", "first")
	require.NoError(t, editor.Rename("doc", "doc~"))
	file := editor.openFile("doc", os.O_WRONLY|os.O_CREATE)
	f.runTool("sync", f.directory)
	f.importObject("doc", "second")
	require.NoError(t, errors.Join(file.WriteAll([]byte("edit")), file.Close(), editor.Unlink("doc~")))
	require.Equal(t, "edit\nfirst\nsecond", f.hosts[1].runScript("grep -h . doc* | sort"))
}

func TestStaleReaderOfHardLinkKeepsThePut(t *testing.T) {
	for name, replaceFile := range replaceFunctions {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			editor := f.startProcess(0)
			f.importObject("doc", "base")
			f.hosts[1].runScript("ln doc link")
			editor.requireContent("link", "base")
			f.importObject("doc", "object")
			require.NoError(t, replaceFile(editor, "doc"))
			f.waitForTree(tree{"doc": "edited text", "doc.conflict": "object", "link": "base"})
		})
	}
}

func writeClaimDirectory(p *process, directory string) error {
	return errors.Join(p.Mkdir(directory), p.Mkdir(directory+"/pages"), p.WriteFile(directory+"/pages/doc", []byte("edited text")))
}

func removeClaimDirectory(p *process, directory string) error {
	_, err := p.tryScript("rm -r " + directory)
	return err
}

// directoryReplaceFunctions lists the ways in which a process replaces the directory claim without reading it.
var directoryReplaceFunctions = map[string]func(p *process) error{
	"swap": func(p *process) error {
		return errors.Join(writeClaimDirectory(p, "new"), p.Rename("claim", "old"), p.Rename("new", "claim"), removeClaimDirectory(p, "old"))
	},
	"remove and rename": func(p *process) error {
		return errors.Join(writeClaimDirectory(p, "new"), removeClaimDirectory(p, "claim"), p.Rename("new", "claim"))
	},
	"rename and create": func(p *process) error {
		return errors.Join(p.Rename("claim", "old"), writeClaimDirectory(p, "claim"), removeClaimDirectory(p, "old"))
	},
}

func TestStaleReaderThatReplacesDirectoryKeepsThePut(t *testing.T) {
	for name, replaceDirectory := range directoryReplaceFunctions {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			editor := f.startProcess(0)
			f.importObject("claim/pages/doc", "base")
			editor.requireContent("claim/pages/doc", "base")
			f.importObject("claim/pages/doc", "object")
			f.runTool("sync", f.directory)
			require.NoError(t, replaceDirectory(editor))
			f.waitForTree(tree{"claim/pages/doc": "edited text", "claim/pages/doc.conflict": "object"})
		})
	}
}

func TestCurrentReaderThatReplacesDirectoryLeavesNoConflictCopy(t *testing.T) {
	for name, replaceDirectory := range directoryReplaceFunctions {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.importObject("claim/pages/doc", "object")
			f.runTool("sync", f.directory)
			for _, content := range []string{"object", "edited text"} {
				editor := f.startProcess(0)
				editor.requireContent("claim/pages/doc", content)
				require.NoError(t, replaceDirectory(editor))
				f.runTool("sync", f.directory)
				f.waitForTree(tree{"claim/pages/doc": "edited text"})
			}
		})
	}
}

func TestCurrentReaderLeavesNoConflictCopyAfterRestartOfMount(t *testing.T) {
	skipUnlessRoot(t)
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: longLease})
	reader, mount := f.startProcess(0), f.cluster.Hosts[0]
	f.importObject("read", "object")
	f.importObject("unread", "object")
	reader.requireContent("read", "object")
	for range 2 {
		mount.Kill()
		require.NoError(t, mount.Restart(t.Context()))
	}
	f.hosts[0] = f.startProcess(0)
	for _, name := range []string{"read", "unread"} {
		reader.writeFile(filepath.Join(reader.directory, name), "edit") // The working directory stays on the first mount.
	}
	f.waitForTree(tree{"read": "edit", "unread": "edit"})
}

func TestRemovalByAProcessThatIsOlderThanTheMountRetainsThePut(t *testing.T) {
	skipUnlessRoot(t)
	f := startMinimalCluster(t)
	editor, mount := f.startProcess(0), f.cluster.Hosts[0]
	getPath := func(name string) string { return filepath.Join(editor.directory, name) }
	f.importObject("claim/doc", "base")
	editor.requireContent("claim/doc", "base")
	mount.Kill()
	require.NoError(t, mount.Restart(t.Context()))
	f.hosts[0] = f.startProcess(0)
	for _, key := range []string{"claim/doc", "reread", "unread"} {
		f.importObject(key, "object")
	}
	f.hosts[0].runScript("rm unread; mkdir new; printf edit > new/doc")
	editor.requireContent(getPath("reread"), "object")
	require.NoError(t, errors.Join(
		editor.Unlink(getPath("reread")), editor.Rename(getPath("claim"), getPath("old")),
		editor.Rename(getPath("new"), getPath("claim")), editor.Unlink(getPath("old/doc")),
	))
	f.waitForTree(tree{"claim/doc": "edit", "old/": ""})
	f.requireRetainedCopies(retainedCopies{"old/doc": {"object"}})
}
