package fuseserver

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/client/remote"
)

// An unknown outcome fails the locked handles of the caller, and an error without a code counts as one.
func TestRefusalsAreNotUnknownOutcomes(t *testing.T) {
	for _, err := range []error{errOutdatedEntry, errNeedsOtherNode, errAccessDenied, errNotOwner} {
		assert.False(t, remote.IsOutcomeUnknown(err), "%v", err)
	}
	assert.True(t, remote.IsOutcomeUnknown(os.ErrDeadlineExceeded))

	paths, err := filepath.Glob("*.go")
	require.NoError(t, err)
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		hasUncodedError := !strings.HasSuffix(path, "_test.go") && strings.Contains(string(source), "errors.New(")
		assert.False(t, hasUncodedError, "%s calls errors.New, expected status.Errorf", path)
	}
}
