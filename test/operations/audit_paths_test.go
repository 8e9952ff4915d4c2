package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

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
