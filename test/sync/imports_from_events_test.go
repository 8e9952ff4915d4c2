package sync

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// importFromEvents calls write, and waits until keyCount keys are imported without a request.
func importFromEvents(f *e2e.Fixture, keyCount int, write func()) {
	f.T.Helper()
	expectedCount := f.ReadCounter("duplexfs_unverified_imports_total") + keyCount
	write()
	f.WaitForQueuedEvents(0)
	require.Equal(f.T, expectedCount, f.ReadCounter("duplexfs_unverified_imports_total"))
}

// createUnverifiedKeys calls write with a new suffix for its keys until keyCount are imported without a request, and
// returns that suffix. A scan or a new leader can import some with requests.
func createUnverifiedKeys(f *e2e.Fixture, keyCount int, write func(suffix string)) (suffix string) {
	f.T.Helper()
	f.WaitUntil(func() error {
		previousCount := f.ReadCounter("duplexfs_unverified_imports_total")
		suffix = fmt.Sprint(time.Now().UnixNano())
		write(suffix)
		f.WaitForQueuedEvents(0)
		if count := f.ReadCounter("duplexfs_unverified_imports_total") - previousCount; count != keyCount {
			return fmt.Errorf("%d keys were imported from their events, expected %d", count, keyCount)
		}
		return nil
	})
	return suffix
}

// putOverPrivateVersion writes key twice. The first version is private, and its event is lost.
func putOverPrivateVersion(f *e2e.Fixture, key string) {
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	f.PutObjectWithUserMetadata(key, "first", e2e.PrivateFileMetadata)
	f.SetStoreFaults(control.Faults{})
	f.PutObject(key, "second")
}

func TestNewKeysNeedNoRequestUntilTheirFirstUse(t *testing.T) {
	const keyCount = 200
	f := e2e.StartClusterWithoutEagerImports(t, "755")
	startTime, countHeads := time.Now(), f.StartRequestCounter("HeadObject")
	importFromEvents(f, keyCount, func() {
		for index := range keyCount {
			f.PutObject(fmt.Sprintf("in/%03d", index), "body")
		}
	})
	require.Len(t, strings.Fields(f.Hosts[0].RunScript("ls -U in")), keyCount)
	require.LessOrEqual(t, countHeads(), getPeriodicHeadLimit(startTime))

	countListings := f.StartRequestCounter("ListObjectVersions")
	require.Equal(t, "4 644", f.Hosts[0].RunScript("stat -c '%s %a' in/* | uniq"))
	require.Less(t, countListings(), keyCount/4, "a sequence of lookups must share its listings")
}

func TestFirstUseOfANewKeyShowsItsStoredAttributes(t *testing.T) {
	f := e2e.StartClusterWithoutEagerImports(t, "755")
	importFromEvents(f, 6, func() {
		f.PutObjectWithUserMetadata("in/private", "body", e2e.PrivateFileMetadata)
		f.PutObjectWithUserMetadata("in/dated", "body", map[string]string{"file-mtime": "1000000000000000000ns"})
		f.PutObjectWithUserMetadata("in/link", "dated", map[string]string{"file-permissions": "0120777"})
		for _, name := range []string{"read", "renamed", "overwritten"} {
			putOverPrivateVersion(f, "in/"+name)
		}
	})
	f.PutObject("in/overwritten", "third")
	f.WaitForQueuedEvents(0)
	require.Equal(t, "in/link", f.Hosts[0].RunScript("find in -name link -type l"))
	require.Equal(t, "1000000000", f.Hosts[0].RunScript("stat -c %Y in/dated"))
	f.Hosts[0].RunScript("mv in/renamed moved")
	const private = "1001:1001 600"
	f.RequirePermissions(map[string]string{
		"in/private": private, "in/read": private, "moved": private, "in/overwritten": private, "in/dated": "0:0 644",
	})
	f.Hosts[0].RequireContent("in/overwritten", "third")
}

func TestUnusedKeyKeepsThePermissionsThatItInherited(t *testing.T) {
	f := e2e.StartClusterWithoutEagerImports(t, "700")
	importFromEvents(f, 2, func() {
		f.PutObject("in/plain", "body")
		putOverPrivateVersion(f, "in/private")
	})
	f.Hosts[0].RunScript("chmod 755 in")
	f.RunTool("sync", f.Directory)
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"in": "0:0 755", "in/plain": "0:0 600", "in/private": "1001:1001 600"})
}

func TestUnusedKeyKeepsItsPermissionsWhenItsDirectoryMoves(t *testing.T) {
	f := e2e.StartClusterWithoutEagerImports(t, "755")
	importFromEvents(f, 1, func() { putOverPrivateVersion(f, "in/doc") })
	f.Hosts[0].RunScript("mv in moved")
	f.WaitForObject("moved/doc", "second")
	require.Equal(t, "0100600", f.HeadObject("moved/doc").Metadata["file-permissions"])
	f.RequirePermissions(map[string]string{"moved/doc": "1001:1001 600"})
}

func TestUnusedKeyThatIsDeletedJustAfterTheRenameOfItsDirectoryKeepsItsNewName(t *testing.T) {
	f := e2e.StartClusterWithoutEagerImports(t, "755")
	name := "doc" + createUnverifiedKeys(f, 1, func(suffix string) { f.PutObject("in/doc"+suffix, "body") })
	f.ApplyToGateways(control.Rule{Action: control.Hold, Operations: []string{"HeadObject"}, KeySuffix: "in/" + name})
	f.Hosts[0].RunScript("mv in moved")
	f.DeleteObject("in/" + name)
	f.SetStoreFaults(control.Faults{})
	f.WaitForObject("moved/"+name, "body")
	f.Hosts[0].RequireContent("moved/"+name, "body")
}

func TestPermissionCheckReadsOnlyTheUnusedKeysThatReplacedAVersion(t *testing.T) {
	const keyCount = 50
	f := e2e.StartClusterWithoutEagerImports(t, "755")
	importFromEvents(f, keyCount+1, func() {
		putOverPrivateVersion(f, "in/doc")
		for index := range keyCount {
			f.PutObject(fmt.Sprint("in/", index), "body")
		}
	})
	f.RunTool("drain")
	require.Less(t, f.ReadCounter("duplexfs_verifications_total"), keyCount/2)
	f.DeleteNoncurrentVersions()
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"in/doc": "1001:1001 600", "in/0": "0:0 644"})
}

func TestLateEventOfAPrivateVersionVerifiesItsUnusedKey(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartMinimalCluster(t)
	postEvent := f.StartWebhook("--eager-import-rate=0", "--scan-rate=1")
	f.KeepDirectoryListed()
	var lateEvent string
	key := "doc" + createUnverifiedKeys(f, 1, func(suffix string) {
		f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
		f.PutObjectWithUserMetadata("doc"+suffix, "first", e2e.PrivateFileMetadata)
		lateEvent = formatEvent(f, "ObjectCreated:Put", "doc"+suffix)
		f.SetStoreFaults(control.Faults{})
		f.PutObject("doc"+suffix, "second")
	})
	postEvent(lateEvent)
	f.DeleteNoncurrentVersions()
	f.RequirePermissions(map[string]string{key: "1001:1001 600"})
}

func TestRecoveryKeepsThePermissionsOfUnusedKeys(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 3, Stores: 1, Hosts: 1, GatewayArgs: []string{"--eager-import-rate=0", "--scan-rate=1"},
	})
	f.RunTool("node", "wait")
	f.Cluster.Gateways[1].Stop() // From now on each commit reaches the survivor.
	f.Hosts[0].RunScript("mkdir -m 750 in")
	f.RunTool("sync", f.Directory)
	suffix := createUnverifiedKeys(f, 2, func(suffix string) {
		f.PutObject("in/plain"+suffix, "body")
		putOverPrivateVersion(f, "in/private"+suffix)
	})
	plain, private := "in/plain"+suffix, "in/private"+suffix
	// The wider marker waits for the verification of both keys.
	f.ApplyToGateways(control.Rule{
		Action: control.Fail, Operations: []string{"HeadObject"}, KeyPrefix: f.Bucket.Prefix + "in/p",
	})
	f.Hosts[0].RunScript("chmod 755 in")
	f.Cluster.Gateways[2].Kill()
	f.SetStoreFaults(control.Faults{})
	f.RunTool("recover", "--lost", "2,3")
	f.WaitForOutput(f.Hosts[0], "cat "+plain, "body")
	f.RequirePermissions(map[string]string{plain: "0:0 640", private: "1001:1001 600"})
}
