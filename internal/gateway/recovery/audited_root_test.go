package recovery_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/recovery"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestReportNamesAnAuditedChangeOfTheRootDirectory(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "audit.log")
	f := admintest.StartFixture(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: []string{"--audit-log", path},
	})
	f.RunScript(0, "chmod 700 .")
	f.WaitForText("set attributes", func() string {
		content, _ := os.ReadFile(path) // The first record creates it.
		return string(content)
	})
	auditLog, err := os.Open(path)
	require.NoError(t, err)
	defer auditLog.Close()
	report := &recovery.Report{Shards: []recovery.RecoveredShard{{Shard: model.RootParent.Home()}}}
	require.NoError(t, report.AddAuditLog(auditLog))
	require.Len(t, report.DoubtfulChanges, 1)
	require.Equal(t, "/", report.DoubtfulChanges[0].Path)
}
