package nfs

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// runCommand returns the standard output of a command of the product.
func (f *fixture) runCommand(arguments ...string) ([]byte, error) {
	arguments = append(arguments, "--cluster", f.cluster.InfoPath())
	return exec.CommandContext(f.Context(), devclustertest.BuildBinary(f), arguments...).Output()
}

func (f *fixture) waitForOutput(expected string, arguments ...string) {
	f.Helper()
	f.waitUntil(func() error {
		output, err := f.runCommand(arguments...)
		if err == nil && !strings.Contains(string(output), expected) {
			err = fmt.Errorf("the output of %v lacks %q: %s", arguments, expected, output)
		}
		return err
	})
}

func (f *fixture) fetchMetrics(gatewayIndex int) (string, error) {
	response, err := http.Get("http://" + f.cluster.Gateways[gatewayIndex].HTTPAddress + "/metrics")
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

// waitForUnpublishedFile waits until status lists name for hostName, or with "" until it does not list name.
func (f *fixture) waitForUnpublishedFile(name, hostName string) {
	f.Helper()
	f.waitUntil(func() error {
		output, _ := f.runCommand("status", "--json") // It also has a report if the cluster is not healthy.
		var report struct {
			Files []admin.UnpublishedFile `json:"unpublished_files"`
		}
		err := json.Unmarshal(output, &report)
		index := slices.IndexFunc(report.Files,
			func(file admin.UnpublishedFile) bool { return file.Path == f.name+"/"+name })
		if err == nil && (index < 0 && hostName != "" || index >= 0 && report.Files[index].Host != hostName) {
			err = fmt.Errorf("status lists %v, expected host %q for %s", report.Files, hostName, name)
		}
		return err
	})
}

func TestOperatorCommandsShowAnNFSHost(t *testing.T) {
	f := newFixture(t)
	f.writeFile("ledger", "saved")
	h := f.mountHost(0)
	hostName := "nfs-127.0.0.1-" + filepath.Base(h.Path)
	h.runSource(`
		ledger = os.open("ledger", os.O_RDWR)
		fcntl.lockf(ledger, fcntl.LOCK_EX)
		os.write(ledger, b"draft")
		os.fsync(ledger)`)
	f.waitForUnpublishedFile("ledger", hostName)
	f.waitForOutput(hostName, "locks", "list")
	f.waitForOutput(hostName, "top", "--limit", "100")
	require.Regexp(t, "an NFS client has connected.*"+hostName, f.cluster.Gateways[0].ReadLogTail(100_000))
	metrics, err := f.fetchMetrics(0)
	require.NoError(t, err)
	require.Regexp(t, `duplexfs_nfs_clients [1-9]`, metrics)
	require.Regexp(t, `duplexfs_nfs_operations_total{operation="LOCK"} [1-9]`, metrics)
	h.runSource(`fcntl.lockf(ledger, fcntl.LOCK_UN)`)
	f.waitForUnpublishedFile("ledger", "")
	h.runSource(`os.close(ledger)`)
}
