package test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// syncAndCompare compares both sides with expected once no import or export is pending.
func (f *fixture) syncAndCompare(expected tree) error {
	f.t.Helper()
	f.runTool("sync", f.directory)
	return f.compareBothSides(expected)
}

// With SSE-KMS, the ETag does not show whether a version of the same size is a copy.
func TestTemporaryFileThatWasEncryptedInPlaceLosesToPut(t *testing.T) {
	f := startMinimalCluster(t)
	f.hosts[0].writeFile("doc.tmp", "file")
	f.waitForWriteAge("doc.tmp", 0)
	f.importObject("doc", "object")
	exportedETag, key := f.headObject("doc.tmp").ETag, f.bucket.GetFullKey("doc.tmp")
	_, err := f.bucket.SDK.CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket: f.bucket.Bucket, Key: key, CopySource: new(*f.bucket.Bucket + "/" + *key), ServerSideEncryption: types.ServerSideEncryptionAwsKms,
		MetadataDirective: types.MetadataDirectiveReplace,
	})
	require.NoError(t, err)
	require.NotEqual(t, exportedETag, f.headObject("doc.tmp").ETag)
	f.runTool("sync", f.directory)
	require.NoError(t, f.hosts[0].Rename("doc.tmp", "doc"))
	require.NoError(t, f.syncAndCompare(tree{"doc": "object", "doc.conflict": "file"}))
}

func TestRenameOfUploadWithUnchangedSizeTakesTheName(t *testing.T) {
	f := useSharedCluster(t)
	padding := generateContent(1, 100<<10)
	f.hosts[0].writeFile("incoming", padding+"template"+padding)
	f.waitForWriteAge("incoming", 0)
	f.importObject("doc", "old scan")
	_, err := f.bucket.PutMultipart(t.Context(), "incoming", []byte(padding+"new scan"+padding), func() {})
	require.NoError(t, err)
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("mv incoming doc")
	require.NoError(t, f.syncAndCompare(tree{"doc": padding + "new scan" + padding}))
}

func TestObjectThatIsMovedAwayAndBackKeepsPutToItsFormerName(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ beforePut, afterPut, expected string }{
		"edited":        {"mv doc work", "printf +edit >> work; mv work doc", "first+edit"},
		"unchanged":     {"mv doc work", "stat doc; sleep 1.5; mv work doc", "first"},
		"linked":        {"ln doc work", "printf +edit >> work; mv work doc", "first+edit"},
		"another shard": {"mkdir sub; mv doc sub/work", "printf +edit >> sub/work; mv sub/work doc; rmdir sub", "first+edit"},
		"vacated":       {"mv doc work", "printf +edit >> work; rm doc; mv work doc", "first+edit"},
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.importObject("doc", "first")
			f.hosts[0].runScript(test.beforePut)
			f.putObject("doc", "second")
			f.runTool("sync", f.directory)
			f.hosts[0].runScript(test.afterPut)
			f.waitForTree(tree{"doc": test.expected, retainedPrefix + "doc": "second"})
		})
	}
}

func TestObjectThatMovesWithItsDirectoryKeepsPutToItsFormerName(t *testing.T) {
	t.Parallel()
	for name, moveBack := range map[string]string{
		"file returns":         "mv work/sub/doc case/sub/doc; rm -r work",
		"subdirectory returns": "rm -r case/sub; mv work/sub case/sub; rmdir work",
		"directory returns":    "rm -r case; mv work case",
		"second rename":        "mv work other; rm -r case; mv other case",
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.importObject("case/sub/doc", "first")
			require.NoError(t, f.hosts[0].Rename("case", "work"))
			f.runTool("sync", f.directory)
			f.importObject("case/sub/doc", "second")
			f.runTool("sync", f.directory)
			f.hosts[0].runScript("printf +edit >> work/sub/doc; " + moveBack)
			f.waitForTree(tree{"case/sub/doc": "first+edit", retainedPrefix + "case/sub/doc": "second"})
		})
	}
}

func TestSwapOfImportedDirectoriesLeavesNoConflictCopy(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("staging/doc", "first")
	f.importObject("live/doc", "second")
	f.runTool("sync", f.directory)
	for range 3 {
		f.hosts[0].runScript("mv live old; mv staging live; mv old staging")
		f.runTool("sync", f.directory)
	}
	f.waitForTree(tree{"live/doc": "first", "staging/doc": "second"})
}

func TestSwapBelowARenamedDirectoryLeavesNoConflictCopy(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("draft/next/doc", "next")
	require.NoError(t, f.hosts[0].Rename("draft", "site"))
	f.runTool("sync", f.directory)
	f.importObject("site/current/doc", "current")
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("cd site; mv current previous; mv next current")
	f.runTool("sync", f.directory)
	f.waitForTree(tree{"site/current/doc": "next", "site/previous/doc": "current"})
}

func TestSwapOfObjectsLeavesNoConflictCopy(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("left", "first")
	f.importObject("right", "second")
	for range 3 {
		f.hosts[0].runScript("mv left work; mv right left; printf + >> work; mv work right")
		f.runTool("sync", f.directory)
	}
	f.waitForTree(tree{"left": "second+", "right": "first++"})
}

func TestRollbackOfADirectoryAddsNoNameToIt(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("current/doc", "first")
	require.NoError(t, f.hosts[0].Rename("current", "previous"))
	f.runTool("sync", f.directory)
	f.importObject("current/doc", "second")
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("mv current rejected; mv previous current")
	require.NoError(t, f.syncAndCompare(tree{"current/doc": "first", "rejected/doc": "second"}))
	f.requireRetainedCopies(retainedCopies{"current/doc": {"second"}})
}
