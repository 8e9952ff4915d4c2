package restore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

func TestRestoreReportsAnUploadOfTheSecondOfItsDirectorysNextMarker(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	objects := s3client.New(&f.Info, "")
	putMarker := func(directory, owner string) {
		metadata := map[string]string{"file-owner": owner, "file-group": "0", "file-permissions": "0040755"}
		_, err := objects.PutWithMetadata(t.Context(), directory+"/", nil, metadata)
		require.NoError(t, err)
	}
	getWriteTime := func(key string) int64 {
		object, err := f.Bucket.Head(t.Context(), key, "")
		require.NoError(t, err)
		return object.LastModified.Unix()
	}
	var directory string
	for attempt := 0; directory == "" || getWriteTime(directory+"/") != getWriteTime(directory+"/scan"); attempt++ {
		directory = fmt.Sprint("case-", attempt)
		putMarker(directory, "1001")
		f.PutObject(directory+"/scan", "uploaded")
		putMarker(directory, "1002")
	}
	moment := f.MarkTime()
	f.RunScript(0, `rm "$1"/scan`, directory)
	output, err := f.RunCommand("restore", directory, "--at", moment)
	require.Error(t, err, output)
	require.Contains(t, output, directory+"/scan: the key is restored with the narrowest permissions")
	f.RequireCommand("restore", directory, "--at", moment)
}

func TestRestoreGivesAnUploadThePermissionsOfAChmodThatWasExportedAfterIt(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 755 inbox")
	f.MarkTime()
	f.DenyExports("inbox/")
	f.RunScript(0, "chmod 700 inbox")
	f.PutObject("inbox/scan", "private")
	f.RunScript(0, "until stat inbox/scan; do sleep 0.1; done; sleep 1")
	f.SetStoreFaults(control.Faults{})
	moment := f.MarkTime()
	f.RequirePermissions(map[string]string{"inbox/scan": "0 600"})
	f.RunScript(0, "rm inbox/scan")
	_, _ = f.RunCommand("restore", "inbox", "--at", moment) // The order of the two can count as unknown.
	f.RequirePermissions(map[string]string{"inbox/scan": "0 600"})
}

func TestRestoreDatesAnImplicitDirectoryByItsOldestKeySinceItWasLastEmpty(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 755 inbox recreated; chown 1001 recreated; echo saved >recreated/old")
	f.MarkTime()
	f.PutObject("inbox/case/scan", "first")
	f.MarkTime()
	f.RunScript(0, "stat inbox/case; chmod 750 inbox")
	f.MarkTime()
	// No sync separates the deletes, because the gateways write the marker again if a key outlives it by 20 s.
	for _, key := range []string{"recreated/", "recreated/old"} {
		_, err := f.Bucket.Delete(t.Context(), key, bucket.Condition{Unconditional: true})
		require.NoError(t, err)
		time.Sleep(4 * time.Second)
	}
	f.MarkTime()
	f.PutObject("inbox/case/scan", "second")
	f.PutObject("recreated/new", "uploaded")
	moment := f.MarkTime()
	expected := map[string]string{"inbox/case": "0 755", "recreated": "0 755"}
	f.RequirePermissions(expected)
	f.RunScript(0, "chmod 700 inbox/case recreated")
	f.MarkTime()
	_, _ = f.RunCommand("restore", "/", "--at", moment) // It also names what it has only estimated.
	f.RequirePermissions(expected)
}

func TestKnownBugRestoreGivesAMovedDirectoryWithAPlainMarkerItsParentsMode(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	f.RunScript(0, "mkdir -m 700 private")
	f.PutObject("case/", "")
	f.PutObject("case/scan", "uploaded")
	f.MarkTime()
	f.RunScript(0, "stat case/scan; mv case private/")
	moment := f.MarkTime()
	f.RequirePermissions(map[string]string{"private/case": "0 755"})
	f.RunScript(0, "chmod 711 private/case")
	_, err := f.RunCommand("restore", "private", "--at", moment)
	var violation error
	if err == nil { // A report would be permitted.
		violation = e2e.CompareContent("755", []byte(f.RunScript(0, "stat -c %a private/case")))
	}
	devclustertest.ExpectViolation(t, "moved directory with a plain marker", violation)
}
