package permissions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

func TestPermissionRecordOutlivesAMirrorThatDeletesIt(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	overwritePrivateFile(f, "overwritten")
	waitForPermissionRecords(f, 1)
	client := s3client.New(&f.Cluster.Info, permissionRecordPrefix)
	versionsByName, err := client.ListVersions(t.Context())
	require.NoError(t, err)
	require.Len(t, versionsByName, 1)
	for name := range versionsByName {
		_, err := client.DeleteObject(t.Context(), name)
		require.NoError(t, err)
	}
	waitForPermissionRecords(f, 1)
	restored, err := client.ListVersions(t.Context())
	require.NoError(t, err)
	require.Equal(t, versionsByName, restored)
}
