package formats

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

const linkArchive = "testdata/cases/v2-hard-link.tar.gz"

var writesLinkArchive = flag.Bool("write-hard-link", false,
	"write "+linkArchive+"; DUPLEXFS_TEST_BINARY must be a build of cluster version 2")

// writeLinkArchive leaves two links whose extents refer to a noncurrent version of their former first name.
func writeLinkArchive(t *testing.T) {
	c := devclustertest.Start(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	directory := c.Hosts[0].MountPath
	first, temporary := filepath.Join(directory, "first"), filepath.Join(directory, "temporary")
	require.NoError(t, os.WriteFile(first, largeContent, 0o644))
	for _, name := range []string{"second", "third"} {
		require.NoError(t, os.Link(first, filepath.Join(directory, name)))
		runCommand(t, c.Config.Binary, "sync", "/", "--cluster", c.InfoPath())
	}
	require.NoError(t, os.WriteFile(temporary, smallContent, 0o644))
	require.NoError(t, os.Rename(temporary, first))
	runCommand(t, c.Config.Binary, "drain", "--cluster", c.InfoPath())
	waitForCheckpoint(t, c.Gateways[0], time.Now())
	require.NoError(t, c.Stop())
	runCommand(t, "tar", "-czf", linkArchive, "--numeric-owner", "-C", c.Config.Directory, "data")
}

func TestHardLinkOfVersion2OutlastsTheVersionsOfItsFormerName(t *testing.T) {
	t.Parallel()
	if *writesLinkArchive {
		writeLinkArchive(t)
		return
	}
	config := devcluster.Config{Directory: t.TempDir(), Gateways: 1, Stores: 1}
	c := openArchive(t, linkArchive, config)
	bucket := s3client.New(&c.Info, "")
	versions, err := bucket.ListVersions(t.Context())
	require.NoError(t, err)
	require.Greater(t, len(versions["first"]), 1)
	for _, expired := range versions["first"][:len(versions["first"])-1] {
		_, err := bucket.SDK.DeleteObject(t.Context(), &s3.DeleteObjectInput{
			Bucket: bucket.Bucket, Key: new("first"), VersionId: &expired.ID,
		})
		require.NoError(t, err)
	}
	host, err := c.AddHost(t.Context())
	require.NoError(t, err)
	for _, name := range []string{"second", "third"} {
		content, err := os.ReadFile(filepath.Join(host.MountPath, name))
		require.NoError(t, err)
		require.True(t, bytes.Equal(largeContent, content), "%s has other content", name)
	}
}
