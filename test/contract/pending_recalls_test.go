package contract

import (
	"errors"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// A rename replaces a directory that the second host has cached, and that host hears no recall.
func TestReplacedDirectoryIsNotFoundOnceAnotherHostHasSeenItsSuccessor(t *testing.T) {
	for name, stopsLeader := range map[string]bool{"one leader": false, "two leaders": true} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 3})
			parent := f.CreateLedDirectories()[0]
			source, target := parent+"/source", parent+"/target"
			// The mv returns once the leases of the shard's previous leader have ended.
			f.Hosts[0].RunScript("cd " + parent + "; mkdir -m 755 target; mkdir -m 750 new; mv new source")
			hasSuccessor := func(host *e2e.Process) bool {
				stat, err := host.Stat(target)
				return err == nil && stat.Mode&0o777 == 0o750
			}
			for range 2 { // The second call finds every directory of the path cached.
				require.False(t, hasSuccessor(f.Hosts[1]))
			}
			cachingHost := f.Cluster.Hosts[1]
			require.NoError(t, cachingHost.SetBlockedPeers(t.Context(), f.Cluster.Gateways, f.Cluster.Gateways))
			renamed := make(chan error, 1)
			go func() { renamed <- f.Hosts[0].Rename(source, target) }()
			f.WaitUntil(func() error {
				time.Sleep(100 * time.Millisecond) // A host that caches the source would delay the rename.
				_, err := f.Hosts[2].Stat(source)
				if !errors.Is(err, fs.ErrNotExist) {
					return errors.Join(errors.New("the source still exists"), err)
				}
				return nil
			})
			if stopsLeader {
				go f.Cluster.Gateways[0].Stop()
				require.NoError(t, <-renamed)
			} else {
				require.True(t, hasSuccessor(f.Hosts[2]))
			}
			// A host that trusts its cache answers at once.
			time.AfterFunc(time.Second, func() { _ = cachingHost.SetBlockedPeers(t.Context(), nil, nil) })
			require.True(t, hasSuccessor(f.Hosts[1]))
		})
	}
}
