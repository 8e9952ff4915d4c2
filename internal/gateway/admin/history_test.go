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

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/recovery"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestHistoryAndAuditLogNameTheAuthorOfEachChange(t *testing.T) {
	if t.Parallel(); os.Geteuid() != 0 {
		t.Skip("only root can act as other users")
	}
	auditLog := filepath.Join(t.TempDir(), "audit.log")
	f := admintest.StartFixture(t, devcluster.Config{
		Gateways: 2, Stores: 1, Hosts: 2, GatewayArgs: []string{"--audit-log", auditLog},
	})
	f.RunScript(0, "mkdir -m 777 a b")
	runScriptAsUser(f, 0, "1001", "umask 0; echo 1 >a/x")
	f.RequireCommand("sync", "a")
	runScriptAsUser(f, 1, "1002", "echo 2 >>a/x")
	f.RequireCommand("sync", "a")
	exported, err := f.Bucket.Head(t.Context(), "a/x", "")
	require.NoError(t, err)
	require.Equal(t, "1002@h1", exported.Metadata.User["duplexfs-author"])
	_, err = f.Bucket.Put(t.Context(), "a/x", &exported.Metadata, bucket.Condition{Unconditional: true},
		[]byte("copied metadata"))
	require.NoError(t, err)
	f.RequireCommand("sync", "a")
	runScriptAsUser(f, 0, "1003", `echo three >$'b/line\nbreak'; mv -f b/line* a/x`)
	f.RequireCommand("sync", "a")
	runScriptAsUser(f, 1, "1004", "rm -f a/x")
	f.RequireCommand("sync", "a")
	f.DenyExports("a/")
	runScriptAsUser(f, 0, "1005", "echo fifth save >a/x")

	var versions []string
	for _, version := range admintest.GetReport[admin.History](f, "history", "a/x").Versions {
		require.WithinDuration(t, time.Now(), version.Time, 10*time.Minute)
		versions = append(versions,
			fmt.Sprintf("%s %s@%s %d %t", version.Side, version.UID, version.Host, version.Size, version.IsDelete))
	}
	require.Equal(t, []string{
		"file 1005@h0 11 false", " @ 0 true", "file 1003@h0 6 false", "object @ 15 false", "file 1002@h1 4 false",
		"file 1001@h0 2 false",
	}, versions)
	require.Regexp(t, `h0 +1005.* not exported yet\n.* deleted .*\n.* file +h0 +1003.*\nOlder versions exist`,
		f.RequireCommand("history", "a/x", "--limit", "3"))
	f.RequireCommandError("no version", "history", "a/y")

	content, err := os.ReadFile(auditLog)
	require.NoError(t, err)
	var changes []string
	for line := range strings.Lines(string(content)) {
		var change recovery.AuditedChange
		require.NoError(t, json.Unmarshal([]byte(line), &change))
		changes = append(changes, strings.TrimSpace(fmt.Sprintf("%s@%s %s %s %s", change.UID, change.Host, change.Action,
			change.Path, change.NewPath)))
	}
	require.Subset(t, changes, []string{
		"0@h0 create a", "1001@h0 save a/x", "1002@h1 save a/x", "1003@h0 save b/line\nbreak",
		"1003@h0 rename b/line\nbreak a/x", "1004@h1 delete a/x", "1005@h0 save a/x",
	})

	require.NoError(t, os.Rename(auditLog, auditLog+".1"))
	f.WaitForText(`"msg":"delete".*"path":"b/c"`, func() string {
		_, _ = f.RunProgram("bash", f.MakeScriptArguments(0, "mkdir b/c; rmdir b/c")...)
		content, _ := os.ReadFile(auditLog)
		return string(content)
	})
}

func runScriptAsUser(f *admintest.Fixture, host int, uid, script string) {
	f.T.Helper()
	f.RunScript(host, `setpriv --reuid "$1" --regid "$1" --clear-groups bash -ec "$2"`, uid, script)
}
