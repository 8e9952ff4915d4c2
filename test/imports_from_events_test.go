package test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// readCounter returns the sum over the running gateways of the metric name, which has no labels.
func (f *fixture) readCounter(name string) (sum int) {
	f.t.Helper()
	for index, gateway := range f.cluster.Info.Gateways {
		if f.cluster.Gateways[index].IsRunning() {
			sum += f.readGatewayCounter(gateway.DebugAddress, name)
		}
	}
	return sum
}

func (f *fixture) readGatewayCounter(address, name string) int {
	f.t.Helper()
	response, err := http.Get("http://" + address + "/metrics")
	require.NoError(f.t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	match := regexp.MustCompile(`(?m)^` + name + ` (\d+)$`).FindSubmatch(metrics)
	require.NotNil(f.t, match, "the gateway has no metric %s", name)
	value, err := strconv.Atoi(string(match[1]))
	require.NoError(f.t, err)
	return value
}

// startClusterWithoutEagerImports returns once its gateway imports the new keys of the directory "in", which has mode,
// from their events.
func startClusterWithoutEagerImports(t *testing.T, mode string) *fixture {
	skipUnlessRoot(t)
	f := startMinimalCluster(t, "--eager-import-rate=0", "--scan-rate=1")
	f.hosts[0].runScript("mkdir -m " + mode + " in")
	f.runTool("sync", f.directory)
	f.waitForImportsFromEvents("in/")
	return f
}

// waitForImportsFromEvents returns once the gateway imports new keys below prefix from their events, which it does not
// in the first seconds of a term.
func (f *fixture) waitForImportsFromEvents(prefix string) {
	f.waitForMeasuredFeed()
	f.waitUntil(func() error {
		previousCount := f.readCounter("duplexfs_unverified_imports_total")
		key := fmt.Sprint(prefix, "probe", time.Now().UnixNano())
		f.putObject(key, "")
		f.waitForQueuedEvents(0)
		isFromEvent := f.readCounter("duplexfs_unverified_imports_total") > previousCount
		f.deleteObject(key)
		f.waitForQueuedEvents(0)
		if !isFromEvent {
			return fmt.Errorf("key %s was not imported from its event", key)
		}
		return nil
	})
}

// importFromEvents calls write, and waits until keyCount keys are imported without a request.
func (f *fixture) importFromEvents(keyCount int, write func()) {
	f.t.Helper()
	expectedCount := f.readCounter("duplexfs_unverified_imports_total") + keyCount
	write()
	f.waitForQueuedEvents(0)
	require.Equal(f.t, expectedCount, f.readCounter("duplexfs_unverified_imports_total"))
}

// createUnverifiedKeys calls write with a new suffix for its keys until keyCount are imported without a request, and
// returns that suffix. A scan or a new leader can import some with requests.
func (f *fixture) createUnverifiedKeys(keyCount int, write func(suffix string)) (suffix string) {
	f.t.Helper()
	f.waitUntil(func() error {
		previousCount := f.readCounter("duplexfs_unverified_imports_total")
		suffix = fmt.Sprint(time.Now().UnixNano())
		write(suffix)
		f.waitForQueuedEvents(0)
		if count := f.readCounter("duplexfs_unverified_imports_total") - previousCount; count != keyCount {
			return fmt.Errorf("%d keys were imported from their events, expected %d", count, keyCount)
		}
		return nil
	})
	return suffix
}

// putOverPrivateVersion writes key twice. The first version is private, and its event is lost.
func (f *fixture) putOverPrivateVersion(key string) {
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	f.putObjectWithUserMetadata(key, "first", privateFileMetadata)
	f.setStoreFaults(control.Faults{})
	f.putObject(key, "second")
}

func TestNewKeysNeedNoRequestUntilTheirFirstUse(t *testing.T) {
	const keyCount = 200
	f := startClusterWithoutEagerImports(t, "755")
	startTime, countHeads := time.Now(), f.startRequestCounter("HeadObject")
	f.importFromEvents(keyCount, func() {
		for index := range keyCount {
			f.putObject(fmt.Sprintf("in/%03d", index), "body")
		}
	})
	require.Len(t, strings.Fields(f.hosts[0].runScript("ls -U in")), keyCount)
	require.LessOrEqual(t, countHeads(), getPeriodicHeadLimit(startTime))

	countListings := f.startRequestCounter("ListObjectVersions")
	require.Equal(t, "4 644", f.hosts[0].runScript("stat -c '%s %a' in/* | uniq"))
	require.Less(t, countListings(), keyCount/4, "a sequence of lookups must share its listings")
}

func TestFirstUseOfANewKeyShowsItsStoredAttributes(t *testing.T) {
	f := startClusterWithoutEagerImports(t, "755")
	f.importFromEvents(6, func() {
		f.putObjectWithUserMetadata("in/private", "body", privateFileMetadata)
		f.putObjectWithUserMetadata("in/dated", "body", map[string]string{"file-mtime": "1000000000000000000ns"})
		f.putObjectWithUserMetadata("in/link", "dated", map[string]string{"file-permissions": "0120777"})
		for _, name := range []string{"read", "renamed", "overwritten"} {
			f.putOverPrivateVersion("in/" + name)
		}
	})
	f.putObject("in/overwritten", "third")
	f.waitForQueuedEvents(0)
	require.Equal(t, "in/link", f.hosts[0].runScript("find in -name link -type l"))
	require.Equal(t, "1000000000", f.hosts[0].runScript("stat -c %Y in/dated"))
	f.hosts[0].runScript("mv in/renamed moved")
	const private = "1001:1001 600"
	f.requirePermissions(map[string]string{
		"in/private": private, "in/read": private, "moved": private, "in/overwritten": private, "in/dated": "0:0 644",
	})
	f.hosts[0].requireContent("in/overwritten", "third")
}

func TestUnusedKeyKeepsThePermissionsThatItInherited(t *testing.T) {
	f := startClusterWithoutEagerImports(t, "700")
	f.importFromEvents(2, func() {
		f.putObject("in/plain", "body")
		f.putOverPrivateVersion("in/private")
	})
	f.hosts[0].runScript("chmod 755 in")
	f.runTool("sync", f.directory)
	f.startSuccessorCluster()
	f.requirePermissions(map[string]string{"in": "0:0 755", "in/plain": "0:0 600", "in/private": "1001:1001 600"})
}

func TestUnusedKeyKeepsItsPermissionsWhenItsDirectoryMoves(t *testing.T) {
	f := startClusterWithoutEagerImports(t, "755")
	f.importFromEvents(1, func() { f.putOverPrivateVersion("in/doc") })
	f.hosts[0].runScript("mv in moved")
	f.waitForObject("moved/doc", "second")
	require.Equal(t, "0100600", f.headObject("moved/doc").Metadata["file-permissions"])
	f.requirePermissions(map[string]string{"moved/doc": "1001:1001 600"})
}

func TestPermissionCheckReadsOnlyTheUnusedKeysThatReplacedAVersion(t *testing.T) {
	const keyCount = 50
	f := startClusterWithoutEagerImports(t, "755")
	f.importFromEvents(keyCount+1, func() {
		f.putOverPrivateVersion("in/doc")
		for index := range keyCount {
			f.putObject(fmt.Sprint("in/", index), "body")
		}
	})
	f.runTool("drain")
	require.Less(t, f.readCounter("duplexfs_verifications_total"), keyCount/2)
	f.deleteNoncurrentVersions()
	f.startSuccessorCluster()
	f.requirePermissions(map[string]string{"in/doc": "1001:1001 600", "in/0": "0:0 644"})
}

func TestLateEventOfAPrivateVersionVerifiesItsUnusedKey(t *testing.T) {
	skipUnlessRoot(t)
	f := startMinimalCluster(t)
	postEvent := f.startWebhook("--eager-import-rate=0", "--scan-rate=1")
	f.keepDirectoryListed()
	var lateEvent string
	key := "doc" + f.createUnverifiedKeys(1, func(suffix string) {
		f.setStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
		f.putObjectWithUserMetadata("doc"+suffix, "first", privateFileMetadata)
		lateEvent = f.formatEvent("ObjectCreated:Put", "doc"+suffix)
		f.setStoreFaults(control.Faults{})
		f.putObject("doc"+suffix, "second")
	})
	postEvent(lateEvent)
	f.deleteNoncurrentVersions()
	f.requirePermissions(map[string]string{key: "1001:1001 600"})
}

func TestRecoveryKeepsThePermissionsOfUnusedKeys(t *testing.T) {
	skipUnlessRoot(t)
	f := startPrivateCluster(t, devcluster.Config{
		Gateways: 3, Stores: 1, Hosts: 1, GatewayArgs: []string{"--eager-import-rate=0", "--scan-rate=1"},
	})
	f.runTool("node", "wait")
	f.cluster.Gateways[1].Stop() // From now on each commit reaches the survivor.
	f.hosts[0].runScript("mkdir -m 750 in")
	f.runTool("sync", f.directory)
	suffix := f.createUnverifiedKeys(2, func(suffix string) {
		f.putObject("in/plain"+suffix, "body")
		f.putOverPrivateVersion("in/private" + suffix)
	})
	plain, private := "in/plain"+suffix, "in/private"+suffix
	// The wider marker waits for the verification of both keys.
	f.applyToGateways(control.Rule{
		Action: control.Fail, Operations: []string{"HeadObject"}, KeyPrefix: f.bucket.Prefix + "in/p",
	})
	f.hosts[0].runScript("chmod 755 in")
	f.cluster.Gateways[2].Kill()
	f.setStoreFaults(control.Faults{})
	f.runTool("recover", "--lost", "2,3")
	f.waitForOutput(f.hosts[0], "cat "+plain, "body")
	f.requirePermissions(map[string]string{plain: "0:0 640", private: "1001:1001 600"})
}
