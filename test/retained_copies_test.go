package test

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
)

// longExportDelay keeps each save of a test unexported until the test runs duplexfs sync.
const longExportDelay = "--export-delay=20s"

// headRetainedCopy returns the metadata of the only retained copy of path.
func (f *fixture) headRetainedCopy(path string) (key *string, object *s3.HeadObjectOutput) {
	f.t.Helper()
	keysByPath, err := f.listRetainedKeys()
	require.NoError(f.t, err)
	require.Len(f.t, keysByPath[path], 1)
	key = f.openRetainedBucket().GetFullKey(keysByPath[path][0])
	object, err = f.bucket.SDK.HeadObject(f.t.Context(), &s3.HeadObjectInput{Bucket: f.bucket.Bucket, Key: key})
	require.NoError(f.t, err)
	return key, object
}

// failRetainedWrites makes the store refuse each write of a retained copy, until the next change of its faults.
func (f *fixture) failRetainedWrites() {
	f.t.Helper()
	prefix := f.openRetainedBucket().Prefix
	f.applyToGateways(control.Rule{Action: control.Fail, Operations: writeOperations, KeyPrefix: prefix})
}

func TestServiceThatProcessesEachNewScanAddsNoNameToTheDirectory(t *testing.T) {
	f := useSharedCluster(t)
	expected, scans := tree{}, retainedCopies{}
	for index := range 10 {
		key := fmt.Sprintf("s%d.tif", index)
		f.hosts[0].writeFile(key, key)
		f.waitForObject(key, key)
		require.NoError(t, f.putIfMatch(t.Context(), key, key+" text", f.headObject(key).ETag))
		expected[key], scans[key] = key+" text", []string{key}
	}
	require.NoError(t, f.syncAndCompare(expected))
	f.requireRetainedCopies(scans)
}

func TestScriptThatOverwritesAnUnreadPutRetainsIt(t *testing.T) {
	for name, script := range map[string]string{
		"rewrite":       `printf "$body edited" > doc`,
		"edit-in-place": `printf "$body edited" 1<> doc`,
		"rename":        `printf "$body edited" > tmp; mv tmp doc`,
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.importObject("doc", "base")
			body := f.hosts[0].runScript("cat doc")
			f.importObject("doc", "update")
			f.hosts[0].runScript("body=" + body + "; " + script)
			require.NoError(t, f.syncAndCompare(tree{"doc": "base edited"}))
			f.requireRetainedCopies(retainedCopies{"doc": {"update"}})
		})
	}
}

func TestChangeThatLosesNothingUnseenRetainsNothing(t *testing.T) {
	f := useSharedCluster(t)
	for _, key := range []string{"read", "appended", "removed", "moved"} {
		f.importObject(key, "object")
	}
	program := f.startProcess(0)
	program.requireContent("read", "object")
	program.writeFile("read", "edit")
	f.hosts[0].runScript("printf +line >> appended; rm removed; mv moved renamed")
	program.writeFile("own", "scratch")
	require.NoError(t, program.Unlink("own"))
	f.hosts[1].writeFile("message", "job")
	program.requireContent("message", "job")
	require.NoError(t, program.Unlink("message"))
	f.hosts[0].runScript("printf 1 > state; printf 2 | cat > state; printf 3 | cat > next; mv next state")
	require.NoError(t, f.syncAndCompare(tree{"read": "edit", "appended": "object+line", "renamed": "object",
		"state": "3"}))
	f.requireRetainedCopies(retainedCopies{})
}

func TestWritesAfterTheRaceWindowRetainNothing(t *testing.T) {
	f := startMinimalCluster(t, "--race-window=1s")
	f.hosts[0].writeFile("saved", "file")
	f.importObject("imported", "object")
	f.waitForWriteAge("saved", 4*time.Second) // The gateway allows for the resolution of both timestamps.
	f.putObject("saved", "object")
	f.hosts[0].runScript("printf file > imported")
	require.NoError(t, f.syncAndCompare(tree{"saved": "object", "imported": "file"}))
	f.requireRetainedCopies(retainedCopies{})
}

func TestRenameOfABackupReplacesALaterPut(t *testing.T) {
	f := startMinimalCluster(t, "--race-window=0s", "--race-window-per-mib=0s")
	f.hosts[0].runScript("mkdir d; printf good | tee doc read far doc.bak read.bak d/far.bak")
	time.Sleep(12 * time.Second) // A file is temporary for 10 s, and the store's clock has a resolution of 1 s.
	for _, key := range []string{"doc", "read", "far"} {
		f.importObject(key, "bad")
	}
	program := f.startProcess(0)
	program.requireContent("read", "bad")
	require.NoError(t, program.Rename("read.bak", "read"))
	f.hosts[0].runScript("mv doc.bak doc; mv d/far.bak far; rmdir d")
	require.NoError(t, f.syncAndCompare(tree{"doc": "good", "read": "good", "far": "good"}))
	f.requireRetainedCopies(retainedCopies{"doc": {"bad"}, "far": {"bad"}})
}

func TestUnexportedSaveThatANonReaderDestroysIsRetained(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 2,
		GatewayArgs: []string{longExportDelay}})
	large := generateContent(1, 9<<20)
	f.hosts[1].runScript("printf older > older; mkdir d")
	for _, name := range []string{"unlinked", "emptied", "replaced", "locked", "linked", "d/nested"} {
		f.hosts[0].writeFile(name, name)
	}
	f.hosts[0].writeFile("large", large)
	holder := f.hosts[1].openFile("locked", os.O_RDWR)
	require.NoError(t, errors.Join(holder.Lock(exclusiveFlock), f.hosts[1].Unlink("locked"), holder.Close()))
	f.hosts[1].runScript("rm unlinked large; : > emptied; mv older replaced; ln linked link; rm linked; rm -r d")
	f.waitUntil(func() error { return f.syncAndCompare(tree{"emptied": "", "replaced": "older", "link": "linked"}) })
	f.requireRetainedCopies(retainedCopies{
		"unlinked": {"unlinked"}, "emptied": {"emptied"}, "replaced": {"replaced"}, "d/nested": {"d/nested"},
		"large": {large},
	})
}

func TestRetainedCopyKeepsTheMetadataOfItsSource(t *testing.T) {
	f := startMinimalCluster(t, longExportDelay)
	for _, key := range []string{"été 1.pdf", "saved"} {
		_, err := f.bucket.SDK.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey(key), Body: strings.NewReader("object"),
			Tagging: new("class=secret"), ServerSideEncryption: types.ServerSideEncryptionAwsKms,
			SSEKMSKeyId: new("claims-key"),
			Metadata:    map[string]string{"file-permissions": "0104640", "file-owner": "1234", "file-group": "5678"},
		})
		require.NoError(t, err)
	}
	f.runTool("sync", f.directory)
	f.hosts[0].requireContent("saved", "object")
	f.hosts[0].writeFile("saved", "file")
	f.hosts[0].runScript("printf file > 'été 1.pdf'; rm saved")
	f.requireRetainedCopies(retainedCopies{"été 1.pdf": {"object"}, "saved": {"file"}})
	for path, cause := range map[string]string{"été 1.pdf": "unread-object", "saved": "unread-save"} {
		key, object := f.headRetainedCopy(path)
		recordedPath, err := url.PathUnescape(object.Metadata[keymap.ConflictPathMetadataName])
		require.NoError(t, err)
		require.Equal(t, f.directory+"/"+path, recordedPath)
		require.Equal(t, cause, object.Metadata[keymap.ConflictCauseMetadataName])
		require.Contains(t, *key, "Z-"+object.Metadata[keymap.ConflictHostMetadataName]+"-")
		require.Equal(t, "1234:5678 0100640", formatStoredPermissions(object))
		require.Equal(t, "claims-key", *object.SSEKMSKeyId)
		tags, err := f.bucket.SDK.GetObjectTagging(t.Context(), &s3.GetObjectTaggingInput{Bucket: f.bucket.Bucket,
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
	skipUnlessRoot(t)
	f := startMinimalCluster(t, longExportDelay)
	expected := map[string]string{
		"public/d/doc": "7:8 0100644", "own/d/doc": "7:8 0100600", "team/d/doc": "7:8 0100640",
		"other-team/d/doc": "7:8 0100600", "foreign/d/doc": "0:8 0100600", "removed/d/doc": "0:8 0100600",
	}
	f.hosts[0].runScript(`
		for name in public own team other-team foreign removed; do
			mkdir -p $name/d; printf saved > $name/d/doc; chmod 644 $name/d/doc; chown 7:8 $name/d/doc
		done
		chown 7 own; chgrp 8 team; chgrp 9 other-team; chmod 700 own foreign; chmod 750 team other-team
		rm */d/doc; rm -r removed; mkdir -p removed/d`)
	f.runTool("sync", f.directory)
	for path, permissions := range expected {
		_, object := f.headRetainedCopy(path)
		require.Equal(t, permissions, formatStoredPermissions(object), path)
	}
}

func TestPendingRetainedCopySurvivesACrashAndADirectoryRename(t *testing.T) {
	f := startMinimalCluster(t, longExportDelay)
	large := generateContent(1, 2<<20)
	f.failRetainedWrites()
	f.hosts[0].runScript("mkdir d")
	f.hosts[0].writeFile("d/small", "small")
	f.hosts[0].writeFile("d/large", large)
	f.hosts[0].runScript("rm d/small d/large; mv d e; rmdir e")
	f.cluster.Gateways[0].Kill()
	require.NoError(t, f.compareRetainedCopies(retainedCopies{}))
	f.setStoreFaults(control.Faults{})
	require.NoError(t, f.cluster.Gateways[0].Restart(t.Context()))
	f.runTool("drain")
	require.NoError(t, f.compareRetainedCopies(retainedCopies{"d/small": {"small"}, "d/large": {large}}))
}

func TestRecoveryKeepsPendingCopiesAndTheRaceWindow(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1,
		GatewayArgs: []string{longExportDelay}})
	f.hosts[0].runScript("printf 1 > during; printf 2 > after; printf 3 > untouched")
	f.runTool("sync", f.directory)
	f.hosts[0].writeFile("unexported", "4")
	large := generateContent(1, 2<<20)
	f.hosts[0].writeFile("removed", large)
	f.hosts[0].runScript("rm removed")
	f.runTool("node", "wait") // The survivor must have the unlink.
	f.cluster.Gateways[1].Kill()
	f.cluster.Gateways[2].Kill()
	f.putObject("during", "object")
	f.runTool("recover", "--lost", "2,3")
	f.putObject("after", "object")
	f.putObject("unexported", "object")
	f.waitForTree(tree{"during": "object", "after": "object", "untouched": "3", "unexported": "object"})
	f.waitForRetainedCopies(retainedCopies{"during": {"1"}, "after": {"2"}, "unexported": {"4"}, "removed": {large}})
}

func TestRetainedCopyOfTheLongestKeyFits(t *testing.T) {
	f := useSharedCluster(t)
	remainingLength := keymap.MaxKeyBytes - len(f.bucket.Prefix)
	key := strings.Repeat(strings.Repeat("d", 99)+"/", remainingLength/100-1)
	key += strings.Repeat("n", remainingLength-len(key)-4) + ".pdf"
	f.importObject(key, "object")
	f.hosts[0].runScript("printf file > " + key)
	f.waitUntil(func() error {
		copies, err := f.readRetainedCopies()
		if err == nil && !strings.HasSuffix(copies.String(), `.pdf="object"}`) {
			return fmt.Errorf("the retained copies are %s", copies)
		}
		return err
	})
}

func TestSavesAndObjectsAreRetainedOnMinIO(t *testing.T) {
	f := startMinIOCluster(t)
	f.hosts[0].runScript("mkdir d; printf file > d/saved")
	f.putObject("d/imported", "object")
	f.runTool("sync", f.directory)
	f.putObject("d/saved", "update")
	f.hosts[0].runScript("printf edit > d/imported")
	f.requireRetainedCopies(retainedCopies{"d/saved": {"file"}, "d/imported": {"object"}})
	f.waitForTree(tree{"d/saved": "update", "d/imported": "edit"})
}

func TestEachRetainedSaveToARemovedFileKeepsItsTags(t *testing.T) {
	for name, flag := range map[string]int{
		"rewrite": os.O_WRONLY | os.O_TRUNC, "append": os.O_WRONLY | os.O_APPEND, "edit": os.O_WRONLY, "inline edit": os.O_RDWR,
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.putObjectWithMetadata("doc", "original")
			f.hosts[0].requireContent("doc", "original")
			file := f.hosts[0].openFile("doc", flag)
			f.hosts[0].runScript("rm doc")
			for _, content := range []string{"first", "second"} {
				require.NoError(t, errors.Join(file.WriteAll([]byte(content)), file.Sync()))
			}
			f.runTool("sync", f.directory)
			keysByPath, err := f.listRetainedKeys()
			require.NoError(t, err)
			require.Len(t, keysByPath["doc"], 2)
			for _, key := range keysByPath["doc"] {
				input := &s3.GetObjectTaggingInput{Bucket: f.bucket.Bucket, Key: f.openRetainedBucket().GetFullKey(key)}
				tags, err := f.bucket.SDK.GetObjectTagging(t.Context(), input)
				require.NoError(t, err)
				require.Equal(t, []types.Tag{{Key: new("retention"), Value: new("legal")}}, tags.TagSet, key)
			}
		})
	}
}
