package test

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

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

// startEvictingCluster returns a cluster that evicts each row soon after its last use.
func startEvictingCluster(t *testing.T, hostCount int) *fixture {
	return startPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: hostCount,
		GatewayArgs: append([]string{"--state-limit=1KiB", "--shards=3"}, longLease...),
	})
}

// createClaims saves 30 files in 3 directories, and returns them.
func (f *fixture) createClaims() tree {
	files := tree{}
	for index := range 30 {
		path := fmt.Sprintf("claims/c%d/d%d", index%3, index)
		files[path] = path
		f.putObject(path, path)
	}
	f.waitForTree(files)
	return files
}

// evictState returns once the gateway has nothing evictable left on its disk, and no page in its memory.
func (f *fixture) evictState() {
	f.t.Helper()
	// The path to a pinned file and the page index can stay resident. That is less than 4 files.
	const maxEvictableBytes = 2000
	f.runTool("sync", "/")
	f.waitUntil(func() error {
		state := gjson.Get(f.runTool("status"), "state")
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
	f.restartFirstGateway()
}

func TestEvictionKeepsEveryAttribute(t *testing.T) {
	f := startEvictingCluster(t, 2)
	f.createClaims()
	f.hosts[0].runScript(`cd claims; mkdir -m 750 private; chown 1001:1002 private
		echo saved > c0/temporary; mv c0/temporary c1/renamed; chmod 604 c0/d0; chown 7:8 c0/d3
		touch -d '2001-02-03 04:05:06.789' c0/d6; ln -s d0 c0/symlink; ln c1/d1 c1/link; mkfifo c2/fifo
		python3 -c 'import os; os.setxattr("c2/d2", "user.case", b"open")'`)
	f.importObject("claims/private/inherited", "object")
	f.hosts[0].runScript("chmod 755 claims/private") // An import would now give the file other permissions.
	const describeTree = `find claims -printf '%p %i %y %m %U %G %n %s %T@ %C@ %l\n' | sort
		python3 -c 'import os; print(os.getxattr("claims/c2/d2", "user.case"))'; cat claims/*/d* claims/*/renamed`
	// The times of a directory follow its last change with a delay.
	for _, directory := range []string{"claims", "claims/c0", "claims/c1", "claims/c2", "claims/private"} {
		f.importObject(directory+"/last", "object")
	}
	f.waitUntil(func() error {
		_, err := f.hosts[0].tryScript(`for path in claims claims/*/; do test ! "$path/last" -nt "$path"; done`)
		return err
	})
	f.runTool("sync", "/")
	expected := f.hosts[0].runScript(describeTree)

	f.evictState()
	require.Equal(t, expected, f.hosts[1].runScript(describeTree))
	f.waitUntil(func() error {
		state := gjson.Get(f.runTool("status"), "state")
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
	command := exec.CommandContext(t.Context(), f.cluster.Config.Binary, "status", "--cluster", f.cluster.InfoPath())
	text, err := command.Output()
	require.NoError(t, err)
	require.Regexp(t, `State: +[\d.]+ KiB, limit 1.0 KiB, [\d.]+ KiB evicted`, string(text))
	require.Positive(t, gjson.Get(f.runTool("fsck"), "evicted_pages").Int())
}

func TestDescriptorsAndLocksSurviveEviction(t *testing.T) {
	f := startEvictingCluster(t, 2)
	files := f.createClaims()
	writer := f.hosts[0].startWrite("claims/c0/d0", os.O_RDWR, "CLAIMS")
	reader := f.hosts[0].openFile("claims/c1/d1", os.O_RDONLY)
	holder := f.hosts[0].openFile("claims/c2/d2", os.O_RDWR)
	require.NoError(t, holder.Lock(fileagent.Lock{Kind: fileagent.POSIX}))
	directory := f.hosts[0].openFile("claims/c1", os.O_RDONLY)

	f.evictState()
	contender := f.hosts[1].openFile("claims/c2/d2", os.O_RDWR)
	require.ErrorIs(t, contender.Lock(fileagent.Lock{Kind: fileagent.POSIX, IsNonBlocking: true}), syscall.EAGAIN)
	require.NoError(t, holder.Close())
	require.NoError(t, contender.Lock(fileagent.Lock{Kind: fileagent.POSIX}))
	requireHandleContent(t, reader, "claims/c1/d1")
	require.NoError(t, directory.Sync())
	require.NoError(t, writer.Close())
	files["claims/c0/d0"] = "CLAIMS/c0/d0"
	f.waitForTree(files) // The save is no conflict copy.
}

func TestBothSidesChangeAnEvictedTree(t *testing.T) {
	f := startEvictingCluster(t, 1)
	files := f.createClaims()
	const readTime = "stat -c %y claims/c0"
	previousTime := f.hosts[0].runScript(readTime)

	f.evictState()
	files["claims/c0/new"], files["claims/c1/d1"] = "new", "overwritten"
	f.putObject("claims/c0/new", "new")
	f.putObject("claims/c1/d1", "overwritten")
	f.deleteObject("claims/c2/d2")
	delete(files, "claims/c2/d2")
	f.waitUntil(func() error { // Only the event can have changed it.
		if f.hosts[0].runScript(readTime) == previousTime {
			return fmt.Errorf("the directory still has time %s", previousTime)
		}
		return nil
	})
	f.waitForTree(files)

	f.evictState()
	f.hosts[0].requireFailure("rmdir claims/c1", "Directory not empty")
	f.hosts[0].requireFailure("set -o noclobber; echo > claims/c2/d5", "cannot overwrite existing file")
	f.hosts[0].runScript("mv claims archive")
	moved := tree{}
	for path, content := range files {
		moved["archive"+strings.TrimPrefix(path, "claims")] = content
	}
	f.waitForTree(moved)
}

// listPages returns the version of each page, by its name.
func (f *fixture) listPages() (client *s3client.Client, versions map[string][]s3client.Version) {
	client = s3client.New(&f.cluster.Info, ".duplexfs/evicted/")
	versions, err := client.ListVersions(f.t.Context())
	require.NoError(f.t, err)
	return client, versions
}

func TestReplacedPagesLeaveTheBucket(t *testing.T) {
	f := startEvictingCluster(t, 1)
	f.createClaims()
	f.evictState()
	f.hosts[0].runScript("chmod -R o-r claims")
	f.evictState()
	f.waitUntil(func() error {
		_, versions := f.listPages()
		pageCount := gjson.Get(f.runTool("status"), "state.evicted_pages").Int()
		if int64(len(versions)) != pageCount {
			return fmt.Errorf("the bucket has %d pages, and the gateway uses %d", len(versions), pageCount)
		}
		return nil
	})
}

// destroyPages deletes each page permanently, and returns their bodies.
func (f *fixture) destroyPages() map[string][]byte {
	f.cluster.Gateways[0].Kill()
	client, versions := f.listPages()
	bodies := map[string][]byte{}
	for name, history := range versions {
		body, err := client.GetObject(f.t.Context(), name, "")
		require.NoError(f.t, err)
		require.NotContains(f.t, string(body), "claims", "a page must not reveal names")
		bodies[name] = body
		_, err = client.SDK.DeleteObject(f.t.Context(), &s3.DeleteObjectInput{
			Bucket: client.Bucket, Key: client.GetFullKey(name), VersionId: aws.String(history[0].ID),
		})
		require.NoError(f.t, err)
	}
	require.NoError(f.t, f.cluster.Gateways[0].Restart(f.t.Context()))
	return bodies
}

func TestLostPageIsAnErrorUntilItIsPutBack(t *testing.T) {
	f := startEvictingCluster(t, 1)
	files := f.createClaims()
	f.evictState()
	bodies := f.destroyPages()
	f.hosts[0].requireFailure("cat claims/*/*", "Input/output error")
	f.requireToolFailure("of the evicted state is lost", "fsck")

	client, _ := f.listPages()
	for name, body := range bodies {
		_, err := client.PutObject(t.Context(), name, body)
		require.NoError(t, err)
	}
	f.waitForTree(files)
	f.runTool("fsck")
}

func TestRecoveryRebuildsTheStateWithoutItsPages(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: []string{"--state-limit=1KiB", "--shards=3", "--lease=3s"},
	})
	files := f.createClaims()
	f.hosts[0].runScript(`python3 -c 'import os; os.setxattr("claims/c2/d2", "user.case", b"open")'`)
	f.evictState()
	f.destroyPages()
	f.requireToolFailure("of the evicted state is lost", "fsck")
	f.runTool("recover")
	f.waitForTree(files)
	const readAttribute = `python3 -c 'import os; print(os.getxattr("claims/c2/d2", "user.case").decode())'`
	require.Equal(t, "open", f.hosts[0].runScript(readAttribute))
}
