package sync

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// A gateway that has never probed SeaweedFS cannot tell whether a prefix with many versions has a current key.
func TestListingOfManyDeletedKeysWaitsForTheFirstProbe(t *testing.T) {
	f := e2e.StartSeaweedFSCluster(t, func(f *e2e.Fixture) {
		f.PutObject("parent/doc", "body")
		for index := range 260 {
			f.PutObject(fmt.Sprint("parent/emptied/", index), "body")
			f.DeleteObject(fmt.Sprint("parent/emptied/", index))
		}
		require.NoError(t, os.Remove(filepath.Join(f.Cluster.Gateways[0].DataDirectory, "capabilities.json")))
		probePrefix := bucket.ReservedPrefix + "probe"
		f.ApplyToGateways(control.Rule{Action: control.Throttle, Operations: e2e.WriteOperations, KeyPrefix: probePrefix})
	})
	countProbes := f.StartRequestCounter("PutObject")
	listing := make(chan string, 1)
	go func() {
		output, err := f.Hosts[0].TryScript("ls . >/dev/null; ls parent")
		listing <- fmt.Sprint(output, " ", err)
	}()
	f.WaitUntil(func() error {
		if countProbes() < 10 {
			return errors.New("the gateway has not repeated its probe")
		}
		return nil
	})
	f.SetStoreFaults(control.Faults{})
	require.Equal(t, "doc <nil>", <-listing)
}
