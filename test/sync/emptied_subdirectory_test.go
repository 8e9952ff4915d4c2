package sync

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRenameDoesNotKeepAnEmptiedSubdirectory(t *testing.T) {
	f, expected := importTreeWithoutFeed(t, 20, 1)
	f.DeleteObject("old/5/0")
	delete(expected, "new/5/0")
	require.NoError(t, f.Hosts[0].Rename("old", "new"))
	f.WaitForTree(expected)
}
