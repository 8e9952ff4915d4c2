package governor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorCountFollowsDemandAndSettles(t *testing.T) {
	count := 1
	for _, step := range []struct {
		demandedCores float64
		expected      int
	}{{0.05, 1}, {0.65, 1}, {3.1, 11}, {1.1, 4}, {0.65, 4}, {0, 1}} {
		for range 5 {
			count = chooseProcessorCount(count, min(step.demandedCores, float64(count)))
		}
		require.Equal(t, step.expected, count)
		require.Equal(t, count, chooseProcessorCount(count, step.demandedCores))
	}
}

func TestNodeProcessorCountGrowsFromSaturation(t *testing.T) {
	const demandedCores = 12
	count := GatewayPolicy.minProcessorCount
	for range 5 {
		count = GatewayPolicy.chooseProcessorCount(count, min(demandedCores, float64(count)))
	}
	require.Equal(t, 20, count)
	require.Equal(t, GatewayPolicy.minProcessorCount, GatewayPolicy.chooseProcessorCount(count, 0))
}
