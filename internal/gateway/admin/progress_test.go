package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheSideThatIsBehindMakesProgress(t *testing.T) {
	exporting := PathStatus{State: StateExporting, Inode: 1, Change: 2, FileVersion: "v1", BucketVersion: "v1"}
	importing := PathStatus{State: StateImporting, Inode: 1, FileVersion: "v1", BucketVersion: "v2"}
	for name, testCase := range map[string]struct {
		earlier  PathStatus
		change   func(*PathStatus)
		expected bool
	}{
		"further save":     {exporting, func(p *PathStatus) { p.Change, p.Size = 3, 10 }, false},
		"replaced file":    {exporting, func(p *PathStatus) { p.Inode, p.FileVersion = 2, "" }, false},
		"export":           {exporting, func(p *PathStatus) { p.Change, p.BucketVersion = 3, "v2" }, true},
		"further PUT":      {importing, func(p *PathStatus) { p.BucketVersion = "v3" }, false},
		"import":           {importing, func(p *PathStatus) { p.FileVersion, p.BucketVersion = "v2", "v3" }, true},
		"removal of a key": {importing, func(p *PathStatus) { p.State = StateAbsent }, true},
	} {
		later := testCase.earlier
		testCase.change(&later)
		require.Equal(t, testCase.expected, later.hasAdvancedFrom(testCase.earlier), name)
	}
}
