package contract

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// With SSE-KMS, the ETag does not show whether a version of the same size is a copy.
func TestTemporaryFileThatWasEncryptedInPlaceLosesToPut(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.Hosts[0].MustWriteFile("doc.tmp", "file")
	f.WaitForWriteAge("doc.tmp", 0)
	f.ImportObject("doc", "object")
	exportedETag, key := f.HeadObject("doc.tmp").ETag, f.Bucket.GetFullKey("doc.tmp")
	_, err := f.Bucket.SDK.CopyObject(t.Context(), &s3.CopyObjectInput{
		Bucket: f.Bucket.Bucket, Key: key, CopySource: new(*f.Bucket.Bucket + "/" + *key),
		ServerSideEncryption: types.ServerSideEncryptionAwsKms,
		MetadataDirective:    types.MetadataDirectiveReplace,
	})
	require.NoError(t, err)
	require.NotEqual(t, exportedETag, f.HeadObject("doc.tmp").ETag)
	f.RunTool("sync", f.Directory)
	require.NoError(t, f.Hosts[0].Rename("doc.tmp", "doc"))
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"doc": "object", "doc.conflict": "file"}))
}

func TestRenameOfUploadWithUnchangedSizeTakesTheName(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	padding := e2e.GenerateContent(1, 100<<10)
	f.Hosts[0].MustWriteFile("incoming", padding+"template"+padding)
	f.WaitForWriteAge("incoming", 0)
	f.ImportObject("doc", "old scan")
	_, err := f.Bucket.PutMultipart(t.Context(), "incoming", []byte(padding+"new scan"+padding), func() {})
	require.NoError(t, err)
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("mv incoming doc")
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"doc": padding + "new scan" + padding}))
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
			f := e2e.UseSharedCluster(t)
			f.ImportObject("doc", "first")
			f.Hosts[0].RunScript(test.beforePut)
			f.PutObject("doc", "second")
			f.RunTool("sync", f.Directory)
			f.Hosts[0].RunScript(test.afterPut)
			f.WaitForTree(e2e.Tree{"doc": test.expected, e2e.RetainedPrefix + "doc": "second"})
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
			f := e2e.UseSharedCluster(t)
			f.ImportObject("case/sub/doc", "first")
			require.NoError(t, f.Hosts[0].Rename("case", "work"))
			f.RunTool("sync", f.Directory)
			f.ImportObject("case/sub/doc", "second")
			f.RunTool("sync", f.Directory)
			f.Hosts[0].RunScript("printf +edit >> work/sub/doc; " + moveBack)
			f.WaitForTree(e2e.Tree{"case/sub/doc": "first+edit", e2e.RetainedPrefix + "case/sub/doc": "second"})
		})
	}
}

func TestSwapOfImportedDirectoriesLeavesNoConflictCopy(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("staging/doc", "first")
	f.ImportObject("live/doc", "second")
	f.RunTool("sync", f.Directory)
	for range 3 {
		f.Hosts[0].RunScript("mv live old; mv staging live; mv old staging")
		f.RunTool("sync", f.Directory)
	}
	f.WaitForTree(e2e.Tree{"live/doc": "first", "staging/doc": "second"})
}

func TestSwapBelowARenamedDirectoryLeavesNoConflictCopy(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("draft/next/doc", "next")
	require.NoError(t, f.Hosts[0].Rename("draft", "site"))
	f.RunTool("sync", f.Directory)
	f.ImportObject("site/current/doc", "current")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("cd site; mv current previous; mv next current")
	f.RunTool("sync", f.Directory)
	f.WaitForTree(e2e.Tree{"site/current/doc": "next", "site/previous/doc": "current"})
}

func TestSwapOfObjectsLeavesNoConflictCopy(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("left", "first")
	f.ImportObject("right", "second")
	for range 3 {
		f.Hosts[0].RunScript("mv left work; mv right left; printf + >> work; mv work right")
		f.RunTool("sync", f.Directory)
	}
	f.WaitForTree(e2e.Tree{"left": "second+", "right": "first++"})
}

func TestRollbackOfADirectoryAddsNoNameToIt(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("current/doc", "first")
	require.NoError(t, f.Hosts[0].Rename("current", "previous"))
	f.RunTool("sync", f.Directory)
	f.ImportObject("current/doc", "second")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RunScript("mv current rejected; mv previous current")
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"current/doc": "first", "rejected/doc": "second"}))
	f.RequireRetainedCopies(e2e.RetainedCopies{"current/doc": {"second"}})
}
