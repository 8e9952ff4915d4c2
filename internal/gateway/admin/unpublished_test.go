package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusNamesWritesThatAreUnpublishedForAMinute(t *testing.T) {
	var report Status
	report.addUnpublishedFiles(make([]UnpublishedFile, maxUnpublishedFileCount))
	report.addUnpublishedFiles([]UnpublishedFile{{"recent", "nfs-a", 59}, {"claims/old", "nfs-b", 60}})
	report.addAdvice(nil)
	require.Len(t, report.UnpublishedFiles, maxUnpublishedFileCount)
	require.Len(t, report.Actions, 1)
	require.Regexp(t, `"claims/old" .* 60 s.* nfs-b `, report.Actions[0])
}
