package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

// A gateway that has never probed SeaweedFS cannot tell whether a prefix with many versions has a current key.
func TestListingOfManyDeletedKeysWaitsForTheFirstProbe(t *testing.T) {
	f := startSeaweedFSCluster(t, func(f *fixture) {
		f.putObject("parent/doc", "body")
		for index := range 260 {
			f.putObject(fmt.Sprint("parent/emptied/", index), "body")
			f.deleteObject(fmt.Sprint("parent/emptied/", index))
		}
		require.NoError(t, os.Remove(filepath.Join(f.cluster.Gateways[0].DataDirectory, "capabilities.json")))
		probePrefix := bucket.ReservedPrefix + "probe"
		f.applyToGateways(control.Rule{Action: control.Throttle, Operations: writeOperations, KeyPrefix: probePrefix})
	})
	countProbes := f.startRequestCounter("PutObject")
	listing := make(chan string, 1)
	go func() {
		output, err := f.hosts[0].tryScript("ls . >/dev/null; ls parent")
		listing <- fmt.Sprint(output, " ", err)
	}()
	f.waitUntil(func() error {
		if countProbes() < 10 {
			return errors.New("the gateway has not repeated its probe")
		}
		return nil
	})
	f.setStoreFaults(control.Faults{})
	require.Equal(t, "doc <nil>", <-listing)
}
