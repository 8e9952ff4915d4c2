package namespace_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"duplexfs.dev/duplexfs/internal/api/model"
)

func TestGuardsOfAStatDescribeEveryLaterSave(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		writer, location := newSimulation(t).addHost("writer"), locate(root, "file")
		writer.createFile(location, "base")
		base, lockFile := writer.openFile(location).Snapshot.Stat.Revision, model.InodeID(1)
		lockFiles := rapid.SliceOfDistinct(rapid.SampledFrom([]model.InodeID{1, 2, 3}), rapid.ID)
		hasOnlyGuardedEdits, hasUnguardedRewrite := true, false
		for range 6 {
			request := writer.newSave(writer.openFile(location), 0, "edit")
			request.IsRewrite, request.GuardFiles = rapid.Bool().Draw(t, "isRewrite"), lockFiles.Draw(t, "lockFiles")
			stat := writer.saveFile(request).Snapshot.Stat
			isGuarded := slices.Contains(request.GuardFiles, lockFile)
			hasOnlyGuardedEdits = hasOnlyGuardedEdits && isGuarded && !request.IsRewrite
			hasUnguardedRewrite = hasUnguardedRewrite || request.IsRewrite && !isGuarded
			require.Equal(t, hasOnlyGuardedEdits, stat.HasOnlyGuardedEditsAfter(base, lockFile))
			require.Equal(t, hasUnguardedRewrite, stat.HasUnguardedRewriteAfter(base, lockFile))
			if rapid.Bool().Draw(t, "reopens") {
				base, hasOnlyGuardedEdits, hasUnguardedRewrite = stat.Revision, true, false
			}
		}
	})
}
