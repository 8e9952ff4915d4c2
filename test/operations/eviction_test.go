package operations

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

// startEvictingCluster returns a cluster that evicts each row soon after its last use.
func startEvictingCluster(t *testing.T, hostCount int) *e2e.Fixture {
	return e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: hostCount,
		GatewayArgs: append([]string{"--state-limit=1KiB", "--shards=3"}, e2e.LongLease...),
	})
}

// createClaims saves 30 files in 3 directories, and returns them.
func createClaims(f *e2e.Fixture) e2e.Tree {
	files := e2e.Tree{}
	for index := range 30 {
		path := fmt.Sprintf("claims/c%d/d%d", index%3, index)
		files[path] = path
		f.PutObject(path, path)
	}
	f.WaitForTree(files)
	return files
}

// evictState returns once the gateway has nothing evictable left on its disk, and no page in its memory.
func evictState(f *e2e.Fixture) {
	f.T.Helper()
	// The path to a pinned file and the page index can stay resident. That is less than 4 files.
	const maxEvictableBytes = 2000
	f.RunTool("sync", "/")
	f.WaitUntil(func() error {
		state := gjson.Get(f.RunTool("status"), "state")
		evictableBytes := state.Get("resident_bytes").Int()
		for _, pinned := range state.Get("unevictable_bytes").Map() {
			evictableBytes -= pinned.Int()
		}
		if state.Get("measured_shards").Int() < 3 || state.Get("unevictable_bytes.unexported changes").Exists() ||
			state.Get("evicted_bytes").Int() < 5*maxEvictableBytes || evictableBytes > maxEvictableBytes {
			return fmt.Errorf("the state is %s", state.Raw)
		}
		return nil
	})
	f.RestartFirstGateway()
}

func TestEvictionKeepsEveryAttribute(t *testing.T) {
	f := startEvictingCluster(t, 2)
	createClaims(f)
	f.Hosts[0].RunScript(`cd claims; mkdir -m 750 private; chown 1001:1002 private
		echo saved > c0/temporary; mv c0/temporary c1/renamed; chmod 604 c0/d0; chown 7:8 c0/d3
		touch -d '2001-02-03 04:05:06.789' c0/d6; ln -s d0 c0/symlink; ln c1/d1 c1/link; mkfifo c2/fifo
		python3 -c 'import os; os.setxattr("c2/d2", "user.case", b"open")'`)
	f.ImportObject("claims/private/inherited", "object")
	f.Hosts[0].RunScript("chmod 755 claims/private") // An import would now give the file other permissions.
	const describeTree = `find claims -printf '%p %i %y %m %U %G %n %s %T@ %C@ %l\n' | sort
		python3 -c 'import os; print(os.getxattr("claims/c2/d2", "user.case"))'; cat claims/*/d* claims/*/renamed`
	// The times of a directory follow its last change with a delay.
	for _, directory := range []string{"claims", "claims/c0", "claims/c1", "claims/c2", "claims/private"} {
		f.ImportObject(directory+"/last", "object")
	}
	f.WaitUntil(func() error {
		_, err := f.Hosts[0].TryScript(`for path in claims claims/*/; do test ! "$path/last" -nt "$path"; done`)
		return err
	})
	f.RunTool("sync", "/")
	expected := f.Hosts[0].RunScript(describeTree)

	evictState(f)
	require.Equal(t, expected, f.Hosts[1].RunScript(describeTree))
	f.WaitUntil(func() error {
		state := gjson.Get(f.RunTool("status"), "state")
		if state.Get("measured_shards").Int() < 3 {
			return fmt.Errorf("the state is %s", state.Raw)
		}
		reasons := state.Get("unevictable_bytes").Map()
		for _, reason := range []string{"extended attributes", "hard links", "FIFOs and sockets"} {
			if !reasons[reason].Exists() {
				return fmt.Errorf("status does not report %s: %v", reason, reasons)
			}
		}
		return nil
	})
	command := exec.CommandContext(t.Context(), f.Cluster.Config.Binary, "status", "--cluster", f.Cluster.InfoPath())
	text, err := command.Output()
	require.NoError(t, err)
	require.Regexp(t, `State: +[\d.]+ KiB, limit 1.0 KiB, [\d.]+ KiB evicted`, string(text))
	require.Positive(t, gjson.Get(f.RunTool("fsck"), "evicted_pages").Int())
}

func TestDescriptorsAndLocksSurviveEviction(t *testing.T) {
	f := startEvictingCluster(t, 2)
	files := createClaims(f)
	writer := f.Hosts[0].StartWrite("claims/c0/d0", os.O_RDWR, "CLAIMS")
	reader := f.Hosts[0].OpenFile("claims/c1/d1", os.O_RDONLY)
	holder := f.Hosts[0].OpenFile("claims/c2/d2", os.O_RDWR)
	require.NoError(t, holder.Lock(fileagent.Lock{Kind: fileagent.POSIX}))
	directory := f.Hosts[0].OpenFile("claims/c1", os.O_RDONLY)

	evictState(f)
	contender := f.Hosts[1].OpenFile("claims/c2/d2", os.O_RDWR)
	require.ErrorIs(t, contender.Lock(fileagent.Lock{Kind: fileagent.POSIX, IsNonBlocking: true}), syscall.EAGAIN)
	require.NoError(t, holder.Close())
	require.NoError(t, contender.Lock(fileagent.Lock{Kind: fileagent.POSIX}))
	e2e.RequireHandleContent(t, reader, "claims/c1/d1")
	require.NoError(t, directory.Sync())
	require.NoError(t, writer.Close())
	files["claims/c0/d0"] = "CLAIMS/c0/d0"
	f.WaitForTree(files) // The save is no conflict copy.
}

func TestBothSidesChangeAnEvictedTree(t *testing.T) {
	f := startEvictingCluster(t, 1)
	files := createClaims(f)
	const readTime = "stat -c %y claims/c0"
	previousTime := f.Hosts[0].RunScript(readTime)

	evictState(f)
	files["claims/c0/new"], files["claims/c1/d1"] = "new", "overwritten"
	f.PutObject("claims/c0/new", "new")
	f.PutObject("claims/c1/d1", "overwritten")
	f.DeleteObject("claims/c2/d2")
	delete(files, "claims/c2/d2")
	f.WaitUntil(func() error { // Only the event can have changed it.
		if f.Hosts[0].RunScript(readTime) == previousTime {
			return fmt.Errorf("the directory still has time %s", previousTime)
		}
		return nil
	})
	f.WaitForTree(files)

	evictState(f)
	f.Hosts[0].RequireFailure("rmdir claims/c1", "Directory not empty")
	f.Hosts[0].RequireFailure("set -o noclobber; echo > claims/c2/d5", "cannot overwrite existing file")
	f.Hosts[0].RunScript("mv claims archive")
	moved := e2e.Tree{}
	for path, content := range files {
		moved["archive"+strings.TrimPrefix(path, "claims")] = content
	}
	f.WaitForTree(moved)
}

// listPages returns the version of each page, by its name.
func listPages(f *e2e.Fixture) (client *s3client.Client, versions map[string][]s3client.Version) {
	client = s3client.New(&f.Cluster.Info, ".duplexfs/evicted/")
	versions, err := client.ListVersions(f.T.Context())
	require.NoError(f.T, err)
	return client, versions
}

func TestReplacedPagesLeaveTheBucket(t *testing.T) {
	f := startEvictingCluster(t, 1)
	createClaims(f)
	evictState(f)
	f.Hosts[0].RunScript("chmod -R o-r claims")
	evictState(f)
	f.WaitUntil(func() error {
		_, versions := listPages(f)
		pageCount := gjson.Get(f.RunTool("status"), "state.evicted_pages").Int()
		if int64(len(versions)) != pageCount {
			return fmt.Errorf("the bucket has %d pages, and the gateway uses %d", len(versions), pageCount)
		}
		return nil
	})
}

// destroyPages deletes each page permanently, and returns their bodies.
func destroyPages(f *e2e.Fixture) map[string][]byte {
	f.Cluster.Gateways[0].Kill()
	client, versions := listPages(f)
	bodies := map[string][]byte{}
	for name, history := range versions {
		body, err := client.GetObject(f.T.Context(), name, "")
		require.NoError(f.T, err)
		require.NotContains(f.T, string(body), "claims", "a page must not reveal names")
		bodies[name] = body
		_, err = client.SDK.DeleteObject(f.T.Context(), &s3.DeleteObjectInput{
			Bucket: client.Bucket, Key: client.GetFullKey(name), VersionId: aws.String(history[0].ID),
		})
		require.NoError(f.T, err)
	}
	require.NoError(f.T, f.Cluster.Gateways[0].Restart(f.T.Context()))
	return bodies
}

func TestLostPageIsAnErrorUntilItIsPutBack(t *testing.T) {
	f := startEvictingCluster(t, 1)
	files := createClaims(f)
	evictState(f)
	bodies := destroyPages(f)
	f.Hosts[0].RequireFailure("cat claims/*/*", "Input/output error")
	requireToolFailure(f, "of the evicted state is lost", "fsck")

	client, _ := listPages(f)
	for name, body := range bodies {
		_, err := client.PutObject(t.Context(), name, body)
		require.NoError(t, err)
	}
	f.WaitForTree(files)
	f.RunTool("fsck")
}

func TestDeletedAndOverwrittenPagesBecomeCurrentAgain(t *testing.T) {
	f := startEvictingCluster(t, 1)
	createClaims(f)
	evictState(f)
	f.Cluster.Gateways[0].Kill()
	client, versions := listPages(f)
	for name := range versions {
		_, err := client.PutObject(t.Context(), name, []byte("from a backup"))
		require.NoError(t, err)
		_, err = client.DeleteObject(t.Context(), name)
		require.NoError(t, err)
	}
	require.NoError(t, f.Cluster.Gateways[0].Restart(t.Context()))
	f.WaitUntil(func() error {
		_, versions := listPages(f)
		intactCount := 0
		for _, history := range versions {
			if len(history) == 1 {
				intactCount++
			}
		}
		report := f.RunTool("status")
		pageCount := gjson.Get(report, "state.evicted_pages").Int()
		if int64(intactCount) < pageCount || !strings.Contains(report, "has been restored") {
			return fmt.Errorf("%d of %d pages are current: %s", intactCount, pageCount, report)
		}
		return nil
	})
	f.RunTool("fsck")
}

func TestRecoveryRebuildsTheStateWithoutItsPages(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: []string{"--state-limit=1KiB", "--shards=3", "--lease=3s"},
	})
	files := createClaims(f)
	f.Hosts[0].RunScript(`python3 -c 'import os; os.setxattr("claims/c2/d2", "user.case", b"open")'`)
	evictState(f)
	destroyPages(f)
	requireToolFailure(f, "of the evicted state is lost", "fsck")
	f.RunTool("recover")
	f.WaitForTree(files)
	const readAttribute = `python3 -c 'import os; print(os.getxattr("claims/c2/d2", "user.case").decode())'`
	require.Equal(t, "open", f.Hosts[0].RunScript(readAttribute))
}

// The scan omits an evicted directory, so only the check of its listing finds the key.
func TestListingOfAnEvictedDirectoryHealsALostEventBelowARenamedOne(t *testing.T) {
	f := startEvictingCluster(t, 1)
	createClaims(f)
	f.Hosts[0].RunScript("for n in first second third; do mkdir -p claims/$n/nested; mv claims/$n claims/$n.new; done")
	gateway := f.Cluster.Gateways[0]
	gateway.Args = append(gateway.Args, "--scan-rate=1") // A listing can make the directory resident for a scan.
	evictState(f)
	f.WaitForMeasuredFeed()
	// The checks and the first scan that follow the restart can find two keys.
	for _, name := range []string{"first", "second", "third"} {
		key := fmt.Sprintf("claims/%s/nested/%s.pdf", name, name)
		f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
		f.PutObject(key, "body")
		f.SetStoreFaults(control.Faults{})
		f.WaitForOutput(f.Hosts[0], "find claims -name "+name+".pdf", key)
	}
}

// The host has not listed the new subdirectory, and the scan omits it, so only the check of its parent finds the key.
func TestListingHealsALostEventInAnEvictedSubdirectoryThatAppearsAfterIt(t *testing.T) {
	f := startEvictingCluster(t, 1)
	createClaims(f)
	gateway := f.Cluster.Gateways[0]
	gateway.Args = append(gateway.Args, "--scan-rate=1") // A scan could find the subdirectory before its eviction.
	evictState(f)
	f.WaitForMeasuredFeed()
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	f.PutObject("claims/new/lost.pdf", "body")
	f.SetStoreFaults(control.Faults{})
	f.Hosts[0].RunScript("ls claims")
	f.PutObject("claims/new/announced.pdf", "body")
	for index := range 30 { // These rows exceed the limit of each shard.
		f.PutObject(fmt.Sprintf("claims/later%d/document", index), "body")
	}
	f.WaitForOutput(f.Hosts[0], "ls claims | grep -x new || true", "new")

	// A lookup in the subdirectory would schedule a check of its own, so the test observes the gateway's request.
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{
		{Action: control.Hold, Operations: []string{"ListObjectVersions"}, KeySuffix: "claims/new/"},
	}})
	f.WaitForHeldRequests(true)
	f.SetStoreFaults(control.Faults{})
	f.WaitForOutput(f.Hosts[0], "find claims -name lost.pdf", "claims/new/lost.pdf")
}
