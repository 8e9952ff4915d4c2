package permissions

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// firstUses are the ways in which a new cluster can first read a directory.
var firstUses = map[string]func(*e2e.Fixture){
	"lookup":  func(*e2e.Fixture) {},
	"listing": func(f *e2e.Fixture) { f.Hosts[0].RunScript("ls -lR") },
	"sync":    func(f *e2e.Fixture) { f.RunTool("sync", f.Directory) },
}

func TestNewClusterKeepsThePermissionsOfADeletedMarker(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	for name, useFirst := range firstUses {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartSmallCluster(t)
			e2e.SkipOnExternalStore(t) // MinIO and SeaweedFS keep no versions of markers.
			f.Hosts[0].RunScript("mkdir -m 700 kept removed widened; chown 1001:1001 *")
			f.RunTool("sync", f.Directory)
			f.PutObject("kept/doc", "secret")
			f.PutObject("removed/doc", "secret")
			f.PutObject("widened/doc", "secret")
			waitForLaterStoreTime(f, "widened/doc")
			f.Hosts[0].RunScript("chmod 755 widened")
			f.RunTool("sync", f.Directory)
			f.Cluster.Gateways[0].Kill()
			for _, key := range []string{"kept/", "widened/", "removed/", "removed/doc"} {
				f.DeleteObject(key)
			}
			f.PutObject("clock", "")
			waitForLaterStoreTime(f, "clock")
			f.PutObject("removed/doc", "public")
			f.Cluster = f.StartSuccessorCluster()
			useFirst(f)
			f.RequirePermissions(map[string]string{
				"kept": "1001:1001 700", "kept/doc": "1001:1001 600", "widened": "1001:1001 755",
				"widened/doc": "1001:1001 600", "removed": "0:0 755", "removed/doc": "0:0 644",
			})
		})
	}
}

func TestFirstReadOfAMarkerChangesNoFormerPermissions(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	for name, useFirst := range firstUses {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartSmallCluster(t)
			f.Hosts[0].RunScript("mkdir -m 755 given; mkdir -m 700 private private/widened")
			f.RunTool("sync", f.Directory)
			f.Cluster.Gateways[0].Kill()
			f.PutObject("given/doc", "public")
			f.PutObject("private/widened/implicit/doc", "first")
			f.PutObject("private/widened/doc", "secret")
			waitForLaterStoreTime(f, "private/widened/doc")
			f.Cluster = f.StartSuccessorCluster()
			f.Hosts[0].RunScript("chown 1001:1001 given; chmod 755 private/widened")
			waitForMarkerMode(f, "private/widened/", "755")
			f.WaitUntil(func() error {
				return e2e.CompareContent("1001", []byte(f.HeadObject("given/").Metadata["file-owner"]))
			})
			f.Cluster.Gateways[0].Kill()
			f.PutObject("private/widened/implicit/doc", "second")
			f.Cluster = f.StartSuccessorCluster()
			useFirst(f)
			f.RequirePermissions(map[string]string{
				"given/doc": "0:0 644", "private/widened/doc": "0:0 600", "private/widened/implicit": "0:0 700",
			})
		})
	}
}

func TestFirstChmodOfAnImplicitDirectoryOpensNoUnreadUpload(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 755 inbox")
	f.RunTool("sync", f.Directory)
	f.ImportObject("inbox/case/public", "public")
	waitForLaterStoreTime(f, "inbox/case/public")
	f.Hosts[0].RunScript("chmod 711 inbox")
	f.RunTool("sync", f.Directory)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	f.PutObject("inbox/case/private", "secret")
	waitForLaterStoreTime(f, "inbox/case/private")
	f.Hosts[0].RunScript("chmod 775 inbox/case")
	waitForMarkerMode(f, "inbox/case/", "775")
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"inbox/case/public": "0:0 644", "inbox/case/private": "0:0 600"})
}

func TestUploadAtTheOldNameOfAMoveKeepsItsPermissionsInANewCluster(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 750 parent; mkdir -m 755 parent/inbox; chown 1001 parent/inbox; ls -R")
	f.RunTool("sync", f.Directory)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.PutObject("parent/inbox/late", "upload")
	waitForLaterStoreTime(f, "parent/inbox/late")
	f.Hosts[0].RunScript("mv parent/inbox parent/done")
	f.WaitUntil(func() error {
		_, err := f.Bucket.GetObject(t.Context(), "parent/inbox/", "")
		if err == nil {
			return errors.New("the old marker still exists")
		}
		return nil
	})
	f.SetStoreFaults(control.Faults{})
	f.WaitForQueuedEvents(0)
	f.RunTool("sync", f.Directory)
	const describeUploads = "find parent -name late -printf '%p %U %m'"
	expected := f.Hosts[0].RunScript(describeUploads)
	t.Log(expected)
	f.StartSuccessorCluster()
	require.Equal(t, expected, f.Hosts[0].RunScript(describeUploads))
}

// Both writes usually have one second of the store's clock, which leaves their order unknown.
func TestUploadJustAfterTheMoveOfItsDirectoryKeepsItsPermissionsInANewCluster(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 750 parent parent/inbox; chown 1000 parent; chown 1001 parent/inbox; ls -R")
	f.RunTool("sync", f.Directory)
	f.PutObject("parent/clock", "")
	waitForLaterStoreTime(f, "parent/clock")
	f.Hosts[0].RunScript("mv parent/inbox parent/done")
	f.WaitUntil(func() error {
		if _, err := f.Bucket.GetObject(t.Context(), "parent/inbox/", ""); err == nil {
			return errors.New("the old marker still exists")
		}
		return nil
	})
	f.PutObject("parent/inbox/late", "upload")
	f.WaitForQueuedEvents(0)
	f.RunTool("sync", f.Directory)
	const describeUploads = "find parent -name late -printf '%p %U %m'"
	expected := f.Hosts[0].RunScript(describeUploads)
	f.StartSuccessorCluster()
	require.Equal(t, expected, f.Hosts[0].RunScript(describeUploads))
}
