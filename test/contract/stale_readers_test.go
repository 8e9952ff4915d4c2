package contract

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// replaceFunctions lists the ways in which a process replaces path with "edited text" without reading it.
var replaceFunctions = map[string]func(p *e2e.Process, path string) error{
	"truncate": func(p *e2e.Process, path string) error { return p.WriteFile(path, []byte("edited text")) },
	"rename": func(p *e2e.Process, path string) error {
		return errors.Join(p.WriteFile(path+".tmp", []byte("edited text")), p.Rename(path+".tmp", path))
	},
}

func TestStaleReaderKeepsThePutAfterItsNameHasChanged(t *testing.T) {
	// Each function leaves editor with a read of what is, or was, at claim/doc.
	for change, readFile := range map[string]func(f *e2e.Fixture, editor *e2e.Process){
		"read after rename": func(f *e2e.Fixture, editor *e2e.Process) {
			f.Hosts[1].RunScript(
				"mkdir inbox claim; for ((count = 0; count < 200; count++)); do echo > inbox/other; done; rm inbox/other")
			f.ImportObject("inbox/doc", "base")
			file := editor.OpenFile("inbox/doc", os.O_RDWR)
			require.NoError(f.T, editor.Rename("inbox/doc", "claim/doc"))
			e2e.RequireHandleContent(f.T, file, "base")
			require.NoError(f.T, errors.Join(file.Close(), editor.Rmdir("inbox")))
		},
		"rename after read": func(f *e2e.Fixture, editor *e2e.Process) {
			f.ImportObject("claim/upload", "base")
			editor.RequireContent("claim/upload", "base")
			f.Hosts[1].RunScript("mv claim/upload claim/doc")
		},
		"emptied directory": func(f *e2e.Fixture, editor *e2e.Process) {
			f.ImportObject("claim/doc", "base")
			editor.RequireContent("claim/doc", "base")
			f.DeleteObject("claim/doc")
			f.WaitForTree(e2e.Tree{})
			f.ImportObject("claim/doc", "base")
		},
	} {
		for name, replaceFile := range replaceFunctions {
			t.Run(change+"/"+name, func(t *testing.T) {
				f := e2e.UseSharedCluster(t)
				editor := f.StartProcess(0)
				readFile(f, editor)
				f.WaitForTree(e2e.Tree{"claim/doc": "base"})
				f.ImportObject("claim/doc", "object")
				require.NoError(t, replaceFile(editor, "claim/doc"))
				// A PUT this soon after the export of a rename can also make a copy of the renamed file.
				f.Hosts[1].RunScript(`for copy in claim/*.conflict*; do [ "$(cat $copy)" != base ] || rm $copy; done`)
				f.WaitForTree(e2e.Tree{"claim/doc": "edited text", "claim/doc.conflict": "object"})
			})
		}
	}
}

func TestStaleReaderThatSeesOnlyItsOwnBytesKeepsThePut(t *testing.T) {
	for name, overwriteFile := range map[string]func(t *testing.T, editor *e2e.Process){
		"mapping": func(t *testing.T, editor *e2e.Process) {
			file := editor.OpenFile("doc", os.O_RDWR)
			require.NoError(t,
				errors.Join(file.Truncate(11), file.StoreMapped([]byte("edited text")), file.SyncMapping(), file.Close()))
		},
		"read back": func(t *testing.T, editor *e2e.Process) {
			file := editor.StartWrite("doc", os.O_RDWR, "edited text")
			e2e.RequireHandleContent(t, file, "edited text")
			require.NoError(t, file.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			editor := f.StartProcess(0)
			f.ImportObject("doc", "base")
			editor.RequireContent("doc", "base")
			f.ImportObject("doc", "object")
			overwriteFile(t, editor)
			f.WaitForTree(e2e.Tree{"doc": "edited text", "doc.conflict": "object"})
		})
	}
}

func TestSecondReadThroughWritableHandleLeavesNoConflictCopy(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	for name, flags := range map[string]int{"direct": os.O_RDWR, "cached": os.O_RDWR | os.O_SYNC} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.ImportObject("doc", "base")
			f.Hosts[0].RequireContent("doc", "base")
			f.ImportObject("doc", "object")
			file := f.Hosts[0].OpenFile("doc", flags)
			e2e.RequireHandleContent(t, file, "object")
			require.NoError(t, errors.Join(file.WriteRange(0, []byte("edited text")), file.Close()))
			f.WaitForTree(e2e.Tree{"doc": "edited text"})
		})
	}
}

func TestEditThroughHardLinkLeavesNoConflictCopy(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("doc", "object")
	f.Hosts[0].RunScript("ln doc link")
	file := f.Hosts[0].OpenFile("link", os.O_RDWR)
	f.Hosts[0].RunScript("stat doc")
	e2e.RequireHandleContent(t, file, "object")
	require.NoError(t, errors.Join(file.WriteRange(0, []byte("edited text")), file.Close()))
	f.WaitForTree(e2e.Tree{"doc": "edited text", "link": "edited text"})
}

func TestPutIsRetainedWhenARestartOfTheMountHasForgottenItsStaleReader(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: e2e.LongLease})
	reader, nonReader, mount := f.StartProcess(0), f.StartProcess(0), f.Cluster.Hosts[0]
	// The working directories stay on the first mount.
	getPath := func(name string) string { return filepath.Join(reader.Directory, name) }
	expected, retained := e2e.Tree{}, e2e.RetainedCopies{}
	for index, endMount := range []func(){mount.Kill, mount.Stop} {
		stale, reread, unread := fmt.Sprint("stale", index), fmt.Sprint("reread", index), fmt.Sprint("unread", index)
		f.ImportObject(stale, "base")
		reader.RequireContent(getPath(stale), "base")
		endMount()
		require.NoError(t, mount.Restart(t.Context()))
		f.Hosts[0] = f.StartProcess(0)
		for _, name := range []string{stale, reread, unread} {
			f.ImportObject(name, "object")
			expected[name] = "edited text"
		}
		reader.RequireContent(getPath(reread), "object")
		reader.MustWriteFile(getPath(reread), "edited text")
		reader.MustWriteFile(getPath(stale), "edited text")
		nonReader.MustWriteFile(getPath(unread), "edited text")
		retained[stale], retained[unread] = []string{"object"}, []string{"object"}
	}
	f.WaitForTree(expected)
	f.RequireRetainedCopies(retained)
}
