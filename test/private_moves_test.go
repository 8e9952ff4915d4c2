package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

// waitForDeleteMarker waits until the current version of key is a delete marker.
func (f *fixture) waitForDeleteMarker(t *testing.T, key string) {
	f.waitUntil(func() error {
		versions, err := f.bucket.ListVersions(t.Context())
		if history := versions[key]; err == nil && !history[len(history)-1].IsDeleteMarker {
			return fmt.Errorf("key %q is not deleted", key)
		}
		return err
	})
}

func TestClusterThatIsLostDuringAMoveLeavesEachObjectPrivate(t *testing.T) {
	for name, heldSuffix := range map[string]string{"file": "/doc", "marker": "/new/"} {
		t.Run(name, func(t *testing.T) {
			f := startSmallCluster(t)
			f.hosts[0].runScript("mkdir -m 700 old && mkdir control")
			for _, key := range []string{"old/nested/doc", "control/doc"} {
				f.importObject(key, "body")
			}
			f.runTool("sync", f.directory)
			skipOnExternalStore(t)
			f.applyToGateways(control.Rule{
				Action: control.Hold, Operations: writeOperations,
				KeyPrefix: f.bucket.Prefix + "new/", KeySuffix: heldSuffix,
			})
			f.hosts[0].runScript("mv old new")
			f.waitForHeldRequests(true)
			// Two later moves in sequence give the first one the time for each request that it may send.
			f.hosts[0].runScript("mv control control2")
			f.waitForDeleteMarker(t, "control/doc")
			f.hosts[0].runScript("mv control2 control3")
			f.waitForDeleteMarker(t, "control2/doc")
			f.cluster.Gateways[0].Kill()
			f.startSuccessorCluster()
			const findDocuments = "find . -name doc -not -path './control*'"
			require.Equal(t, "600", f.hosts[0].runScript(findDocuments+" -printf '%m\\n' | sort -u"))
			require.Equal(t, "700", f.hosts[0].runScript(findDocuments+" | cut -d/ -f2 | xargs stat -c %a | sort -u"))
			require.Equal(t, "700", f.hosts[0].runScript("stat -c %a old"))
			f.setStoreFaults(control.Faults{})
		})
	}
}

func TestPrivateMarkerIsDeletedAfterItsKeysDespiteALaterPut(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 700 old old/nested")
	f.importObject("old/nested/doc", "body")
	f.runTool("sync", f.directory)
	release := f.holdExports("new/nested/doc")
	f.hosts[0].runScript("mv old new")
	f.importObject("old/later", "later")
	release()
	for _, key := range []string{"old/", "old/nested/", "old/nested/doc"} {
		f.waitForDeleteMarker(t, key)
	}
	f.waitForTree(tree{"new/nested/doc": "body", "old/later": "later"})
}
