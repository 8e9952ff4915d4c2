package test

import (
	"os"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// importProtectedObject writes key with a KMS key, a tag and user metadata.
func (f *fixture) importProtectedObject(key string) {
	f.t.Helper()
	_, err := f.bucket.SDK.PutObject(f.t.Context(), &s3.PutObjectInput{
		Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey(key), Body: strings.NewReader("diagnosis"), Tagging: aws.String("hold=legal"),
		ServerSideEncryption: types.ServerSideEncryptionAwsKms, SSEKMSKeyId: aws.String("medical-key"), Metadata: map[string]string{"claim": "42"},
	})
	require.NoError(f.t, err)
	f.runTool("sync", f.directory)
}

func (f *fixture) requireProtection(key string) {
	f.t.Helper()
	head := f.headObject(key)
	require.Equal(f.t, "medical-key", aws.ToString(head.SSEKMSKeyId))
	require.Equal(f.t, "42", head.Metadata["claim"])
	tagging, err := f.bucket.SDK.GetObjectTagging(f.t.Context(), &s3.GetObjectTaggingInput{Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey(key)})
	require.NoError(f.t, err)
	require.Len(f.t, tagging.TagSet, 1)
}

// The export delay outlasts each script.
func TestChangesThatShareAnExportKeepTheKMSKeyAndTags(t *testing.T) {
	f := startMinimalCluster(t, "--export-delay=20s")
	for directory, script := range map[string]string{
		"edit-first":   "sed -i s/diagnosis/edited/ draft; mv draft final",
		"rename-first": "mv draft final; sed -i s/diagnosis/edited/ final",
		"link":         "rm final; ln draft final; rm draft; sed -i s/diagnosis/edited/ final",
	} {
		f.importObject(directory+"/final", "previous")
		f.importProtectedObject(directory + "/draft")
		f.hosts[0].runScript("cd " + directory + "; " + script)
		f.runTool("sync", f.directory)
		f.waitForObject(directory+"/final", "edited")
		f.requireProtection(directory + "/final")
	}
}

func TestConflictCopyKeepsTheKMSKeyAndTags(t *testing.T) {
	f := startMinimalCluster(t, "--export-delay=20s")
	rewriteDuring := func(interfere func(path string)) func(path string) {
		return func(path string) {
			file := f.hosts[0].startWrite(path, os.O_WRONLY|os.O_TRUNC, "edited")
			interfere(path)
			f.runTool("sync", f.directory)
			require.NoError(t, file.Close())
		}
	}
	for directory, loseRace := range map[string]func(path string){
		"put-during-save":    rewriteDuring(func(path string) { f.putObject(path, "plain") }),
		"delete-during-save": rewriteDuring(func(path string) { f.deleteObject(path) }),
		"put-before-rename": func(path string) {
			f.hosts[0].writeFile(path+".tmp", "edited")
			f.importObject(path, "plain")
			require.NoError(t, f.hosts[0].Rename(path+".tmp", path))
		},
		"put-after-rename": func(path string) {
			f.hosts[0].runScript("sed -i s/diagnosis/edited/ " + path)
			f.putObject(path, "plain")
		},
	} {
		require.NoError(t, f.hosts[0].Mkdir(directory))
		f.importProtectedObject(directory + "/doc")
		loseRace(directory + "/doc")
		f.runTool("sync", f.directory)
		key := f.hosts[0].runScript("ls " + directory + "/doc.conflict-*")
		f.waitForObject(key, "edited")
		if directory == "put-before-rename" { // A temporary file has no base.
			require.Equal(t, "medical-key", aws.ToString(f.headObject(key).SSEKMSKeyId))
		} else {
			f.requireProtection(key)
		}
	}
}

func TestConflictCopyTakesOnlyTheKMSKeyOfTheWinner(t *testing.T) {
	f := startMinimalCluster(t)
	f.importObject("doc", "same size")
	file := f.hosts[0].startWrite("doc", os.O_WRONLY|os.O_TRUNC, "edited")
	f.importProtectedObject("doc")
	require.NoError(t, file.Close())
	f.runTool("sync", f.directory)
	head := f.headObject(f.hosts[0].runScript("ls doc.conflict-*"))
	require.Equal(t, "medical-key", aws.ToString(head.SSEKMSKeyId))
	require.NotContains(t, head.Metadata, "claim")
	require.Zero(t, aws.ToInt32(head.TagCount))
}

func TestConflictCopyTakesTheNewestKMSKey(t *testing.T) {
	f := startMinimalCluster(t)
	_, err := f.bucket.SDK.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey("doc"), Body: strings.NewReader("draft"),
		ServerSideEncryption: types.ServerSideEncryptionAwsKms, SSEKMSKeyId: aws.String("general-key"),
	})
	require.NoError(t, err)
	f.runTool("sync", f.directory)
	f.hosts[0].writeFile("doc.tmp", "edited")
	f.importProtectedObject("doc")
	require.NoError(t, f.hosts[0].Rename("doc.tmp", "doc"))
	f.runTool("sync", f.directory)
	require.Equal(t, "medical-key", aws.ToString(f.headObject(f.hosts[0].runScript("ls doc.conflict-*")).SSEKMSKeyId))
}

func TestConflictCopyOfSaveThatLosesToSavesKeepsTheTags(t *testing.T) {
	f := useSharedCluster(t)
	for path, test := range map[string]struct {
		base      string
		saveCount int
	}{"five-saves": {"exported", 5}, "empty-base": {"", 1}} {
		f.importProtectedObject(path)
		f.hosts[0].writeFile(path, test.base)
		f.runTool("sync", f.directory)
		file := f.hosts[0].startWrite(path, os.O_WRONLY|os.O_TRUNC, "edited")
		for index := range test.saveCount {
			f.hosts[1].writeFile(path, "second host"+strings.Repeat("!", index))
			f.runTool("sync", f.directory)
		}
		require.NoError(t, file.Close())
		f.runTool("sync", f.directory)
		f.requireProtection(f.hosts[0].runScript("ls " + path + ".conflict-*"))
	}
}

func TestConflictCopyIgnoresPutWithTheSizeOfItsBase(t *testing.T) {
	f := startMinimalCluster(t)
	for _, path := range []string{"imported-deleted", "imported-replaced", "exported-deleted", "exported-replaced"} {
		f.importProtectedObject(path)
		if strings.HasPrefix(path, "exported") {
			f.hosts[0].writeFile(path, "DIAGNOSIS")
			f.runTool("sync", f.directory)
		}
		file := f.hosts[0].startWrite(path, os.O_WRONLY|os.O_TRUNC, "edited")
		f.putObject(path, "same size")
		if strings.HasSuffix(path, "deleted") {
			f.deleteObject(path)
		} else {
			f.putObject(path, "second PUT")
		}
		f.runTool("sync", f.directory)
		require.NoError(t, file.Close())
		f.runTool("sync", f.directory)
		f.requireProtection(f.hosts[0].runScript("grep -lx edited " + path + ".conflict-*"))
	}
}

// The export delay outlasts the interval between the save and the removal.
func TestConflictCopyOfAnUnexportedBaseKeepsTheTags(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 2, GatewayArgs: append([]string{"--export-delay=20s"}, longLease...)})
	for path, script := range map[string]string{"unlinked": "rm unlinked", "replaced": "echo second > draft; mv draft replaced"} {
		f.importProtectedObject(path)
		f.hosts[0].writeFile(path, "intermediate save")
		file := f.hosts[0].startWrite(path, os.O_WRONLY|os.O_TRUNC, "edited")
		f.hosts[1].runScript(script)
		f.runTool("sync", f.directory)
		require.NoError(t, file.Close())
		f.runTool("sync", f.directory)
		f.requireProtection(f.hosts[0].runScript("ls " + path + ".conflict-*"))
	}
}

// Every version has the size of the base, and an export follows each PUT.
func TestConflictCopyFindsItsExportedBaseBelowPutsAndSaves(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 2, GatewayArgs: append([]string{"--export-delay=20s"}, longLease...)})
	f.importProtectedObject("doc")
	f.hosts[0].writeFile("doc", "save")
	file := f.hosts[0].startWrite("doc", os.O_WRONLY|os.O_TRUNC, "edited")
	f.runTool("sync", f.directory)
	for range 2 {
		f.putObject("doc", "PUT!")
		f.runTool("sync", f.directory)
		f.hosts[1].writeFile("doc", "next")
		f.runTool("sync", f.directory)
	}
	f.deleteObject("doc")
	f.runTool("sync", f.directory)
	require.NoError(t, file.Close())
	f.runTool("sync", f.directory)
	f.requireProtection(f.hosts[0].runScript("grep -lx edited doc.conflict-*"))
}

func TestTemporaryFileThatLosesItsRenameKeepsTheTags(t *testing.T) {
	f := startMinimalCluster(t)
	f.importProtectedObject("doc")
	f.hosts[0].writeFile("doc.tmp", "edited")
	f.importObject("doc", "plain")
	require.NoError(t, f.hosts[0].Rename("doc.tmp", "doc"))
	f.waitForTree(tree{"doc": "plain", "doc.conflict": "edited"})
	f.requireProtection(f.hosts[0].runScript("ls doc.conflict-*"))
}

func TestTemporaryFileThatLosesToTwoPutsTakesTheTagsOfNeither(t *testing.T) {
	f := startMinimalCluster(t)
	f.importObject("doc", "base")
	f.hosts[0].writeFile("doc.tmp", "edited")
	f.importProtectedObject("doc")
	f.importObject("doc", "plain")
	require.NoError(t, f.hosts[0].Rename("doc.tmp", "doc"))
	f.waitForTree(tree{"doc": "plain", "doc.conflict": "edited"})
	require.Zero(t, aws.ToInt32(f.headObject(f.hosts[0].runScript("ls doc.conflict-*")).TagCount))
}
