package permissions

import (
	"context"
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// waitForDeleteMarker waits until the current version of key is a delete marker.
func waitForDeleteMarker(f *e2e.Fixture, t *testing.T, key string) {
	f.WaitUntil(func() error {
		versions, err := f.Bucket.ListVersions(t.Context())
		if history := versions[key]; err == nil && !history[len(history)-1].IsDeleteMarker {
			return fmt.Errorf("key %q is not deleted", key)
		}
		return err
	})
}

func TestClusterThatIsLostDuringAMoveLeavesEachObjectPrivate(t *testing.T) {
	for name, heldSuffix := range map[string]string{"file": "/doc", "marker": "/new/"} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartSmallCluster(t)
			f.Hosts[0].RunScript("mkdir -m 700 old && mkdir control")
			for _, key := range []string{"old/nested/doc", "control/doc"} {
				f.ImportObject(key, "body")
			}
			f.RunTool("sync", f.Directory)
			e2e.SkipOnExternalStore(t)
			f.ApplyToGateways(control.Rule{
				Action: control.Hold, Operations: e2e.WriteOperations,
				KeyPrefix: f.Bucket.Prefix + "new/", KeySuffix: heldSuffix,
			})
			f.Hosts[0].RunScript("mv old new")
			f.WaitForHeldRequests(true)
			// Two later moves in sequence give the first one the time for each request that it may send.
			f.Hosts[0].RunScript("mv control control2")
			waitForDeleteMarker(f, t, "control/doc")
			f.Hosts[0].RunScript("mv control2 control3")
			waitForDeleteMarker(f, t, "control2/doc")
			f.Cluster.Gateways[0].Kill()
			f.StartSuccessorCluster()
			const findDocuments = "find . -name doc -not -path './control*'"
			require.Equal(t, "600", f.Hosts[0].RunScript(findDocuments+" -printf '%m\\n' | sort -u"))
			require.Equal(t, "700", f.Hosts[0].RunScript(findDocuments+" | cut -d/ -f2 | xargs stat -c %a | sort -u"))
			require.Equal(t, "700", f.Hosts[0].RunScript("stat -c %a old"))
			f.SetStoreFaults(control.Faults{})
		})
	}
}

func TestPrivateMarkerIsDeletedAfterItsKeysDespiteALaterPut(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 old old/nested")
	f.ImportObject("old/nested/doc", "body")
	f.RunTool("sync", f.Directory)
	release := f.HoldExports("new/nested/doc")
	f.Hosts[0].RunScript("mv old new")
	f.ImportObject("old/later", "later")
	release()
	for _, key := range []string{"old/", "old/nested/", "old/nested/doc"} {
		waitForDeleteMarker(f, t, key)
	}
	f.WaitForTree(e2e.Tree{"new/nested/doc": "body", "old/later": "later"})
}

// denyWrites makes the store refuse the gateways' writes to key, and to the keys below it that end in key.
func denyWrites(f *e2e.Fixture, t *testing.T, key string) {
	e2e.SkipOnExternalStore(t)
	f.ApplyToGateways(control.Rule{
		Action: control.Deny, Operations: e2e.WriteOperations, KeyPrefix: f.Bucket.Prefix + key, KeySuffix: "/" + key,
	})
}

// waitForMarkerMode waits until the marker at key states mode.
func waitForMarkerMode(f *e2e.Fixture, key, mode string) {
	f.WaitUntil(func() error {
		_, err := f.Bucket.GetObject(context.Background(), key, "")
		if err != nil {
			return err
		}
		return e2e.CompareContent("0040"+mode, []byte(f.HeadObject(key).Metadata["file-permissions"]))
	})
}

func TestWiderDirectoryAtTheOldNameOfAMoveExposesNothingToANewCluster(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 old")
	f.ImportObject("old/doc", "body")
	f.RunTool("sync", f.Directory)
	denyWrites(f, t, "new/doc")
	f.Hosts[0].RunScript("mv old new && mkdir -m 777 old")
	waitForMarkerMode(f, "old/", "777")
	f.RequirePermissions(map[string]string{"old": "0:0 777"})
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"old": "0:0 700", "old/doc": "0:0 600"})
	f.SetStoreFaults(control.Faults{})
	waitForMarkerMode(f, "old/", "700")
	waitForNoDirectoryRecord(f, t)
}

// waitForNoDirectoryRecord serves a test whose files need no permission record.
func waitForNoDirectoryRecord(f *e2e.Fixture, t *testing.T) {
	f.WaitUntil(func() error {
		query := &s3.ListObjectsV2Input{Bucket: f.Bucket.Bucket, Prefix: new(permissionRecordPrefix)}
		page, err := f.Bucket.SDK.ListObjectsV2(t.Context(), query)
		if err == nil && len(page.Contents) > 0 {
			return fmt.Errorf("the bucket has %d permission records", len(page.Contents))
		}
		return err
	})
}

func TestFailingKeyDoesNotBlockTheDeleteOfItsPrivateMarker(t *testing.T) {
	for name, script := range map[string]string{
		"private":           "mkdir -m 777 parent && mkdir -m 700 parent/old",
		"below a wider one": "mkdir -m 777 parent && mkdir -m 755 parent/old",
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartSmallCluster(t)
			f.Hosts[0].RunScript(script + " && chown 1001:1001 parent/old")
			f.ImportObject("parent/old/doc", "body")
			const statPaths = "stat -c '%u:%g %a' parent/old parent/old/doc"
			expected := f.Hosts[0].RunScript(statPaths)
			f.RunTool("sync", f.Directory)
			denyWrites(f, t, "parent/new/doc")
			f.Hosts[0].RunScript("mv parent/old parent/new")
			waitForDeleteMarker(f, t, "parent/old/")
			f.StartSuccessorCluster()
			require.Equal(t, expected, f.Hosts[0].RunScript(statPaths))
		})
	}
}

func TestFailingMarkerNeitherBlocksNorExposesTheKeysBelowIt(t *testing.T) {
	for name, script := range map[string]string{
		"with a marker":    "mv private new",
		"without a marker": "mv private/nested new",
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartSmallCluster(t)
			f.Hosts[0].RunScript("mkdir -m 700 private")
			for _, key := range []string{"private/doc", "private/nested/doc"} {
				f.ImportObject(key, "body")
			}
			f.RunTool("sync", f.Directory)
			denyWrites(f, t, "new/")
			f.Hosts[0].RunScript(script + " && umask 022 && echo -n saved > new/saved")
			f.WaitForObject("new/saved", "saved")
			f.WaitForObject("new/doc", "body")
			f.StartSuccessorCluster()
			f.RequirePermissions(map[string]string{"new": "0:0 700", "new/doc": "0:0 600", "new/saved": "0:0 644"})
		})
	}
}

func TestDirectoryRecordEndsWithTheMoveThatNeededIt(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 old")
	f.ImportObject("old/doc", "body")
	f.RunTool("sync", f.Directory)
	denyWrites(f, t, "new/doc")
	f.Hosts[0].RunScript("mv old new && mkdir -m 777 old")
	waitForMarkerMode(f, "old/", "777")
	f.SetStoreFaults(control.Faults{})
	f.RunTool("drain")
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"old": "0:0 777", "new": "0:0 700", "new/doc": "0:0 600"})
}
