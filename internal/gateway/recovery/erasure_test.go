package recovery_test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

// The last step of the erasure in docs/recovery.md depends on this.
func TestSurvivorThatHasCaughtUpExportsNoErasedDocument(t *testing.T) {
	f := admintest.StartFixture(t, threeGateways)
	f.RunScript(0, "mkdir claims")
	f.RequireCommand("sync", "/")
	f.DenyExports("claims/")
	f.RunScript(0, "echo secret >claims/doc")
	f.RequireCommand("node", "wait")
	f.Gateways[0].Kill()
	f.SetStoreFaults(control.Faults{})
	f.RequireCommand("sync", "/")
	f.RunScript(0, "rm claims/doc")
	f.RequireCommand("sync", "/")
	listVersions := func() []bucket.Version {
		page, err := f.Bucket.ListVersions(t.Context(), bucket.VersionsRequest{Prefix: "claims/doc"})
		require.NoError(t, err)
		return page.Versions
	}
	require.NotEmpty(t, listVersions())
	for _, version := range listVersions() {
		_, err := s3client.New(&f.Info, "").SDK.DeleteObject(t.Context(),
			&s3.DeleteObjectInput{Bucket: &f.Info.Bucket, Key: &version.Key, VersionId: new(string(version.Version))})
		require.NoError(t, err)
	}
	require.NoError(t, f.Gateways[0].Restart(t.Context()))
	loseMajority(f)
	runRecovery(f, "--lost", "2,3")
	require.Empty(t, listVersions())
}
