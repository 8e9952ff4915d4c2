package operations

import (
	"bufio"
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
