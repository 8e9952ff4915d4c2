package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachIntakeFileIsClaimedOnce(t *testing.T) {
	config := IntakeConfig{PutRate: 100, Duration: 2 * time.Second, ListInterval: 10 * time.Millisecond, GeneratorCount: 1}
	report, err := RunIntake(t.Context(), startCluster(t), config)
	require.NoError(t, err)
	require.NoError(t, report.Err())
	require.Equal(t, 200, report.Files)
}

// The directory is large enough for its copies to be shared with the gateway that is killed.
func TestLargeFlatRenameSurvivesLossOfGateway(t *testing.T) {
	report, err := RunRename(t.Context(), startCluster(t), RenameConfig{
		FileCount: 12_000, IsFlat: true, WriteRate: 30, KillGateway: true, RenameAgain: true,
	})
	require.NoError(t, err)
	require.Positive(t, report.CheckedWrites)
}
