package stores

import (
	"os"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// importProtectedObject writes key with a KMS key, a tag and user metadata.
func importProtectedObject(f *e2e.Fixture, key string) {
	f.T.Helper()
	_, err := f.Bucket.SDK.PutObject(f.T.Context(), &s3.PutObjectInput{
		Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey(key), Body: strings.NewReader("diagnosis"),
		Tagging:              aws.String("hold=legal"),
		ServerSideEncryption: types.ServerSideEncryptionAwsKms, SSEKMSKeyId: aws.String("medical-key"),
		Metadata: map[string]string{"claim": "42"},
	})
	require.NoError(f.T, err)
	f.RunTool("sync", f.Directory)
}

func requireProtection(f *e2e.Fixture, key string) {
	f.T.Helper()
	head := f.HeadObject(key)
	require.Equal(f.T, "medical-key", aws.ToString(head.SSEKMSKeyId))
	require.Equal(f.T, "42", head.Metadata["claim"])
	tagging, err := f.Bucket.SDK.GetObjectTagging(f.T.Context(), &s3.GetObjectTaggingInput{
		Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey(key),
	})
	require.NoError(f.T, err)
	require.Len(f.T, tagging.TagSet, 1)
}

// The export delay outlasts each script.
func TestChangesThatShareAnExportKeepTheKMSKeyAndTags(t *testing.T) {
	f := e2e.StartMinimalCluster(t, "--export-delay=20s")
	for directory, script := range map[string]string{
		"edit-first":   "sed -i s/diagnosis/edited/ draft; mv draft final",
		"rename-first": "mv draft final; sed -i s/diagnosis/edited/ final",
		"link":         "rm final; ln draft final; rm draft; sed -i s/diagnosis/edited/ final",
	} {
		f.ImportObject(directory+"/final", "previous")
		importProtectedObject(f, directory+"/draft")
		f.Hosts[0].RunScript("cd " + directory + "; " + script)
		f.RunTool("sync", f.Directory)
		f.WaitForObject(directory+"/final", "edited")
		requireProtection(f, directory+"/final")
	}
}

func TestConflictCopyKeepsTheKMSKeyAndTags(t *testing.T) {
	f := e2e.StartMinimalCluster(t, "--export-delay=20s")
	rewriteDuring := func(interfere func(path string)) func(path string) {
		return func(path string) {
			file := f.Hosts[0].StartWrite(path, os.O_WRONLY|os.O_TRUNC, "edited")
			interfere(path)
			f.RunTool("sync", f.Directory)
			require.NoError(t, file.Close())
		}
	}
	for directory, loseRace := range map[string]func(path string){
		"put-during-save":    rewriteDuring(func(path string) { f.PutObject(path, "plain") }),
		"delete-during-save": rewriteDuring(func(path string) { f.DeleteObject(path) }),
		"put-before-rename": func(path string) {
			f.Hosts[0].MustWriteFile(path+".tmp", "edited")
			f.ImportObject(path, "plain")
			require.NoError(t, f.Hosts[0].Rename(path+".tmp", path))
		},
		"put-after-rename": func(path string) {
			f.Hosts[0].RunScript("sed -i s/diagnosis/edited/ " + path)
			f.PutObject(path, "plain")
		},
	} {
		require.NoError(t, f.Hosts[0].Mkdir(directory))
		importProtectedObject(f, directory+"/doc")
		loseRace(directory + "/doc")
		f.RunTool("sync", f.Directory)
		key := f.Hosts[0].RunScript("ls " + directory + "/doc.conflict-*")
		f.WaitForObject(key, "edited")
		if directory == "put-before-rename" { // A temporary file has no base.
			require.Equal(t, "medical-key", aws.ToString(f.HeadObject(key).SSEKMSKeyId))
		} else {
			requireProtection(f, key)
		}
	}
}

func TestConflictCopyTakesOnlyTheKMSKeyOfTheWinner(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ImportObject("doc", "same size")
	file := f.Hosts[0].StartWrite("doc", os.O_WRONLY|os.O_TRUNC, "edited")
	importProtectedObject(f, "doc")
	require.NoError(t, file.Close())
	f.RunTool("sync", f.Directory)
	head := f.HeadObject(f.Hosts[0].RunScript("ls doc.conflict-*"))
	require.Equal(t, "medical-key", aws.ToString(head.SSEKMSKeyId))
	require.NotContains(t, head.Metadata, "claim")
	require.Zero(t, aws.ToInt32(head.TagCount))
}

func TestConflictCopyTakesTheNewestKMSKey(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	_, err := f.Bucket.SDK.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey("doc"), Body: strings.NewReader("draft"),
		ServerSideEncryption: types.ServerSideEncryptionAwsKms, SSEKMSKeyId: aws.String("general-key"),
	})
	require.NoError(t, err)
	f.RunTool("sync", f.Directory)
	f.Hosts[0].MustWriteFile("doc.tmp", "edited")
	importProtectedObject(f, "doc")
	require.NoError(t, f.Hosts[0].Rename("doc.tmp", "doc"))
	f.RunTool("sync", f.Directory)
	require.Equal(t, "medical-key", aws.ToString(f.HeadObject(f.Hosts[0].RunScript("ls doc.conflict-*")).SSEKMSKeyId))
}

func TestConflictCopyOfSaveThatLosesToSavesKeepsTheTags(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	for path, test := range map[string]struct {
		base      string
		saveCount int
	}{"five-saves": {"exported", 5}, "empty-base": {"", 1}} {
		importProtectedObject(f, path)
		f.Hosts[0].MustWriteFile(path, test.base)
		f.RunTool("sync", f.Directory)
		file := f.Hosts[0].StartWrite(path, os.O_WRONLY|os.O_TRUNC, "edited")
		for index := range test.saveCount {
			f.Hosts[1].MustWriteFile(path, "second host"+strings.Repeat("!", index))
			f.RunTool("sync", f.Directory)
		}
		require.NoError(t, file.Close())
		f.RunTool("sync", f.Directory)
		requireProtection(f, f.Hosts[0].RunScript("ls "+path+".conflict-*"))
	}
}

func TestConflictCopyIgnoresPutWithTheSizeOfItsBase(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	for _, path := range []string{"imported-deleted", "imported-replaced", "exported-deleted", "exported-replaced"} {
		importProtectedObject(f, path)
		if strings.HasPrefix(path, "exported") {
			f.Hosts[0].MustWriteFile(path, "DIAGNOSIS")
			f.RunTool("sync", f.Directory)
		}
		file := f.Hosts[0].StartWrite(path, os.O_WRONLY|os.O_TRUNC, "edited")
		f.PutObject(path, "same size")
		if strings.HasSuffix(path, "deleted") {
			f.DeleteObject(path)
		} else {
			f.PutObject(path, "second PUT")
		}
		f.RunTool("sync", f.Directory)
		require.NoError(t, file.Close())
		f.RunTool("sync", f.Directory)
		requireProtection(f, f.Hosts[0].RunScript("grep -lx edited "+path+".conflict-*"))
	}
}

// The export delay outlasts the interval between the save and the removal.
func TestConflictCopyOfAnUnexportedBaseKeepsTheTags(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 2, GatewayArgs: append([]string{"--export-delay=20s"}, e2e.LongLease...),
	})
	for path, script := range map[string]string{
		"unlinked": "rm unlinked", "replaced": "echo second > draft; mv draft replaced",
	} {
		importProtectedObject(f, path)
		f.Hosts[0].MustWriteFile(path, "intermediate save")
		file := f.Hosts[0].StartWrite(path, os.O_WRONLY|os.O_TRUNC, "edited")
		f.Hosts[1].RunScript(script)
		f.RunTool("sync", f.Directory)
		require.NoError(t, file.Close())
		f.RunTool("sync", f.Directory)
		requireProtection(f, f.Hosts[0].RunScript("ls "+path+".conflict-*"))
	}
}

// Every version has the size of the base, and an export follows each PUT.
func TestConflictCopyFindsItsExportedBaseBelowPutsAndSaves(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 2, GatewayArgs: append([]string{"--export-delay=20s"}, e2e.LongLease...),
	})
	importProtectedObject(f, "doc")
	f.Hosts[0].MustWriteFile("doc", "save")
	file := f.Hosts[0].StartWrite("doc", os.O_WRONLY|os.O_TRUNC, "edited")
	f.RunTool("sync", f.Directory)
	for range 2 {
		f.PutObject("doc", "PUT!")
		f.RunTool("sync", f.Directory)
		f.Hosts[1].MustWriteFile("doc", "next")
		f.RunTool("sync", f.Directory)
	}
	f.DeleteObject("doc")
	f.RunTool("sync", f.Directory)
	require.NoError(t, file.Close())
	f.RunTool("sync", f.Directory)
	requireProtection(f, f.Hosts[0].RunScript("grep -lx edited doc.conflict-*"))
}

func TestTemporaryFileThatLosesItsRenameKeepsTheTags(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	importProtectedObject(f, "doc")
	f.Hosts[0].MustWriteFile("doc.tmp", "edited")
	f.ImportObject("doc", "plain")
	require.NoError(t, f.Hosts[0].Rename("doc.tmp", "doc"))
	f.WaitForTree(e2e.Tree{"doc": "plain", "doc.conflict": "edited"})
	requireProtection(f, f.Hosts[0].RunScript("ls doc.conflict-*"))
}

func TestTemporaryFileThatLosesToTwoPutsTakesTheTagsOfNeither(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ImportObject("doc", "base")
	f.Hosts[0].MustWriteFile("doc.tmp", "edited")
	importProtectedObject(f, "doc")
	f.ImportObject("doc", "plain")
	require.NoError(t, f.Hosts[0].Rename("doc.tmp", "doc"))
	f.WaitForTree(e2e.Tree{"doc": "plain", "doc.conflict": "edited"})
	require.Zero(t, aws.ToInt32(f.HeadObject(f.Hosts[0].RunScript("ls doc.conflict-*")).TagCount))
}
