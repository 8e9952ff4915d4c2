package operations

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestAuditLogHasTheCurrentPathAndTheUser(t *testing.T) {
	logPath := filepath.Join(t.TempDir(), "audit.log")
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 2, GatewayArgs: append([]string{"--audit-log", logPath}, e2e.LongLease...),
	})
	f.RunPython(`
import os, sys
os.chdir(sys.argv[1])
for index in range(10):
    os.makedirs("open/a/b/c/d")
    with open("open/a/b/c/d/doc", "wb", 0) as file:
        file.write(b"body")
        os.fchmod(file.fileno(), 0o600)
    os.rename("open", f"closed{index}")
    os.remove(f"closed{index}/a/b/c/d/doc")`)
	records, err := os.ReadFile(logPath)
	require.NoError(t, err)
	requireRecord := func(action, directory string) {
		require.Regexp(t, fmt.Sprintf(`%q.*"uid":"%d","path":"[^"]*/%s/a/b/c/d/doc"`, action, os.Getuid(), directory),
			string(records))
	}
	for index := range 10 {
		requireRecord("delete", fmt.Sprint("closed", index))
	}
	requireRecord("create", "open")
	requireRecord("set attributes", "open")
}

func TestBlockedAuditLogStopsNoSaveAndLosesNoRecord(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.log")
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Hosts: 1, Stores: 1, GatewayArgs: append([]string{"--audit-log", path}, e2e.LongLease...),
	})
	// The open of a FIFO blocks in the kernel, as a write to a frozen volume does.
	require.NoError(t, syscall.Mkfifo(path+".fifo", 0o600))
	require.NoError(t, os.Rename(path+".fifo", path))
	f.WaitForClusterStatus(func(report *admin.Status) bool {
		f.Hosts[0].MustWriteFile("first", "saved")
		return strings.Contains(report.FormatHealth(), "writes to the audit log")
	})
	f.Hosts[0].MustWriteFile("second", "saved")

	reader, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, reader.SetReadDeadline(time.Now().Add(time.Minute)))
	for lines := bufio.NewScanner(reader); !strings.Contains(lines.Text(), "second"); {
		require.True(t, lines.Scan(), lines.Err())
	}
	f.WaitForClusterStatus(func(report *admin.Status) bool { return report.IsHealthy })
}
