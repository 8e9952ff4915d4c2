package sqlitedriver

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/verify/database"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

func TestDecodeListsRowsAndDetectsMixedRevisions(t *testing.T) {
	path := filepath.Join(t.TempDir(), "test"+database.Extension)
	connection, err := database.Open(path)
	require.NoError(t, err)
	defer connection.Close()
	var revisions [][]byte
	for id := payload.WriteID(1); id <= 3; id++ {
		previous, err := connection.InsertRow(id)
		require.NoError(t, err)
		require.Equal(t, id-1, previous)
		revision, err := os.ReadFile(path)
		require.NoError(t, err)
		revisions = append(revisions, revision)
	}
	content := database.Decode(path, revisions[2])
	require.Equal(t, []payload.WriteID{1, 2, 3}, content.Writes)
	require.Empty(t, content.Defect)

	const indexPageOffset = 2 * 4096
	require.NotEmpty(t,
		database.Decode(path, slices.Concat(revisions[2][:indexPageOffset], revisions[1][indexPageOffset:])).Defect)
}
