package bucket_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/version"
	"duplexfs.dev/duplexfs/internal/testing/buckettest"
)

func TestProbeCoversEarlierRecordsAndOutlivesARestoredBackup(t *testing.T) {
	const probeKey = bucket.ReservedPrefix + "version-probe"
	version.MarkFinalized()
	client := buckettest.Open(t)
	putObject(t, client, bucket.ReservedPrefix+"permissions/record", "")
	require.NoError(t, client.ProbeEarlierRecords(t.Context()))
	probe, err := client.Head(t.Context(), probeKey, "")
	require.NoError(t, err)

	putObject(t, client, probeKey, "")
	require.NoError(t, client.CheckVersionIDs(t.Context()))
	require.NoError(t, client.RemoveReservedVersion(t.Context(), probeKey, probe.Version))
	require.ErrorContains(t, client.CheckVersionIDs(t.Context()), "a copy with other version ids")
}
