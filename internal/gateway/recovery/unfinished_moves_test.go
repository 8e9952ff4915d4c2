package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
)

func TestReportNamesTheTopmostDirectoriesOfUnfinishedMoves(t *testing.T) {
	plan := &exportPlan{tree: directoryTree{
		1: {prefix: "finished/"}, 2: {prefix: "walking/", isMovePending: true}, 3: {prefix: "walking/unstarted/"},
		4: {prefix: "finished/unstarted/"}, 5: {prefix: "walking-2/"},
	}}
	plan.reportUnfinishedMoves([]model.InodeID{4, 3})
	var keys []string
	for _, save := range plan.report.Exceptions {
		keys = append(keys, save.Key)
	}
	require.Equal(t, []string{"finished/unstarted/", "walking/"}, keys)
	require.ErrorIs(t, plan.report.checkCompleteness(), ErrIncomplete)
}
