package test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRenameAndUnlinkAfterACopyInPlaceKeepOnlyAnUnreadPut(t *testing.T) {
	for name, variant := range map[string]struct {
		changeFile func(*fixture)
		expected   tree
	}{
		"no change": {func(*fixture) {}, tree{}},
		"put":       {func(f *fixture) { f.importObject("job", "object") }, tree{"done.conflict": "object"}},
		"replacement by a rename": {func(f *fixture) {
			f.hosts[1].runScript("printf file > new; mv new job")
			f.waitForTree(tree{"job": "file"})
		}, tree{}},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			reader := f.startProcess(0)
			f.importObject("job", "base")
			reader.requireContent("job", "base")
			variant.changeFile(f)
			f.copyInPlace("job")
			require.NoError(t, errors.Join(reader.Rename("job", "done"), reader.Unlink("done")))
			f.waitForTree(variant.expected)
		})
	}
}
