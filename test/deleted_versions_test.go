package test

import (
	"os"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

func (f *fixture) deleteVersionPermanently(key, versionID string) {
	f.t.Helper()
	_, err := f.bucket.SDK.DeleteObject(f.t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey(key), VersionId: &versionID})
	require.NoError(f.t, err)
}

func TestWrittenBytesSurviveTheDeletionOfTheirBase(t *testing.T) {
	f := useSharedCluster(t)
	base := f.putObject("doc", "0123456789")
	f.runTool("sync", f.directory) // A read would leave the bytes of the base in a gateway's cache.

	file := f.hosts[0].openFile("doc", os.O_WRONLY) // An open for reading too would bring the bytes of the base.
	require.NoError(t, file.WriteRange(2, []byte("new")))
	f.putObject("doc", "replacement")
	f.deleteVersionPermanently("doc", base)
	require.NoError(t, file.Close())

	f.waitForTree(tree{"doc": "replacement", "doc.conflict": "\x00\x00new"})
	conflicts := f.runTool("conflicts", "list", f.directory)
	require.Contains(t, conflicts, "deleted-base")
	f.runTool("conflicts", "resolve", gjson.Get(conflicts, "@dig:path|0").String(), "--keep", "current")
	f.waitForTree(tree{"doc": "replacement"})
}

func TestWrittenBytesSurviveTheDeletionOfTheirBaseWithReadWriteHandle(t *testing.T) {
	f := useSharedCluster(t)
	base := f.putObject("doc", "0123456789")
	f.waitForTree(tree{"doc": "0123456789"})
	file := f.hosts[0].openFile("doc", os.O_RDWR)
	require.NoError(t, file.WriteRange(2, []byte("new")))
	f.putObject("doc", "replacement")
	f.deleteVersionPermanently("doc", base)
	require.NoError(t, file.Close())

	// The copy is whole if the bytes of the base are available until its export.
	f.waitForOutput(f.hosts[0], "ls | wc -l", "2")
	f.runTool("sync", f.directory)
	content := f.hosts[0].runScript("cat doc.conflict*")
	require.Contains(t, []string{"01new56789", "\x00\x00new"}, content)
	f.waitForTree(tree{"doc": "replacement", "doc.conflict": content})
}

func TestWrittenBytesSurviveTheDeletionOfTheirBaseAfterRename(t *testing.T) {
	f := useSharedCluster(t)
	base := f.putObject("doc", "0123456789")
	f.waitForTree(tree{"doc": "0123456789"})
	release := f.holdExports("moved")
	f.hosts[0].runScript("mv doc moved")
	f.waitForHeldRequests(true)
	require.NoError(t, f.hosts[0].startWrite("moved", os.O_WRONLY, "new").Close())
	f.deleteVersionPermanently("doc", base)
	release()

	f.waitForTree(tree{"moved.conflict": "new"})
	require.Contains(t, f.runTool("conflicts", "list", f.directory), "deleted-base")
}
