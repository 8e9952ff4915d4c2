package contract

import (
	"errors"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestReaderThatReplacesRenamedFileKeepsThePutUnlessItHasReadIt(t *testing.T) {
	functions := maps.Clone(replaceFunctions)
	functions["unlink"] = func(p *e2e.Process, path string) error {
		return errors.Join(p.Unlink(path), p.WriteFile(path, []byte("edited text")))
	}
	for name, replaceFile := range functions {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			editor := f.StartProcess(0)
			for _, name := range []string{"stale", "current"} {
				f.ImportObject(name+"-new", "base")
				editor.RequireContent(name+"-new", "base")
				f.ImportObject(name+"-new", "object")
				if name == "current" {
					editor.RequireContent(name+"-new", "object")
				}
				require.NoError(t, errors.Join(f.Hosts[1].Rename(name+"-new", name), replaceFile(editor, name)))
			}
			f.WaitForTree(e2e.Tree{"stale": "edited text", "stale.conflict": "object", "current": "edited text"})
		})
	}
}

func TestStaleReaderOfInheritedDescriptorKeepsThePut(t *testing.T) {
	for name, replacement := range map[string]string{
		"truncate":           "printf edit > doc",
		"close and truncate": "exec <&-; printf edit > doc",
		"rename":             "printf edit > doc.tmp; exec mv doc.tmp doc",
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.ImportObject("doc", "base")
			script := f.StartSuspendedScript("exec < doc; bash -c 'read -n 4; suspend; " + replacement + "'; exit")
			f.ImportObject("doc", "object")
			require.NoError(t, script.FinishScript())
			f.WaitForTree(e2e.Tree{"doc": "edit", "doc.conflict": "object"})
		})
	}
}

func TestConflictCopyFromAnotherDirectoryIsPrivateToItsOwner(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	for name, script := range map[string]string{
		"renamed directory": "mv current archive; mv draft current; rm -r archive",
		"removed directory": "chmod 644 current/scan; rm -r current; mkdir current; mv draft/scan current; rmdir draft",
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.Hosts[0].RunScript("install -d -m 700 -o 1001 current; mkdir draft; printf own > draft/scan; chown -R 1002 draft")
			f.ImportObject("current/scan", "private")
			f.RunTool("sync", f.Directory)
			f.Hosts[0].RunScript(script)
			f.WaitForTree(e2e.Tree{"current/scan": "own", "current/scan.conflict": "private"})
			require.Equal(t, "1001 600", f.Hosts[0].RunScript("stat -c '%u %a' current/scan.conflict*"))
		})
	}
}

func TestStaleReaderThatMovesANewInodeKeepsThePut(t *testing.T) {
	for name, variant := range map[string]struct {
		consumeFile func(*e2e.Process) error
		expected    e2e.Tree
	}{
		"unlink": {func(reader *e2e.Process) error {
			return errors.Join(reader.Rename("doc", "done"), reader.Unlink("done"))
		}, e2e.Tree{"done.conflict": "object"}},
		"overwrite": {func(reader *e2e.Process) error {
			return errors.Join(reader.Rename("doc", "done"), reader.WriteFile("done", []byte("new")))
		}, e2e.Tree{"done": "new", "done.conflict": "object"}},
		"link": {func(reader *e2e.Process) error {
			return errors.Join(reader.Link("doc", "done"), reader.Unlink("doc"), reader.Unlink("done"))
		}, e2e.Tree{"done.conflict": "object"}},
		"backup": {func(reader *e2e.Process) error {
			return errors.Join(reader.Rename("doc", "old"), reader.WriteFile("doc", []byte("new")), reader.Unlink("old"))
		}, e2e.Tree{"doc": "new", "doc.conflict": "object"}},
		"second read": {func(reader *e2e.Process) error {
			err := reader.Rename("doc", "done")
			reader.RequireContent("done", "object")
			return errors.Join(err, reader.Unlink("done"))
		}, e2e.Tree{}},
	} {
		for _, origin := range []string{"hard link", "delete", "delete, with a copy in place"} {
			t.Run(name+" after a "+origin, func(t *testing.T) {
				f, expected := e2e.UseSharedCluster(t), maps.Clone(variant.expected)
				reader := f.StartProcess(0)
				f.ImportObject("doc", "base")
				reader.RequireContent("doc", "base")
				if origin != "hard link" {
					f.DeleteObject("doc")
				} else {
					require.NoError(t, f.Hosts[1].Link("doc", "snapshot"))
					expected["snapshot"] = "base"
				}
				f.RunTool("sync", f.Directory)
				f.ImportObject("doc", "object")
				if origin == "delete, with a copy in place" {
					f.CopyInPlace("doc")
				}
				require.NoError(t, variant.consumeFile(reader))
				f.WaitForTree(expected)
			})
		}
	}
}
