package contract

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestStaleReaderThatUnlinksFileKeepsThePut(t *testing.T) {
	for name, variant := range map[string]struct {
		removeFile func(*e2e.Fixture, *e2e.Process) error
		expected   e2e.Tree
	}{
		"unlink": {func(_ *e2e.Fixture, reader *e2e.Process) error {
			return reader.Unlink("doc")
		}, e2e.Tree{"doc.conflict": "object"}},
		"rename first": {func(_ *e2e.Fixture, reader *e2e.Process) error {
			return errors.Join(reader.Rename("doc", "old"), reader.Unlink("old"))
		}, e2e.Tree{"old.conflict": "object"}},
		"create again": {func(_ *e2e.Fixture, reader *e2e.Process) error {
			return errors.Join(reader.Unlink("doc"), reader.WriteFile("doc", []byte("new")))
		}, e2e.Tree{"doc": "new", "doc.conflict": "object"}},
		"second read": {func(_ *e2e.Fixture, reader *e2e.Process) error {
			reader.RequireContent("doc", "object")
			return reader.Unlink("doc")
		}, e2e.Tree{}},
		"later save": {func(f *e2e.Fixture, reader *e2e.Process) error {
			f.Hosts[1].MustWriteFile("doc", "saved")
			return reader.Unlink("doc")
		}, e2e.Tree{}},
		"new file": {func(f *e2e.Fixture, reader *e2e.Process) error {
			f.Hosts[1].RunScript("rm doc; echo new > doc")
			return reader.Unlink("doc")
		}, e2e.Tree{}},
		"copy of a later file": {func(f *e2e.Fixture, reader *e2e.Process) error {
			f.Hosts[1].RunScript("rm doc; printf new > doc")
			f.WaitForObject("doc", "new")
			f.CopyInPlace("doc")
			return reader.Unlink("doc")
		}, e2e.Tree{}},
		"append": {func(f *e2e.Fixture, reader *e2e.Process) error {
			f.Hosts[1].RunScript("echo line >> doc")
			return reader.Unlink("doc")
		}, e2e.Tree{"doc.conflict": "object"}},
		"copy of an append": {func(f *e2e.Fixture, reader *e2e.Process) error {
			appendAndCopyInPlace(f, "objectline")
			return reader.Unlink("doc")
		}, e2e.Tree{"doc.conflict": "objectline"}},
		"copies of two appends": {func(f *e2e.Fixture, reader *e2e.Process) error {
			appendAndCopyInPlace(f, "objectline")
			appendAndCopyInPlace(f, "objectlineline")
			return reader.Unlink("doc")
		}, e2e.Tree{"doc.conflict": "objectlineline"}},
		"copy of an append after a second read": {func(f *e2e.Fixture, reader *e2e.Process) error {
			reader.RequireContent("doc", "object")
			appendAndCopyInPlace(f, "objectline")
			return reader.Unlink("doc")
		}, e2e.Tree{}},
		"copy of a later save": {func(f *e2e.Fixture, reader *e2e.Process) error {
			f.Hosts[1].MustWriteFile("doc", "saved")
			appendAndCopyInPlace(f, "savedline")
			return reader.Unlink("doc")
		}, e2e.Tree{}},
		"edit": {func(f *e2e.Fixture, reader *e2e.Process) error {
			return errors.Join(f.Hosts[1].StartWrite("doc", os.O_WRONLY, "O").Close(), reader.Unlink("doc"))
		}, e2e.Tree{"doc.conflict": "object"}},
		"copy of an edit": {func(f *e2e.Fixture, reader *e2e.Process) error {
			err := f.Hosts[1].StartWrite("doc", os.O_WRONLY, "O").Close()
			appendAndCopyInPlace(f, "Objectline")
			return errors.Join(err, reader.Unlink("doc"))
		}, e2e.Tree{"doc.conflict": "Objectline"}},
		"edit of all bytes": {func(f *e2e.Fixture, reader *e2e.Process) error {
			return errors.Join(f.Hosts[1].StartWrite("doc", os.O_WRONLY, "OBJECT").Close(), reader.Unlink("doc"))
		}, e2e.Tree{}},
		"own edit after a second read": {func(_ *e2e.Fixture, reader *e2e.Process) error {
			reader.RequireContent("doc", "object")
			return errors.Join(reader.StartWrite("doc", os.O_WRONLY, "O").Close(), reader.Unlink("doc"))
		}, e2e.Tree{}},
		"own edit": {func(_ *e2e.Fixture, reader *e2e.Process) error {
			return errors.Join(reader.StartWrite("doc", os.O_WRONLY, "O").Close(), reader.Unlink("doc"))
		}, e2e.Tree{"doc.conflict": "object"}},
		"another process": {func(f *e2e.Fixture, _ *e2e.Process) error { return f.Hosts[0].Unlink("doc") }, e2e.Tree{}},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			reader := f.StartProcess(0)
			f.ImportObject("doc", "base")
			reader.RequireContent("doc", "base")
			f.ImportObject("doc", "object")
			require.NoError(t, variant.removeFile(f, reader))
			f.WaitForTree(variant.expected)
		})
	}
}

func TestUnlinkAfterACopyInPlaceLeavesNoCopy(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	reader := f.StartProcess(0)
	f.ImportObject("doc", "base")
	reader.RequireContent("doc", "base")
	f.CopyInPlace("doc")
	require.NoError(t, reader.Unlink("doc"))
	f.WaitForTree(e2e.Tree{})
}

func appendAndCopyInPlace(f *e2e.Fixture, expectedContent string) {
	f.Hosts[1].RunScript("printf line >> doc")
	f.WaitForObject("doc", expectedContent)
	f.CopyInPlace("doc")
}
