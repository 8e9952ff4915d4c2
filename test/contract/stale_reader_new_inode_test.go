package contract

import (
	"errors"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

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
