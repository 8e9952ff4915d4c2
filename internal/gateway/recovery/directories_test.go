package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestRecoveryKeepsImplicitDirectoriesThatAProgramHasEmptied(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.RunScript(0, "mkdir -m 750 t; chown 7:8 t")
	f.RequireCommand("sync", "/")
	for _, name := range []string{"deleted", "moved", "nested/inner", "removed", "unlinked"} {
		f.PutObject("t/"+name+"/job", name)
	}
	f.RequireCommand("sync", "/")
	f.RequireCommand("node", "wait")
	// The empty check takes 2 s, and the majority is lost before it.
	f.RunScript(0, "cd t; mv moved/job done; rm nested/inner/job unlinked/job; rm -r removed")
	loseMajority(f)
	_, err := f.Bucket.Delete(t.Context(), "t/deleted/job", bucket.Condition{Unconditional: true})
	require.NoError(t, err)

	runRecovery(f, "--lost", "2,3")
	require.Equal(t, "done 7:8 640\nmoved 7:8 750\nnested 7:8 750\nnested/inner 7:8 750\nunlinked 7:8 750",
		f.RunScript(0, `cd t; find * -printf '%p %U:%G %m\n' | sort`))
}

func TestRecoveryGivesAPutThePermissionsOfAnUnexportedFile(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.RunScript(0, "echo template >t-changed; echo template >t-opened; chmod 600 t-opened")
	f.RequireCommand("sync", "/")
	f.DenyExports("t-")
	f.RunScript(0,
		"echo draft >t-created; chown 1001 t-created t-changed; chmod 600 t-created t-changed; chmod 644 t-opened")
	loseMajority(f)
	f.SetStoreFaults(control.Faults{})
	for _, key := range []string{"t-changed", "t-created", "t-opened"} {
		f.PutObject(key, "secret")
	}
	runRecovery(f, "--lost", "2,3")
	f.RequirePermissions(map[string]string{"t-changed": "1001 600", "t-created": "1001 600", "t-opened": "0 600"})
	require.Equal(t, "secretsecretsecret", f.RunScript(0, "cat t-changed t-created t-opened"))
}

func TestRecoveryKeepsThePermissionsOfAnObjectThatWasRenamedBack(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.RunScript(0, "mkdir -m 700 team")
	f.RequireCommand("sync", "/")
	f.PutObject("team/scan", "private")
	f.RequireCommand("sync", "/")
	f.DenyExports("team/")
	f.RunScript(0, "mv team/scan team/busy; mv team/busy team/scan; chmod 755 team")
	loseMajority(f)
	f.SetStoreFaults(control.Faults{})
	runRecovery(f, "--lost", "2,3")
	f.RequirePermissions(map[string]string{"team/scan": "0 600"})
}
