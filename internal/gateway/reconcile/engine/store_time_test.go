package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoreTimeIsConvertedToTheGatewaysClock(t *testing.T) {
	writeTime := time.Unix(1000, 0)
	for _, skew := range []time.Duration{-20 * time.Second, -5 * time.Second, 0, 5 * time.Second} {
		for _, estimateError := range []time.Duration{0, time.Second / 2, time.Second} {
			earliness := writeTime.Add(skew).Sub(convertStoreTime(writeTime, skew+estimateError))
			require.True(t, earliness >= 0 && earliness <= time.Second, "skew %v: early by %v", skew, earliness)
		}
	}
}
