package admin_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

func TestListOfAFileHasItsConflictCopies(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	path := "claims/" + strings.Repeat("long", 58) + ".pdf"
	conflict := f.CreateConflict(path)
	f.CreateConflict("claims/other.pdf")
	for _, script := range []string{"true", `rm "$1"`} {
		f.RunScript(0, script, path)
		listed := admintest.GetReport[[]admin.Conflict](f, "conflicts", "list", path, "--retained-limit", "0")
		require.Equal(t, []admin.Conflict{conflict}, listed)
	}
	f.RequireCommandError("is not a conflict copy", "conflicts", "resolve", "claims/other.pdf", "--keep", "current")
}
