package test

import (
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// syncAndCompare compares both sides with expected once no import or export is pending.
func (f *fixture) syncAndCompare(expected tree) error {
	f.t.Helper()
	f.runTool("sync", f.directory)
	return f.compareBothSides(expected)
}

func TestKnownBugEditOfMovedObjectKeepsPutToItsFormerName(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("doc", "first")
	require.NoError(t, f.hosts[0].Rename("doc", "doc.work"))
	f.putObject("doc", "second")
	f.runTool("sync", f.directory)
	f.hosts[0].writeFile("doc.work", "first, edited")
	require.NoError(t, f.hosts[0].Rename("doc.work", "doc"))
	devclustertest.ExpectViolation(t, "record/05", f.syncAndCompare(tree{"doc": "first, edited", "doc.conflict": "second"}))
}

// With SSE-KMS, the ETag does not show whether a version of the same size is a copy.
func TestKnownBugTemporaryFileThatWasEncryptedInPlaceKeepsPut(t *testing.T) {
	f := startMinimalCluster(t)
	f.hosts[0].writeFile("doc.tmp", "file")
	f.waitForConfirmedAge("doc.tmp", 2100*time.Millisecond)
	f.importObject("doc", "object")
	_, err := f.bucket.SDK.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey("doc.tmp"), Body: strings.NewReader("FILE"), ServerSideEncryption: types.ServerSideEncryptionAwsKms,
	})
	require.NoError(t, err)
	f.runTool("sync", f.directory)
	require.NoError(t, f.hosts[0].Rename("doc.tmp", "doc"))
	devclustertest.ExpectViolation(t, "record/15", f.syncAndCompare(tree{"doc": "FILE", "doc.conflict": "object"}))
}

func TestKnownBugRenameOfUploadWithUnchangedSizeTakesTheName(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("incoming", "template")
	f.waitForConfirmedAge("incoming", 2100*time.Millisecond)
	f.importObject("doc", "old scan")
	_, err := f.bucket.PutMultipart(t.Context(), "incoming", []byte("new scan"), func() {})
	require.NoError(t, err)
	f.runTool("sync", f.directory)
	devclustertest.ExpectViolation(t, "record/03", compareContent("new scan", []byte(f.hosts[0].runScript("mv incoming doc; cat doc"))))
}

func TestKnownBugRotationReplacesLogThatWasCopiedInPlace(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].runScript("printf Monday > log; mv log log.1; printf Tuesday > log")
	f.runTool("sync", f.directory)
	f.copyInPlace("log.1")
	f.copyInPlace("log")
	require.NoError(t, f.hosts[0].Rename("log", "log.1"))
	devclustertest.ExpectViolation(t, "record/14", f.syncAndCompare(tree{"log.1": "Tuesday"}))
}
