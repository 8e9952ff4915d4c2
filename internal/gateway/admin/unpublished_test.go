package admin

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusNamesWritesThatAreUnpublishedForAMinute(t *testing.T) {
	var report Status
	newFiles := make([]UnpublishedFile, maxUnpublishedFileCount)
	for index := range newFiles {
		newFiles[index].Path = strconv.Itoa(index)
	}
	oldFiles := []UnpublishedFile{{"recent", "nfs-a", 59}, {"claims/old", "nfs-b", 60}}
	report.UnpublishedFiles = selectOldestFiles(newFiles, oldFiles, oldFiles)
	report.addAdvice(nil)
	require.Len(t, report.UnpublishedFiles, maxUnpublishedFileCount)
	require.Len(t, report.Actions, 1)
	require.Regexp(t, `"claims/old" .* 60 s.* nfs-b `, report.Actions[0])
}
