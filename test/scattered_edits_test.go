package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// editRecords sets the first byte of each record of path to X, saves after each recordsPerSave, and returns the new content.
func (p *process) editRecords(path, base string, recordBytes, recordsPerSave int) string {
	p.t.Helper()
	for start := 0; start < len(base); start += recordBytes * recordsPerSave {
		p.runScript(fmt.Sprintf(`python3 -c '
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
	f := startPrivateCluster(t, devcluster.Config{Gateways: 3, Stores: 1, GatewayArgs: longLease})
	directory := strings.Repeat(strings.Repeat("d", 220)+"/", 4)
	host, base := f.hosts[0], generateContent(1, recordBytes*recordCount)
	host.runScript("mkdir -p " + directory)
	f.importObject(directory+"records", base)
	releaseExports := f.holdExports("")
	edited := host.editRecords(directory+"records", base, recordBytes, recordCount/3)
	// Consecutive renames make it certain that one has its target on another shard.
	source := directory + "records"
	for index := range 4 {
		target := fmt.Sprintf("%sdone%d/records", directory[:221*index], index)
		host.runScript(fmt.Sprintf("mkdir $(dirname %s); mv %s %s; rmdir --ignore-fail-on-non-empty $(dirname %s)", target, source, target, source))
		source = target
	}
	releaseExports()
	f.waitForObject(source, edited)
	f.hosts[1].requireContent(source, edited)
}

func TestSaveWaitsForTheExportOfALongExtentList(t *testing.T) {
	const recordBytes, recordCount = 10, 36_000
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: longLease, MountArgs: []string{"--timeout=10s"}})
	host, base := f.hosts[0], generateContent(1, recordBytes*recordCount)
	f.importObject("records", base)
	releaseExports := f.holdExports("")
	edited := host.editRecords("records", base, recordBytes, recordCount/3)
	const script = "printf Y | dd of=records conv=notrunc,fsync status=none"
	_, err := host.tryScript(script)
	require.ErrorContains(t, err, "Input/output error", "a save was added to %d unexported extents", 2*recordCount)

	releaseExports()
	f.waitUntil(func() error {
		_, err := host.tryScript(script)
		return err
	})
	f.waitForObject("records", "Y"+edited[1:])
}

func TestExportOfScatteredEditsReadsTheBaseInFewRequests(t *testing.T) {
	const recordBytes, recordCount = 100, 3000
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	base := generateContent(1, recordBytes*recordCount)
	f.importObject("records", base)
	f.waitForObject("records", f.hosts[0].editRecords("records", base, recordBytes, recordCount))
	statistics, err := f.cluster.StoreAdmin().GetStatistics(t.Context())
	require.NoError(t, err)
	require.Less(t, statistics.Requests[f.cluster.Gateways[0].AccessKey]["GetObject"], int64(recordCount/3))
}

func TestScatteredEditsOfAFileWithManyNames(t *testing.T) {
	const linkCount, fileBytes = 255, 20_000
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: longLease})
	base := generateContent(1, fileBytes)
	f.hosts[0].writeFile("records", base)
	f.hosts[0].runScript(fmt.Sprintf("for index in $(seq %d); do ln records link$index; done", linkCount))
	edited := f.hosts[0].editRecords("records", base, 2, fileBytes)
	f.waitForObject(fmt.Sprint("link", linkCount), edited)
	var peakKilobytes int
	_, err := fmt.Sscan(f.hosts[0].runScript(fmt.Sprintf("awk '/VmHWM/ {print $2}' /proc/%d/status", f.cluster.Gateways[0].PID())), &peakKilobytes)
	require.NoError(t, err)
	require.Less(t, peakKilobytes, 512<<10, "peak memory of the gateway in KiB")
}
