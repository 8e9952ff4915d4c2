package e2e

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func (f *Fixture) PutObjectWithUserMetadata(key, body string, metadata map[string]string) {
	f.T.Helper()
	_, err := f.Bucket.SDK.PutObject(f.T.Context(), &s3.PutObjectInput{
		Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey(key), Body: strings.NewReader(body), Metadata: metadata,
	})
	require.NoError(f.T, err)
}

func (f *Fixture) DeleteVersionPermanently(key, versionID string) {
	f.T.Helper()
	_, err := f.Bucket.SDK.DeleteObject(f.T.Context(), &s3.DeleteObjectInput{
		Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey(key), VersionId: &versionID,
	})
	require.NoError(f.T, err)
}

func SaveLargeFile(writer *Process, path string) error {
	file, err := writer.Open(path, os.O_CREATE|os.O_WRONLY)
	if err != nil {
		return err
	}
	return errors.Join(file.WriteRange(20<<20, []byte("end")), file.Close())
}

// FillLargeFileBacklog returns a cluster whose first host waits for room in the export backlog.
func FillLargeFileBacklog(t *testing.T, hostCount int) *Fixture {
	const fileCount = 600
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait) // the end of the cluster fails the save that waits
	f := StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: hostCount, GatewayArgs: LongLease})
	f.ApplyToGateways(control.Rule{Action: control.Hold, Operations: []string{"UploadPart"}})
	process, results := f.StartProcess(0), make(chan error, fileCount)
	t.Cleanup(f.Cluster.Hosts[0].Kill)
	writer.Go(func() {
		defer close(results)
		for index := range fileCount {
			results <- SaveLargeFile(process, fmt.Sprint("large-", index))
		}
	})
	f.WaitForHeldRequests(true)
	for isWaiting := false; !isWaiting; {
		select {
		case err, isOpen := <-results:
			require.NoError(t, err)
			require.True(t, isOpen, "%d files of 20 MiB were saved although none was exported", fileCount)
		case <-time.After(3 * time.Second):
			isWaiting = true
		}
	}
	return f
}

var PrivateFileMetadata = map[string]string{"file-owner": "1001", "file-group": "1001", "file-permissions": "0100600"}

func (f *Fixture) DeleteNoncurrentVersions() {
	versions, err := f.Bucket.SDK.ListObjectVersions(f.T.Context(), &s3.ListObjectVersionsInput{
		Bucket: f.Bucket.Bucket, Prefix: &f.Bucket.Prefix,
	})
	require.NoError(f.T, err)
	for _, version := range versions.Versions {
		if !*version.IsLatest {
			_, err := f.Bucket.SDK.DeleteObject(f.T.Context(), &s3.DeleteObjectInput{
				Bucket: f.Bucket.Bucket, Key: version.Key, VersionId: version.VersionId,
			})
			require.NoError(f.T, err)
		}
	}
}

func (f *Fixture) HeadObject(key string) *s3.HeadObjectOutput {
	head, err := f.Bucket.SDK.HeadObject(f.T.Context(), &s3.HeadObjectInput{
		Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey(key),
	})
	require.NoError(f.T, err)
	return head
}

// AppendToObject is the read-modify-write of a service that keeps the user metadata that it read.
func (f *Fixture) AppendToObject(key, suffix string) {
	f.T.Helper()
	body, err := f.Bucket.GetObject(f.T.Context(), key, "")
	require.NoError(f.T, err)
	f.PutObjectWithUserMetadata(key, string(body)+suffix, f.HeadObject(key).Metadata)
}

// PruneDirectory deletes the only key below directory, and waits until that is gone from the first host.
func (f *Fixture) PruneDirectory(directory, key string) {
	f.T.Helper()
	f.DeleteObject(directory + "/" + key)
	f.WaitForOutput(f.Hosts[0], "[ ! -e "+directory+" ]", "")
}

// CopyInPlace is SendCopyInPlace, and waits for the import.
func (f *Fixture) CopyInPlace(key string) {
	f.T.Helper()
	f.SendCopyInPlace(key)
	f.RunTool("sync", f.Directory+"/"+key)
}

// SendCopyInPlace replaces the user metadata of key, as a scanner does.
func (f *Fixture) SendCopyInPlace(key string) {
	f.T.Helper()
	require.NoError(f.T, f.Bucket.CopyInPlace(f.T.Context(), key))
}

// WaitForWriteAge waits until the gateways have the current version of key, and it is at least age old.
func (f *Fixture) WaitForWriteAge(key string, age time.Duration) {
	f.T.Helper()
	const timeResolution = time.Second
	f.RunTool("sync", f.Directory+"/"+key)
	time.Sleep(time.Until(f.HeadObject(key).LastModified.Add(age + timeResolution)))
}

func BuildClaimTree(directory string, fileCount int) Tree {
	files := Tree{}
	for index := range fileCount {
		files[fmt.Sprintf("%s/claim-%d/document-%d", directory, index/10, index)] = fmt.Sprint("body ", index)
	}
	return files
}

// SyncAndCompare compares both sides with expected once no import or export is pending.
func (f *Fixture) SyncAndCompare(expected Tree) error {
	f.T.Helper()
	f.RunTool("sync", f.Directory)
	return f.CompareBothSides(expected)
}

// SaveVersion puts content as a version of path with the attributes of a file.
func (f *Fixture) SaveVersion(path, content string, uid int, mode string) {
	f.T.Helper()
	metadata := map[string]string{
		"file-owner": strconv.Itoa(uid), "file-group": "2000", "file-permissions": "0100" + mode,
	}
	f.PutObjectWithUserMetadata(path, content, metadata)
}
