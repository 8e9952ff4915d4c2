package namespace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetentionTotalsCountEachDay(t *testing.T) {
	const day = int64(24 * time.Hour)
	var totals RetentionTotals
	totals.addCopy(10*day, 1)
	totals.addCopy(11*day, 2)
	totals.addCopy(11*day-1, 4)
	require.Equal(t, RetentionTotals{RetentionAmount{3, 7}, RetentionAmount{2, 6}, RetentionAmount{1, 1}, 11}, totals)
	totals.AdvanceTo(13 * day)
	require.Equal(t, RetentionTotals{Total: RetentionAmount{3, 7}, Day: 13}, totals)
}
