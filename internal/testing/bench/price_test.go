package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRequestsArePricedByClass(t *testing.T) {
	counts := map[string]int64{
		"HeadObject": 30_000, "CopyObject": 100, "DeleteObjects": 999, "ListObjectVersions": 200, "DeleteMessageBatch": 5000,
	}
	expected := map[string]float64{"head": 518.4, "write": 21.6, "list": 43.2, "queue": 86.4, "total": 669.6}
	require.InDeltaMapValues(t, expected, PriceRequests(counts, 2*time.Second, Day), 0.01)
}
