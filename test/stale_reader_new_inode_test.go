package test

import (
	"errors"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStaleReaderThatMovesANewInodeKeepsThePut(t *testing.T) {
	for name, variant := range map[string]struct {
		consumeFile func(*process) error
		expected    tree
	}{
		"unlink": {func(reader *process) error {
			return errors.Join(reader.Rename("doc", "done"), reader.Unlink("done"))
		}, tree{"done.conflict": "object"}},
		"overwrite": {func(reader *process) error {
			return errors.Join(reader.Rename("doc", "done"), reader.WriteFile("done", []byte("new")))
		}, tree{"done": "new", "done.conflict": "object"}},
		"link": {func(reader *process) error {
			return errors.Join(reader.Link("doc", "done"), reader.Unlink("doc"), reader.Unlink("done"))
		}, tree{"done.conflict": "object"}},
		"backup": {func(reader *process) error {
			return errors.Join(reader.Rename("doc", "old"), reader.WriteFile("doc", []byte("new")), reader.Unlink("old"))
		}, tree{"doc": "new", "doc.conflict": "object"}},
		"second read": {func(reader *process) error {
			err := reader.Rename("doc", "done")
			reader.requireContent("done", "object")
			return errors.Join(err, reader.Unlink("done"))
		}, tree{}},
	} {
		for _, origin := range []string{"hard link", "delete", "delete, with a copy in place"} {
			t.Run(name+" after a "+origin, func(t *testing.T) {
				f, expected := useSharedCluster(t), maps.Clone(variant.expected)
				reader := f.startProcess(0)
				f.importObject("doc", "base")
				reader.requireContent("doc", "base")
				if origin != "hard link" {
					f.deleteObject("doc")
				} else {
					require.NoError(t, f.hosts[1].Link("doc", "snapshot"))
					expected["snapshot"] = "base"
				}
				f.runTool("sync", f.directory)
				f.importObject("doc", "object")
				if origin == "delete, with a copy in place" {
					f.copyInPlace("doc")
				}
				require.NoError(t, variant.consumeFile(reader))
				f.waitForTree(expected)
			})
		}
	}
}
