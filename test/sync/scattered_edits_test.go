package sync

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// editRecords sets the first byte of each record of path to X, saves after each recordsPerSave, and returns the new
// content.
func editRecords(p *e2e.Process, path, base string, recordBytes, recordsPerSave int) string {
	p.T.Helper()
	for start := 0; start < len(base); start += recordBytes * recordsPerSave {
		p.RunScript(fmt.Sprintf(`python3 -c '
import os
descriptor = os.open("%s", os.O_WRONLY)
for offset in range(%d, %d, %d):
    os.pwrite(descriptor, b"X", offset)
os.fsync(descriptor)'`, path, start, min(start+recordBytes*recordsPerSave, len(base)), recordBytes))
	}
	edited := []byte(base)
	for offset := 0; offset < len(edited); offset += recordBytes {
		edited[offset] = 'X'
	}
	return string(edited)
}

func TestScatteredEditsUnderALongKeySurviveARenameBetweenShards(t *testing.T) {
	const recordBytes, recordCount = 20, 36_000
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 3, Stores: 1, GatewayArgs: e2e.LongLease})
	directory := strings.Repeat(strings.Repeat("d", 220)+"/", 4)
	host, base := f.Hosts[0], e2e.GenerateContent(1, recordBytes*recordCount)
	host.RunScript("mkdir -p " + directory)
	f.ImportObject(directory+"records", base)
	releaseExports := f.HoldExports("")
	edited := editRecords(host, directory+"records", base, recordBytes, recordCount/3)
	// Consecutive renames make it certain that one has its target on another shard.
	source := directory + "records"
	for index := range 4 {
		target := fmt.Sprintf("%sdone%d/records", directory[:221*index], index)
		host.RunScript(fmt.Sprintf("mkdir $(dirname %s); mv %s %s; rmdir --ignore-fail-on-non-empty $(dirname %s)", target,
			source, target, source))
		source = target
	}
	releaseExports()
	f.WaitForObject(source, edited)
	f.Hosts[1].RequireContent(source, edited)
}

func TestSaveWaitsForTheExportOfALongExtentList(t *testing.T) {
	const recordBytes, recordCount = 10, 36_000
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease, MountArgs: []string{"--timeout=10s"},
	})
	host, base := f.Hosts[0], e2e.GenerateContent(1, recordBytes*recordCount)
	f.ImportObject("records", base)
	releaseExports := f.HoldExports("")
	edited := editRecords(host, "records", base, recordBytes, recordCount/3)
	const script = "printf Y | dd of=records conv=notrunc,fsync status=none"
	_, err := host.TryScript(script)
	require.ErrorContains(t, err, "Input/output error", "a save was added to %d unexported extents", 2*recordCount)

	releaseExports()
	f.WaitUntil(func() error {
		_, err := host.TryScript(script)
		return err
	})
	f.WaitForObject("records", "Y"+edited[1:])
}

func TestExportOfScatteredEditsReadsTheBaseInFewRequests(t *testing.T) {
	const recordBytes, recordCount = 100, 3000
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	base := e2e.GenerateContent(1, recordBytes*recordCount)
	f.ImportObject("records", base)
	f.WaitForObject("records", editRecords(f.Hosts[0], "records", base, recordBytes, recordCount))
	statistics, err := f.Cluster.StoreAdmin().GetStatistics(t.Context())
	require.NoError(t, err)
	require.Less(t, statistics.Requests[f.Cluster.Gateways[0].AccessKey]["GetObject"], int64(recordCount/3))
}

func TestScatteredEditsOfAFileWithManyNames(t *testing.T) {
	const linkCount, fileBytes = 255, 20_000
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	base := e2e.GenerateContent(1, fileBytes)
	f.Hosts[0].MustWriteFile("records", base)
	f.Hosts[0].RunScript(fmt.Sprintf("for index in $(seq %d); do ln records link$index; done", linkCount))
	edited := editRecords(f.Hosts[0], "records", base, 2, fileBytes)
	f.WaitForObject(fmt.Sprint("link", linkCount), edited)
	var peakKilobytes int
	_, err := fmt.Sscan(f.Hosts[0].RunScript(fmt.Sprintf("awk '/VmHWM/ {print $2}' /proc/%d/status",
		f.Cluster.Gateways[0].PID())), &peakKilobytes)
	require.NoError(t, err)
	require.Less(t, peakKilobytes, 512<<10, "peak memory of the gateway in KiB")
}
