package admin_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/recovery"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func (f *fixture) runScriptAsUser(host int, uid, script string) {
	f.t.Helper()
	f.runScript(host, `setpriv --reuid "$1" --regid "$1" --clear-groups bash -ec "$2"`, uid, script)
}

// markTime returns a time after every version so far, and before the race window of any later one.
func (f *fixture) markTime() string {
	f.requireCommand("sync", "/")
	moment := time.Now()
	time.Sleep(4 * time.Second)
	return moment.Format(time.RFC3339Nano)
}

func TestHistoryAndAuditLogNameTheAuthorOfEachChange(t *testing.T) {
	if t.Parallel(); os.Geteuid() != 0 {
		t.Skip("only root can act as other users")
	}
	auditLog := filepath.Join(t.TempDir(), "audit.log")
	f := startFixture(t, devcluster.Config{Gateways: 2, Stores: 1, Hosts: 2, GatewayArgs: []string{"--audit-log", auditLog}})
	f.runScript(0, "mkdir -m 777 a b")
	f.runScriptAsUser(0, "1001", "umask 0; echo 1 >a/x")
	f.requireCommand("sync", "a")
	f.runScriptAsUser(1, "1002", "echo 2 >>a/x")
	f.requireCommand("sync", "a")
	exported, err := f.bucket.Head(t.Context(), "a/x", "")
	require.NoError(t, err)
	require.Equal(t, "1002@h1", exported.Metadata.User["duplexfs-author"])
	_, err = f.bucket.Put(t.Context(), "a/x", &exported.Metadata, bucket.Condition{Unconditional: true}, []byte("copied metadata"))
	require.NoError(t, err)
	f.requireCommand("sync", "a")
	f.runScriptAsUser(0, "1003", `echo three >$'b/line\nbreak'; mv -f b/line* a/x`)
	f.requireCommand("sync", "a")
	f.runScriptAsUser(1, "1004", "rm -f a/x")
	f.requireCommand("sync", "a")
	f.denyExports("a/")
	f.runScriptAsUser(0, "1005", "echo fifth save >a/x")

	var versions []string
	for _, version := range getReport[admin.History](f, "history", "a/x").Versions {
		require.WithinDuration(t, time.Now(), version.Time, 10*time.Minute)
		versions = append(versions, fmt.Sprintf("%s %s@%s %d %t", version.Side, version.UID, version.Host, version.Size, version.IsDelete))
	}
	require.Equal(t, []string{
		"file 1005@h0 11 false", " @ 0 true", "file 1003@h0 6 false", "object @ 15 false", "file 1002@h1 4 false", "file 1001@h0 2 false",
	}, versions)
	require.Regexp(t, `h0 +1005.* not exported yet\n.* deleted .*\n.* file +h0 +1003.*\nOlder versions exist`, f.requireCommand("history", "a/x", "--limit", "3"))
	f.requireCommandError("no version", "history", "a/y")

	content, err := os.ReadFile(auditLog)
	require.NoError(t, err)
	var changes []string
	for line := range strings.Lines(string(content)) {
		var change recovery.AuditedChange
		require.NoError(t, json.Unmarshal([]byte(line), &change))
		changes = append(changes, strings.TrimSpace(fmt.Sprintf("%s@%s %s %s %s", change.UID, change.Host, change.Action, change.Path, change.NewPath)))
	}
	require.Subset(t, changes, []string{
		"0@h0 create a", "1001@h0 save a/x", "1002@h1 save a/x", "1003@h0 save b/line\nbreak", "1003@h0 rename b/line\nbreak a/x", "1004@h1 delete a/x", "1005@h0 save a/x",
	})

	require.NoError(t, os.Rename(auditLog, auditLog+".1"))
	f.waitForText(`"msg":"delete".*"path":"b/c"`, func() string {
		_, _ = f.runProgram("bash", f.makeScriptArguments(0, "mkdir b/c; rmdir b/c")...)
		content, _ := os.ReadFile(auditLog)
		return string(content)
	})
}

func TestRestoreBringsBackADeletedTreeWithItsAttributes(t *testing.T) {
	if t.Parallel(); os.Geteuid() != 0 {
		t.Skip("only root can change owners")
	}
	f := startFixture(t, smallCluster)
	f.runScript(0, `mkdir -p top/tree/{empty,sub}; cd top; chown 3:4 .; chmod 710 .; cd tree; echo a >sub/a; : >zero; seq 2000000 >large; ln -s sub/a link
		echo file >replaced; echo early >removed-before; echo other >../tree2; chown -R 7:8 .; chmod 750 . sub; chmod 1700 empty; chmod 600 sub/a replaced`)
	f.markTime()
	f.putObject("top/tree/replaced", "object")
	f.runScript(0, "rm top/tree/removed-before")
	moment := f.markTime()
	const describeTree = `stat -c %u:%g:%a top; find top/tree -printf '%p %y %U:%G %m %l\n' | sort; find top/tree -type f | sort | xargs sha256sum`
	expected := f.runScript(0, describeTree)
	f.runScript(0, "echo later >top/tree/sub/a; echo later >top/tree/created-after")
	f.requireCommand("sync", "top")
	f.runScript(0, "rm -r top")

	require.Regexp(t, `(?s)undelete .* top/tree/empty/\n.*To restore: 9\.`, f.requireCommand("restore", "top/tree", "--at", moment, "--dry-run"))
	require.Empty(t, f.runScript(0, "ls"))
	f.denyExports("top/tree/zero")
	f.requireCommandError("keys that could not be restored: 1", "restore", "top/tree", "--at", moment)
	f.setStoreFaults(control.Faults{})
	require.Contains(t, f.requireCommand("restore", filepath.Join(f.Hosts[0].MountPath, "top/tree"), "--at", moment), "Restored: 1. Unchanged: 7.")
	require.Equal(t, expected, f.runScript(0, describeTree))
	require.Equal(t, "tree", f.runScript(0, "ls top"))
	f.requireCommand("fsck", "--content")
}

func TestRestoreRevertsFilesAndKeepsWhatItReplaces(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallCluster)
	f.runScript(0, "mkdir d; echo good | tee d/busy d/x")
	moment := f.markTime()
	var writers errgroup.Group
	writers.SetLimit(16)
	for range 1100 { // the versions of this key span two pages
		writers.Go(func() error {
			_, err := f.bucket.Put(t.Context(), "d/busy", nil, bucket.Condition{Unconditional: true}, []byte("bad"))
			return err
		})
	}
	require.NoError(t, writers.Wait())
	f.runScript(0, "echo bad >d/x; echo new >d/y")
	f.requireCommand("restore", "/", "--at", moment)
	require.Equal(t, "good\ngood\nnew", f.runScript(0, "cat d/{busy,x,y}"))

	versions := getReport[admin.History](f, "history", "d/x").Versions
	require.Equal(t, "admin", versions[0].Host)
	f.requireCommand("restore", "d/x", "--version", string(versions[1].ID))
	require.Equal(t, "bad", f.runScript(0, "cat d/x"))

	f.requireCommandError("give either --at or --version", "restore", "d/x")
	f.requireCommandError(`--at is "yesterday"`, "restore", "d/x", "--at", "yesterday")
	f.requireCommandError("in the future", "restore", "d/x", "--at", "-1h")
	f.requireCommandError("no such version", "restore", "d/x", "--at", "24h")
	f.requireCommandError("no such version", "restore", "mistyped", "--at", moment)
}
