package recovery_test

import (
	"encoding/json"
	"slices"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/recovery"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

// runRecovery requires duplexfs recover to end, with exit status 1 if and only if its report names more than conflict
// copies.
func runRecovery(f *admintest.Fixture, arguments ...string) (report recovery.Report) {
	f.T.Helper()
	output, err := f.RunCommand(append([]string{"recover", "--json"}, arguments...)...)
	require.NoError(f.T, json.Unmarshal([]byte(output), &report), err)
	isIncomplete := slices.ContainsFunc(report.Exceptions, func(save recovery.RecoveredSave) bool {
		return save != recovery.RecoveredSave{Key: save.Key, ConflictKey: save.ConflictKey}
	}) || len(report.UndeletedKeys)+len(report.DoubtfulChanges)+len(report.DoubtfulClusterChanges) > 0
	if isIncomplete && !report.IsDryRun {
		require.ErrorContains(f.T, err, "exit status 1", output)
		require.ErrorContains(f.T, err, recovery.ErrIncomplete.Error())
	} else {
		require.NoError(f.T, err, output)
	}
	return report
}
