package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// replaceFunctions lists the ways in which a process replaces path with "edited text" without reading it.
var replaceFunctions = map[string]func(p *process, path string) error{
	"truncate": func(p *process, path string) error { return p.WriteFile(path, []byte("edited text")) },
	"rename": func(p *process, path string) error {
		return errors.Join(p.WriteFile(path+".tmp", []byte("edited text")), p.Rename(path+".tmp", path))
	},
}

func TestStaleReaderKeepsThePutAfterItsNameHasChanged(t *testing.T) {
	// Each function leaves editor with a read of what is, or was, at claim/doc.
	for change, readFile := range map[string]func(f *fixture, editor *process){
		"read after rename": func(f *fixture, editor *process) {
			f.hosts[1].runScript("mkdir inbox claim; for ((count = 0; count < 200; count++)); do echo > inbox/other; done; rm inbox/other")
			f.importObject("inbox/doc", "base")
			file := editor.openFile("inbox/doc", os.O_RDWR)
			require.NoError(f.t, editor.Rename("inbox/doc", "claim/doc"))
			requireHandleContent(f.t, file, "base")
			require.NoError(f.t, errors.Join(file.Close(), editor.Rmdir("inbox")))
		},
		"rename after read": func(f *fixture, editor *process) {
			f.importObject("claim/upload", "base")
			editor.requireContent("claim/upload", "base")
			f.hosts[1].runScript("mv claim/upload claim/doc")
		},
		"emptied directory": func(f *fixture, editor *process) {
			f.importObject("claim/doc", "base")
			editor.requireContent("claim/doc", "base")
			f.deleteObject("claim/doc")
			f.waitForTree(tree{})
			f.importObject("claim/doc", "base")
		},
	} {
		for name, replaceFile := range replaceFunctions {
			t.Run(change+"/"+name, func(t *testing.T) {
				f := useSharedCluster(t)
				editor := f.startProcess(0)
				readFile(f, editor)
				f.waitForTree(tree{"claim/doc": "base"})
				f.importObject("claim/doc", "object")
				require.NoError(t, replaceFile(editor, "claim/doc"))
				// A PUT this soon after the export of a rename can also make a copy of the renamed file.
				f.hosts[1].runScript(`for copy in claim/*.conflict*; do [ "$(cat $copy)" != base ] || rm $copy; done`)
				f.waitForTree(tree{"claim/doc": "edited text", "claim/doc.conflict": "object"})
			})
		}
	}
}

func TestStaleReaderThatSeesOnlyItsOwnBytesKeepsThePut(t *testing.T) {
	for name, overwriteFile := range map[string]func(t *testing.T, editor *process){
		"mapping": func(t *testing.T, editor *process) {
			file := editor.openFile("doc", os.O_RDWR)
			require.NoError(t, errors.Join(file.Truncate(11), file.StoreMapped([]byte("edited text")), file.SyncMapping(), file.Close()))
		},
		"read back": func(t *testing.T, editor *process) {
			file := editor.startWrite("doc", os.O_RDWR, "edited text")
			requireHandleContent(t, file, "edited text")
			require.NoError(t, file.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			editor := f.startProcess(0)
			f.importObject("doc", "base")
			editor.requireContent("doc", "base")
			f.importObject("doc", "object")
			overwriteFile(t, editor)
			f.waitForTree(tree{"doc": "edited text", "doc.conflict": "object"})
		})
	}
}

func TestSecondReadThroughWritableHandleLeavesNoConflictCopy(t *testing.T) {
	skipUnlessRoot(t)
	for name, flags := range map[string]int{"direct": os.O_RDWR, "cached": os.O_RDWR | os.O_SYNC} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.importObject("doc", "base")
			f.hosts[0].requireContent("doc", "base")
			f.importObject("doc", "object")
			file := f.hosts[0].openFile("doc", flags)
			requireHandleContent(t, file, "object")
			require.NoError(t, errors.Join(file.WriteRange(0, []byte("edited text")), file.Close()))
			f.waitForTree(tree{"doc": "edited text"})
		})
	}
}

func TestEditThroughHardLinkLeavesNoConflictCopy(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("doc", "object")
	f.hosts[0].runScript("ln doc link")
	file := f.hosts[0].openFile("link", os.O_RDWR)
	f.hosts[0].runScript("stat doc")
	requireHandleContent(t, file, "object")
	require.NoError(t, errors.Join(file.WriteRange(0, []byte("edited text")), file.Close()))
	f.waitForTree(tree{"doc": "edited text", "link": "edited text"})
}

func TestPutIsRetainedWhenARestartOfTheMountHasForgottenItsStaleReader(t *testing.T) {
	skipUnlessRoot(t)
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: longLease})
	reader, nonReader, mount := f.startProcess(0), f.startProcess(0), f.cluster.Hosts[0]
	getPath := func(name string) string { return filepath.Join(reader.directory, name) } // The working directories stay on the first mount.
	expected, retained := tree{}, retainedCopies{}
	for index, endMount := range []func(){mount.Kill, mount.Stop} {
		stale, reread, unread := fmt.Sprint("stale", index), fmt.Sprint("reread", index), fmt.Sprint("unread", index)
		f.importObject(stale, "base")
		reader.requireContent(getPath(stale), "base")
		endMount()
		require.NoError(t, mount.Restart(t.Context()))
		f.hosts[0] = f.startProcess(0)
		for _, name := range []string{stale, reread, unread} {
			f.importObject(name, "object")
			expected[name] = "edited text"
		}
		reader.requireContent(getPath(reread), "object")
		reader.writeFile(getPath(reread), "edited text")
		reader.writeFile(getPath(stale), "edited text")
		nonReader.writeFile(getPath(unread), "edited text")
		retained[stale], retained[unread] = []string{"object"}, []string{"object"}
	}
	f.waitForTree(expected)
	f.requireRetainedCopies(retained)
}
