package contract

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestRenameAndUnlinkAfterACopyInPlaceKeepOnlyAnUnreadPut(t *testing.T) {
	for name, variant := range map[string]struct {
		changeFile func(*e2e.Fixture)
		expected   e2e.Tree
	}{
		"no change": {func(*e2e.Fixture) {}, e2e.Tree{}},
		"put":       {func(f *e2e.Fixture) { f.ImportObject("job", "object") }, e2e.Tree{"done.conflict": "object"}},
		"replacement by a rename": {func(f *e2e.Fixture) {
			f.Hosts[1].RunScript("printf file > new; mv new job")
			f.WaitForTree(e2e.Tree{"job": "file"})
		}, e2e.Tree{}},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			reader := f.StartProcess(0)
			f.ImportObject("job", "base")
			reader.RequireContent("job", "base")
			variant.changeFile(f)
			f.CopyInPlace("job")
			require.NoError(t, errors.Join(reader.Rename("job", "done"), reader.Unlink("done")))
			f.WaitForTree(variant.expected)
		})
	}
}
