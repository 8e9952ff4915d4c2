package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

func TestSelectKinds(t *testing.T) {
	selectNames := func(patterns ...string) (names []string) {
		kinds, err := SelectKinds(patterns)
		require.NoError(t, err)
		for _, kind := range kinds {
			names = append(names, kind.Name)
		}
		return names
	}
	require.Empty(t, selectNames("none"))
	require.Subset(t, selectNames("*"), []string{history.BucketOutage, history.LocklessPause})
	require.NotContains(t, selectNames("*"), "gateway-destroy")
	require.Equal(t, []string{"store-kill", "host-kill", "gateway-destroy"}, selectNames("*-kill", "gateway-destroy"))
	_, err := SelectKinds([]string{"gateway-kil"})
	require.ErrorContains(t, err, `"gateway-kil"`)
}
