package contract

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// longExportDelay keeps each save of a test unexported until the test runs duplexfs sync.
const longExportDelay = "--export-delay=20s"

// headRetainedCopy returns the metadata of the only retained copy of path.
func headRetainedCopy(f *e2e.Fixture, path string) (key *string, object *s3.HeadObjectOutput) {
	f.T.Helper()
	keysByPath, err := f.ListRetainedKeys()
	require.NoError(f.T, err)
	require.Len(f.T, keysByPath[path], 1)
	key = f.OpenRetainedBucket().GetFullKey(keysByPath[path][0])
	object, err = f.Bucket.SDK.HeadObject(f.T.Context(), &s3.HeadObjectInput{Bucket: f.Bucket.Bucket, Key: key})
	require.NoError(f.T, err)
	return key, object
}

// failRetainedWrites makes the store refuse each write of a retained copy, until the next change of its faults.
func failRetainedWrites(f *e2e.Fixture) {
	f.T.Helper()
	prefix := f.OpenRetainedBucket().Prefix
	f.ApplyToGateways(control.Rule{Action: control.Fail, Operations: e2e.WriteOperations, KeyPrefix: prefix})
}

func TestServiceThatProcessesEachNewScanAddsNoNameToTheDirectory(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	expected, scans := e2e.Tree{}, e2e.RetainedCopies{}
	for index := range 10 {
		key := fmt.Sprintf("s%d.tif", index)
		f.Hosts[0].MustWriteFile(key, key)
		f.WaitForObject(key, key)
		require.NoError(t, putIfMatch(f, t.Context(), key, key+" text", f.HeadObject(key).ETag))
		expected[key], scans[key] = key+" text", []string{key}
	}
	require.NoError(t, f.SyncAndCompare(expected))
	f.RequireRetainedCopies(scans)
}

func TestScriptThatOverwritesAnUnreadPutRetainsIt(t *testing.T) {
	for name, script := range map[string]string{
		"rewrite":       `printf "$body edited" > doc`,
		"edit-in-place": `printf "$body edited" 1<> doc`,
		"rename":        `printf "$body edited" > tmp; mv tmp doc`,
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.ImportObject("doc", "base")
			body := f.Hosts[0].RunScript("cat doc")
			f.ImportObject("doc", "update")
			f.Hosts[0].RunScript("body=" + body + "; " + script)
			require.NoError(t, f.SyncAndCompare(e2e.Tree{"doc": "base edited"}))
			f.RequireRetainedCopies(e2e.RetainedCopies{"doc": {"update"}})
		})
	}
}

func TestChangeThatLosesNothingUnseenRetainsNothing(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	for _, key := range []string{"read", "appended", "removed", "moved"} {
		f.ImportObject(key, "object")
	}
	program := f.StartProcess(0)
	program.RequireContent("read", "object")
	program.MustWriteFile("read", "edit")
	f.Hosts[0].RunScript("printf +line >> appended; rm removed; mv moved renamed")
	program.MustWriteFile("own", "scratch")
	require.NoError(t, program.Unlink("own"))
	f.Hosts[1].MustWriteFile("message", "job")
	program.RequireContent("message", "job")
	require.NoError(t, program.Unlink("message"))
	f.Hosts[0].RunScript("printf 1 > state; printf 2 | cat > state; printf 3 | cat > next; mv next state")
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"read": "edit", "appended": "object+line", "renamed": "object",
		"state": "3"}))
	f.RequireRetainedCopies(e2e.RetainedCopies{})
}

func TestWritesAfterTheRaceWindowRetainNothing(t *testing.T) {
	f := e2e.StartMinimalCluster(t, "--race-window=1s")
	f.Hosts[0].MustWriteFile("saved", "file")
	f.ImportObject("imported", "object")
	f.WaitForWriteAge("saved", 4*time.Second) // The gateway allows for the resolution of both timestamps.
	f.PutObject("saved", "object")
	f.Hosts[0].RunScript("printf file > imported")
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"saved": "object", "imported": "file"}))
	f.RequireRetainedCopies(e2e.RetainedCopies{})
}

func TestRenameOfABackupReplacesALaterPut(t *testing.T) {
	f := e2e.StartMinimalCluster(t, "--race-window=0s", "--race-window-per-mib=0s")
	f.Hosts[0].RunScript("mkdir d; printf good | tee doc read far doc.bak read.bak d/far.bak")
	time.Sleep(12 * time.Second) // A file is temporary for 10 s, and the store's clock has a resolution of 1 s.
	for _, key := range []string{"doc", "read", "far"} {
		f.ImportObject(key, "bad")
	}
	program := f.StartProcess(0)
	program.RequireContent("read", "bad")
	require.NoError(t, program.Rename("read.bak", "read"))
	f.Hosts[0].RunScript("mv doc.bak doc; mv d/far.bak far; rmdir d")
	require.NoError(t, f.SyncAndCompare(e2e.Tree{"doc": "good", "read": "good", "far": "good"}))
	f.RequireRetainedCopies(e2e.RetainedCopies{"doc": {"bad"}, "far": {"bad"}})
}

func TestUnexportedSaveThatANonReaderDestroysIsRetained(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 2,
		GatewayArgs: []string{longExportDelay}})
	large := e2e.GenerateContent(1, 9<<20)
	f.Hosts[1].RunScript("printf older > older; mkdir d")
	for _, name := range []string{"unlinked", "emptied", "replaced", "locked", "linked", "d/nested"} {
		f.Hosts[0].MustWriteFile(name, name)
	}
	f.Hosts[0].MustWriteFile("large", large)
	holder := f.Hosts[1].OpenFile("locked", os.O_RDWR)
	require.NoError(t, errors.Join(holder.Lock(e2e.ExclusiveFlock), f.Hosts[1].Unlink("locked"), holder.Close()))
	f.Hosts[1].RunScript("rm unlinked large; : > emptied; mv older replaced; ln linked link; rm linked; rm -r d")
	f.WaitUntil(func() error { return f.SyncAndCompare(e2e.Tree{"emptied": "", "replaced": "older", "link": "linked"}) })
	f.RequireRetainedCopies(e2e.RetainedCopies{
		"unlinked": {"unlinked"}, "emptied": {"emptied"}, "replaced": {"replaced"}, "d/nested": {"d/nested"},
		"large": {large},
	})
}

func TestRetainedCopyKeepsTheMetadataOfItsSource(t *testing.T) {
	f := e2e.StartMinimalCluster(t, longExportDelay)
	for _, key := range []string{"été 1.pdf", "saved"} {
		_, err := f.Bucket.SDK.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey(key), Body: strings.NewReader("object"),
			Tagging: new("class=secret"), ServerSideEncryption: types.ServerSideEncryptionAwsKms,
			SSEKMSKeyId: new("claims-key"),
			Metadata:    map[string]string{"file-permissions": "0104640", "file-owner": "1234", "file-group": "5678"},
		})
		require.NoError(t, err)
	}
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RequireContent("saved", "object")
	f.Hosts[0].MustWriteFile("saved", "file")
	f.Hosts[0].RunScript("printf file > 'été 1.pdf'; rm saved")
	f.RequireRetainedCopies(e2e.RetainedCopies{"été 1.pdf": {"object"}, "saved": {"file"}})
	for path, cause := range map[string]string{"été 1.pdf": "unread-object", "saved": "unread-save"} {
		key, object := headRetainedCopy(f, path)
		recordedPath, err := url.PathUnescape(object.Metadata[keymap.ConflictPathMetadataName])
		require.NoError(t, err)
		require.Equal(t, f.Directory+"/"+path, recordedPath)
		require.Equal(t, cause, object.Metadata[keymap.ConflictCauseMetadataName])
		require.Contains(t, *key, "Z-"+object.Metadata[keymap.ConflictHostMetadataName]+"-")
		require.Equal(t, "1234:5678 0100640", formatStoredPermissions(object))
		require.Equal(t, "claims-key", *object.SSEKMSKeyId)
		tags, err := f.Bucket.SDK.GetObjectTagging(t.Context(), &s3.GetObjectTaggingInput{Bucket: f.Bucket.Bucket,
			Key: key})
		require.NoError(t, err)
		require.Equal(t, []types.Tag{{Key: new("class"), Value: new("secret")}}, tags.TagSet)
	}
}

func formatStoredPermissions(object *s3.HeadObjectOutput) string {
	items := object.Metadata
	return items["file-owner"] + ":" + items["file-group"] + " " + items["file-permissions"]
}

func TestRetainedCopyIsNoMoreOpenThanTheDirectoriesOfItsSource(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartMinimalCluster(t, longExportDelay)
	expected := map[string]string{
		"public/d/doc": "7:8 0100644", "own/d/doc": "7:8 0100600", "team/d/doc": "7:8 0100640",
		"other-team/d/doc": "7:8 0100600", "foreign/d/doc": "0:8 0100600", "removed/d/doc": "0:8 0100600",
	}
	f.Hosts[0].RunScript(`
		for name in public own team other-team foreign removed; do
			mkdir -p $name/d; printf saved > $name/d/doc; chmod 644 $name/d/doc; chown 7:8 $name/d/doc
		done
		chown 7 own; chgrp 8 team; chgrp 9 other-team; chmod 700 own foreign; chmod 750 team other-team
		rm */d/doc; rm -r removed; mkdir -p removed/d`)
	f.RunTool("sync", f.Directory)
	for path, permissions := range expected {
		_, object := headRetainedCopy(f, path)
		require.Equal(t, permissions, formatStoredPermissions(object), path)
	}
}

func TestPendingRetainedCopySurvivesACrashAndADirectoryRename(t *testing.T) {
	f := e2e.StartMinimalCluster(t, longExportDelay)
	large := e2e.GenerateContent(1, 2<<20)
	failRetainedWrites(f)
	f.Hosts[0].RunScript("mkdir d")
	f.Hosts[0].MustWriteFile("d/small", "small")
	f.Hosts[0].MustWriteFile("d/large", large)
	f.Hosts[0].RunScript("rm d/small d/large; mv d e; rmdir e")
	f.Cluster.Gateways[0].Kill()
	require.NoError(t, f.CompareRetainedCopies(e2e.RetainedCopies{}))
	f.SetStoreFaults(control.Faults{})
	require.NoError(t, f.Cluster.Gateways[0].Restart(t.Context()))
	f.RunTool("drain")
	require.NoError(t, f.CompareRetainedCopies(e2e.RetainedCopies{"d/small": {"small"}, "d/large": {large}}))
}

func TestRecoveryKeepsPendingCopiesAndTheRaceWindow(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1,
		GatewayArgs: []string{longExportDelay}})
	f.Hosts[0].RunScript("printf 1 > during; printf 2 > after; printf 3 > untouched")
	f.RunTool("sync", f.Directory)
	f.Hosts[0].MustWriteFile("unexported", "4")
	large := e2e.GenerateContent(1, 2<<20)
	f.Hosts[0].MustWriteFile("removed", large)
	f.Hosts[0].RunScript("rm removed")
	f.RunTool("node", "wait") // The survivor must have the unlink.
	f.Cluster.Gateways[1].Kill()
	f.Cluster.Gateways[2].Kill()
	f.PutObject("during", "object")
	f.RunTool("recover", "--lost", "2,3")
	f.PutObject("after", "object")
	f.PutObject("unexported", "object")
	f.WaitForTree(e2e.Tree{"during": "object", "after": "object", "untouched": "3", "unexported": "object"})
	f.WaitForRetainedCopies(e2e.RetainedCopies{"during": {"1"}, "after": {"2"}, "unexported": {"4"}, "removed": {large}})
}

func TestRetainedCopyOfTheLongestKeyFits(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	remainingLength := keymap.MaxKeyBytes - len(f.Bucket.Prefix)
	key := strings.Repeat(strings.Repeat("d", 99)+"/", remainingLength/100-1)
	key += strings.Repeat("n", remainingLength-len(key)-4) + ".pdf"
	f.ImportObject(key, "object")
	f.Hosts[0].RunScript("printf file > " + key)
	f.WaitUntil(func() error {
		copies, err := f.ReadRetainedCopies()
		if err == nil && !strings.HasSuffix(copies.String(), `.pdf="object"}`) {
			return fmt.Errorf("the retained copies are %s", copies)
		}
		return err
	})
}

func TestSavesAndObjectsAreRetainedOnMinIO(t *testing.T) {
	f := e2e.StartMinIOCluster(t)
	f.Hosts[0].RunScript("mkdir d; printf file > d/saved")
	f.PutObject("d/imported", "object")
	f.RunTool("sync", f.Directory)
	f.PutObject("d/saved", "update")
	f.Hosts[0].RunScript("printf edit > d/imported")
	f.RequireRetainedCopies(e2e.RetainedCopies{"d/saved": {"file"}, "d/imported": {"object"}})
	f.WaitForTree(e2e.Tree{"d/saved": "update", "d/imported": "edit"})
}

func TestEachRetainedSaveToARemovedFileKeepsItsTags(t *testing.T) {
	for name, flag := range map[string]int{
		"rewrite": os.O_WRONLY | os.O_TRUNC, "append": os.O_WRONLY | os.O_APPEND, "edit": os.O_WRONLY,
		"inline edit": os.O_RDWR,
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			putObjectWithMetadata(f, "doc", "original")
			f.Hosts[0].RequireContent("doc", "original")
			file := f.Hosts[0].OpenFile("doc", flag)
			f.Hosts[0].RunScript("rm doc")
			for _, content := range []string{"first", "second"} {
				require.NoError(t, errors.Join(file.WriteAll([]byte(content)), file.Sync()))
			}
			f.RunTool("sync", f.Directory)
			keysByPath, err := f.ListRetainedKeys()
			require.NoError(t, err)
			require.Len(t, keysByPath["doc"], 2)
			for _, key := range keysByPath["doc"] {
				input := &s3.GetObjectTaggingInput{Bucket: f.Bucket.Bucket, Key: f.OpenRetainedBucket().GetFullKey(key)}
				tags, err := f.Bucket.SDK.GetObjectTagging(t.Context(), input)
				require.NoError(t, err)
				require.Equal(t, []types.Tag{{Key: new("retention"), Value: new("legal")}}, tags.TagSet, key)
			}
		})
	}
}

func TestRetainedSaveToARemovedDirectoryHasItsFormerPath(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("mkdir -p claims/4711; printf base > claims/4711/scan")
	f.RunTool("sync", f.Directory)
	file := f.Hosts[0].StartWrite("claims/4711/scan", os.O_WRONLY, "personal")
	f.Hosts[0].RunScript("rm -r claims/4711")
	require.NoError(t, file.Sync())
	f.WaitForRetainedCopies(e2e.RetainedCopies{"claims/4711/scan": {"personal"}})
}
