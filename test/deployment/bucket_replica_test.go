package deployment

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

// replicator copies versions and delete markers to another store, late and in the order of each key. Unlike Amazon S3,
// it keeps neither their ids nor their times.
type replicator struct {
	source, target *s3client.Client
	copiedIDs      map[string]bool
}

func (r *replicator) copyNewVersions(ctx context.Context) error {
	versionsByKey, err := r.source.ListVersions(ctx)
	for key, versions := range versionsByKey {
		for _, version := range versions {
			if err == nil && !r.copiedIDs[version.ID] {
				r.copiedIDs[version.ID], err = true, r.copyVersion(ctx, key, version)
			}
		}
	}
	return err
}

func (r *replicator) copyVersion(ctx context.Context, key string, version s3client.Version) error {
	if version.IsDeleteMarker {
		_, err := r.target.DeleteObject(ctx, key)
		return err
	}
	object, err := r.source.SDK.GetObject(ctx, &s3.GetObjectInput{
		Bucket: r.source.Bucket, Key: &key, VersionId: &version.ID,
	})
	var response interface{ HTTPStatusCode() int }
	if errors.As(err, &response) && response.HTTPStatusCode() == 404 { // A gateway has removed its probe.
		return nil
	}
	if err != nil {
		return err
	}
	defer object.Body.Close()
	body, err := io.ReadAll(object.Body)
	if err == nil {
		_, err = r.target.SDK.PutObject(ctx, &s3.PutObjectInput{
			Bucket: r.target.Bucket, Key: &key, Body: bytes.NewReader(body), Metadata: object.Metadata,
			ContentType: object.ContentType, StorageClass: types.StorageClassStandard,
		})
	}
	return err
}

func TestSecondSiteContinuesOnAReplicaAfterTheFirstIsLostUnderLoad(t *testing.T) {
	s, firstGateway := newSite(t)
	first, host, revoked := s.operator, s.addHost("host"), s.addHost("revoked")
	authority := filepath.Join(t.TempDir(), "ca")
	first.mustRun("", "certificate", "export-ca", authority)
	first.mustRun("", "certificate", "revoke", "revoked")
	oldMount := host.startMount("--timeout", "10s")
	require.NoError(t, os.Mkdir(filepath.Join(oldMount, "draft"), 0o750))
	require.NoError(t, os.WriteFile(filepath.Join(oldMount, "draft/doc"), []byte("private"), 0o640))
	first.mustRun("", "sync", "/")
	require.NoError(t, os.Rename(filepath.Join(oldMount, "draft"), filepath.Join(oldMount, "final")))
	first.mustRun("", "sync", "/")

	replicaSite := startStore(t)
	bucket, replica := s3client.New(&s.store.Info, ""), s3client.New(&replicaSite.store.Info, "")
	replication := &replicator{bucket, replica, map[string]bool{}}
	var isFirstSiteLost atomic.Bool
	var load errgroup.Group
	load.Go(func() (err error) {
		for err == nil && !isFirstSiteLost.Load() {
			err = replication.copyNewVersions(t.Context())
		}
		return err
	})
	putCount := 0
	load.Go(func() (err error) {
		for ; err == nil && !isFirstSiteLost.Load(); putCount++ {
			_, err = bucket.PutObject(t.Context(), fmt.Sprint("intake/", putCount), getContent(putCount))
		}
		return err
	})
	savedCount, failed := startWriter(t, oldMount)
	s.waitUntil(func() bool { return savedCount.Load() > 20 })
	syncedCount := int(savedCount.Load())
	first.mustRun("", "sync", fmt.Sprint("file-", syncedCount-1))
	firstGateway.terminate(syscall.SIGKILL)
	isFirstSiteLost.Store(true)
	require.NoError(t, load.Wait())
	require.NoError(t, replication.copyNewVersions(t.Context()))

	replicaSite.startFirstGateway("--authority", authority, "--site", "2")
	second := replicaSite.operator
	_, err := replica.PutObject(t.Context(), fmt.Sprint("intake/", putCount), getContent(putCount))
	require.NoError(t, err)
	second.mustRun("", "ownership", "transfer")
	replicaSite.waitUntilHealthy()
	<-failed
	_, err = revoked.runCommand("", "mount", revoked.createMountPoint(), "--gateways", second.address)
	require.ErrorContains(t, err, "is revoked")

	mount := host.startMount("--gateways", second.address)
	requireContent := func(path string, expected []byte) {
		content, err := os.ReadFile(filepath.Join(mount, path))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, content), "%s has other content", path)
	}
	for index := range putCount + 1 {
		requireContent(fmt.Sprint("intake/", index), getContent(index))
	}
	// Only a save that the first site had not exported may be lost, and then as a whole.
	exported, err := bucket.ListVersions(t.Context())
	require.NoError(t, err)
	require.NotEmpty(t, exported[fmt.Sprint("file-", syncedCount-1)])
	for index := range int(savedCount.Load()) {
		if name := fmt.Sprint("file-", index); exported[name] != nil {
			requireContent(name, getContent(index))
		} else {
			require.NoFileExists(t, filepath.Join(mount, name))
		}
	}
	requireContent("final/doc", []byte("private"))
	require.NoDirExists(t, filepath.Join(mount, "draft"))
	for path, expectedMode := range map[string]os.FileMode{"final": 0o750, "final/doc": 0o640} {
		info, err := os.Stat(filepath.Join(mount, path))
		require.NoError(t, err)
		require.Equal(t, expectedMode, info.Mode().Perm(), path)
	}
	startLoad(t, mount)(mount)
	second.mustRun("", "sync", "/")
	second.mustRun("", "fsck")
}

func TestTransferRefusesACopyWithOtherVersionIDsThanItsPermissionRecords(t *testing.T) {
	s, firstGateway := newSite(t)
	bucket, path := s3client.New(&s.store.Info, ""), filepath.Join(s.addHost("host").startMount(), "doc")
	require.NoError(t, os.WriteFile(path, []byte("private"), 0o600))
	s.operator.mustRun("", "sync", "/")
	_, err := bucket.PutObject(t.Context(), "doc", []byte("upload"))
	require.NoError(t, err)
	s.operator.mustRun("", "sync", "/")
	firstGateway.terminate(syscall.SIGKILL)

	replicaSite := startStore(t)
	replication := &replicator{bucket, s3client.New(&replicaSite.store.Info, ""), map[string]bool{}}
	require.NoError(t, replication.copyNewVersions(t.Context()))
	// The simulated store's version ids are deterministic, so two stores can give the probe the same one.
	const probeKey = ".duplexfs/version-probe"
	versionsByKey, err := bucket.ListVersions(t.Context())
	require.NoError(t, err)
	require.Len(t, versionsByKey[probeKey], 1)
	sourceID := versionsByKey[probeKey][0].ID
	for copiedID := sourceID; copiedID == sourceID; {
		copiedID, err = replication.target.PutObject(t.Context(), probeKey, nil)
		require.NoError(t, err)
	}
	_, _ = replication.target.SDK.DeleteObject(t.Context(), &s3.DeleteObjectInput{ // It is usually absent.
		Bucket: replication.target.Bucket, Key: replication.target.GetFullKey(probeKey), VersionId: &sourceID,
	})
	replicaSite.startFirstGateway()
	_, err = replicaSite.operator.runCommand("", "ownership", "transfer")
	require.ErrorContains(t, err, "is a copy with other version ids")
}
