package test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

// The condition of an export passes over a PUT of equal bytes, and only an audit finds that version.
func TestListingRecoversAShadowedVersionWithoutTheScan(t *testing.T) {
	const directoryCount = 30
	f := startMinimalCluster(t, "--scan-rate=1")
	for index := range directoryCount {
		require.NoError(t, f.hosts[0].Mkdir(fmt.Sprint(index)))
		f.importObject(fmt.Sprint(index, "/doc"), "base")
	}
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	for index := range directoryCount {
		key := fmt.Sprint(index, "/doc")
		file := f.hosts[0].startWrite(key, os.O_WRONLY, "file")
		f.putObject(key, "base")
		require.NoError(t, file.Close())
	}
	f.setStoreFaults(control.Faults{})
	f.waitUntil(func() (failure error) {
		for index := range directoryCount {
			entries, err := f.hosts[0].ReadDirectory(fmt.Sprint(index))
			if require.NoError(t, err); len(entries) != 2 {
				failure = fmt.Errorf("directory %d has the entries %v, expected a file and its conflict copy", index, entries)
			}
		}
		return failure
	})
}
