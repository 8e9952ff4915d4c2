package permissions

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// waitForDeleteMarker waits until the current version of key is a delete marker.
func waitForDeleteMarker(f *e2e.Fixture, t *testing.T, key string) {
	f.WaitUntil(func() error {
		versions, err := f.Bucket.ListVersions(t.Context())
		if history := versions[key]; err == nil && !history[len(history)-1].IsDeleteMarker {
			return fmt.Errorf("key %q is not deleted", key)
		}
		return err
	})
}

func TestClusterThatIsLostDuringAMoveLeavesEachObjectPrivate(t *testing.T) {
	for name, heldSuffix := range map[string]string{"file": "/doc", "marker": "/new/"} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartSmallCluster(t)
			f.Hosts[0].RunScript("mkdir -m 700 old && mkdir control")
			for _, key := range []string{"old/nested/doc", "control/doc"} {
				f.ImportObject(key, "body")
			}
			f.RunTool("sync", f.Directory)
			e2e.SkipOnExternalStore(t)
			f.ApplyToGateways(control.Rule{
				Action: control.Hold, Operations: e2e.WriteOperations,
				KeyPrefix: f.Bucket.Prefix + "new/", KeySuffix: heldSuffix,
			})
			f.Hosts[0].RunScript("mv old new")
			f.WaitForHeldRequests(true)
			// Two later moves in sequence give the first one the time for each request that it may send.
			f.Hosts[0].RunScript("mv control control2")
			waitForDeleteMarker(f, t, "control/doc")
			f.Hosts[0].RunScript("mv control2 control3")
			waitForDeleteMarker(f, t, "control2/doc")
			f.Cluster.Gateways[0].Kill()
			f.StartSuccessorCluster()
			const findDocuments = "find . -name doc -not -path './control*'"
			require.Equal(t, "600", f.Hosts[0].RunScript(findDocuments+" -printf '%m\\n' | sort -u"))
			require.Equal(t, "700", f.Hosts[0].RunScript(findDocuments+" | cut -d/ -f2 | xargs stat -c %a | sort -u"))
			require.Equal(t, "700", f.Hosts[0].RunScript("stat -c %a old"))
			f.SetStoreFaults(control.Faults{})
		})
	}
}

func TestPrivateMarkerIsDeletedAfterItsKeysDespiteALaterPut(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 old old/nested")
	f.ImportObject("old/nested/doc", "body")
	f.RunTool("sync", f.Directory)
	release := f.HoldExports("new/nested/doc")
	f.Hosts[0].RunScript("mv old new")
	f.ImportObject("old/later", "later")
	release()
	for _, key := range []string{"old/", "old/nested/", "old/nested/doc"} {
		waitForDeleteMarker(f, t, key)
	}
	f.WaitForTree(e2e.Tree{"new/nested/doc": "body", "old/later": "later"})
}
