package test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStaleReaderThatUnlinksFileKeepsThePut(t *testing.T) {
	for name, variant := range map[string]struct {
		removeFile func(*fixture, *process) error
		expected   tree
	}{
		"unlink": {func(_ *fixture, reader *process) error { return reader.Unlink("doc") }, tree{"doc.conflict": "object"}},
		"rename first": {func(_ *fixture, reader *process) error {
			return errors.Join(reader.Rename("doc", "old"), reader.Unlink("old"))
		}, tree{"old.conflict": "object"}},
		"create again": {func(_ *fixture, reader *process) error {
			return errors.Join(reader.Unlink("doc"), reader.WriteFile("doc", []byte("new")))
		}, tree{"doc": "new", "doc.conflict": "object"}},
		"second read": {func(_ *fixture, reader *process) error {
			reader.requireContent("doc", "object")
			return reader.Unlink("doc")
		}, tree{}},
		"later save": {func(f *fixture, reader *process) error {
			f.hosts[1].writeFile("doc", "saved")
			return reader.Unlink("doc")
		}, tree{}},
		"new file": {func(f *fixture, reader *process) error {
			f.hosts[1].runScript("rm doc; echo new > doc")
			return reader.Unlink("doc")
		}, tree{}},
		"copy of a later file": {func(f *fixture, reader *process) error {
			f.hosts[1].runScript("rm doc; printf new > doc")
			f.waitForObject("doc", "new")
			f.copyInPlace("doc")
			return reader.Unlink("doc")
		}, tree{}},
		"append": {func(f *fixture, reader *process) error {
			f.hosts[1].runScript("echo line >> doc")
			return reader.Unlink("doc")
		}, tree{"doc.conflict": "object"}},
		"copy of an append": {func(f *fixture, reader *process) error {
			appendAndCopyInPlace(f, "objectline")
			return reader.Unlink("doc")
		}, tree{"doc.conflict": "objectline"}},
		"copies of two appends": {func(f *fixture, reader *process) error {
			appendAndCopyInPlace(f, "objectline")
			appendAndCopyInPlace(f, "objectlineline")
			return reader.Unlink("doc")
		}, tree{"doc.conflict": "objectlineline"}},
		"copy of an append after a second read": {func(f *fixture, reader *process) error {
			reader.requireContent("doc", "object")
			appendAndCopyInPlace(f, "objectline")
			return reader.Unlink("doc")
		}, tree{}},
		"copy of a later save": {func(f *fixture, reader *process) error {
			f.hosts[1].writeFile("doc", "saved")
			appendAndCopyInPlace(f, "savedline")
			return reader.Unlink("doc")
		}, tree{}},
		"edit": {func(f *fixture, reader *process) error {
			return errors.Join(f.hosts[1].startWrite("doc", os.O_WRONLY, "O").Close(), reader.Unlink("doc"))
		}, tree{"doc.conflict": "object"}},
		"copy of an edit": {func(f *fixture, reader *process) error {
			err := f.hosts[1].startWrite("doc", os.O_WRONLY, "O").Close()
			appendAndCopyInPlace(f, "Objectline")
			return errors.Join(err, reader.Unlink("doc"))
		}, tree{"doc.conflict": "Objectline"}},
		"edit of all bytes": {func(f *fixture, reader *process) error {
			return errors.Join(f.hosts[1].startWrite("doc", os.O_WRONLY, "OBJECT").Close(), reader.Unlink("doc"))
		}, tree{}},
		"own edit after a second read": {func(_ *fixture, reader *process) error {
			reader.requireContent("doc", "object")
			return errors.Join(reader.startWrite("doc", os.O_WRONLY, "O").Close(), reader.Unlink("doc"))
		}, tree{}},
		"own edit": {func(_ *fixture, reader *process) error {
			return errors.Join(reader.startWrite("doc", os.O_WRONLY, "O").Close(), reader.Unlink("doc"))
		}, tree{"doc.conflict": "object"}},
		"another process": {func(f *fixture, _ *process) error { return f.hosts[0].Unlink("doc") }, tree{}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			reader := f.startProcess(0)
			f.importObject("doc", "base")
			reader.requireContent("doc", "base")
			f.importObject("doc", "object")
			require.NoError(t, variant.removeFile(f, reader))
			f.waitForTree(variant.expected)
		})
	}
}

func TestUnlinkAfterACopyInPlaceLeavesNoCopy(t *testing.T) {
	f := useSharedCluster(t)
	reader := f.startProcess(0)
	f.importObject("doc", "base")
	reader.requireContent("doc", "base")
	f.copyInPlace("doc")
	require.NoError(t, reader.Unlink("doc"))
	f.waitForTree(tree{})
}

func appendAndCopyInPlace(f *fixture, expectedContent string) {
	f.hosts[1].runScript("printf line >> doc")
	f.waitForObject("doc", expectedContent)
	f.copyInPlace("doc")
}
