package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/bench"
)

func TestLostEventLogHasOnlyKeysWithDroppedEvents(t *testing.T) {
	info := startSeededCluster(t)
	objects, err := bench.OpenObjects(t.Context(), info)
	require.NoError(t, err)
	defer objects.Close()
	_, err = objects.PutObject(t.Context(), "a/delivered", nil)
	require.NoError(t, err)
	require.NoError(t, info.StoreAdmin().SetFaults(t.Context(), control.Faults{Feed: control.FeedFaults{LossRate: 1}}))
	_, err = objects.PutObject(t.Context(), "b/c/\"lost\"", nil)
	require.NoError(t, err)

	keys, err := info.LostEventLog.ReadKeys()
	require.NoError(t, err)
	for key, expected := range map[string]bool{
		"b/c/\"lost\"": true, "b/c/": true, "b/": false, "a/delivered": false, "a/": false,
	} {
		require.Equal(t, expected, keys[key], key)
	}
}
