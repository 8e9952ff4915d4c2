package sync

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// The condition of an export passes over a PUT of equal bytes, and only an audit finds that version.
func TestListingRecoversAShadowedVersionWithoutTheScan(t *testing.T) {
	const directoryCount = 30
	f := e2e.StartMinimalCluster(t, "--scan-rate=1")
	for index := range directoryCount {
		require.NoError(t, f.Hosts[0].Mkdir(fmt.Sprint(index)))
		f.ImportObject(fmt.Sprint(index, "/doc"), "base")
	}
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	for index := range directoryCount {
		key := fmt.Sprint(index, "/doc")
		file := f.Hosts[0].StartWrite(key, os.O_WRONLY, "file")
		f.PutObject(key, "base")
		require.NoError(t, file.Close())
	}
	f.SetStoreFaults(control.Faults{})
	f.WaitUntil(func() (failure error) {
		for index := range directoryCount {
			entries, err := f.Hosts[0].ReadDirectory(fmt.Sprint(index))
			if require.NoError(t, err); len(entries) != 2 {
				failure = fmt.Errorf("directory %d has the entries %v, expected a file and its conflict copy", index, entries)
			}
		}
		return failure
	})
}
