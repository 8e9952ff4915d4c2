package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaseDurationIsBounded(t *testing.T) {
	require.ErrorContains(t, (&Config{LeaseDuration: time.Second}).validate(), "below the minimum")
	require.ErrorContains(t, (&Config{LeaseDuration: 2_000_000 * time.Hour}).validate(), "above the maximum")
}
