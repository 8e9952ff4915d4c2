package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestRecoveryKeepsImplicitDirectoriesThatAProgramHasEmptied(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.runScript(0, "mkdir -m 750 t; chown 7:8 t")
	f.requireCommand("sync", "/")
	for _, name := range []string{"deleted", "moved", "nested/inner", "removed", "unlinked"} {
		f.putObject("t/"+name+"/job", name)
	}
	f.requireCommand("sync", "/")
	f.requireCommand("node", "wait")
	// The empty check takes 2 s, and the majority is lost before it.
	f.runScript(0, "cd t; mv moved/job done; rm nested/inner/job unlinked/job; rm -r removed")
	f.loseMajority()
	_, err := f.bucket.Delete(t.Context(), "t/deleted/job", bucket.Condition{Unconditional: true})
	require.NoError(t, err)

	f.requireCommand("recover", "--lost", "2,3")
	require.Equal(t, "done 7:8 640\nmoved 7:8 750\nnested 7:8 750\nnested/inner 7:8 750\nunlinked 7:8 750",
		f.runScript(0, `cd t; find * -printf '%p %U:%G %m\n' | sort`))
}

func TestRecoveryGivesAPutThePermissionsOfAnUnexportedFile(t *testing.T) {
	f := startFixtureAsRoot(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.runScript(0, "echo template >t-changed; echo template >t-opened; chmod 600 t-opened")
	f.requireCommand("sync", "/")
	f.denyExports("t-")
	f.runScript(0, "echo draft >t-created; chown 1001 t-created t-changed; chmod 600 t-created t-changed; chmod 644 t-opened")
	f.loseMajority()
	f.setStoreFaults(control.Faults{})
	for _, key := range []string{"t-changed", "t-created", "t-opened"} {
		f.putObject(key, "secret")
	}
	f.requireCommand("recover", "--lost", "2,3")
	f.requirePermissions(map[string]string{"t-changed": "1001 600", "t-created": "1001 600", "t-opened": "0 600"})
	require.Equal(t, "secretsecretsecret", f.runScript(0, "cat t-changed t-created t-opened"))
}

func TestRecoveryKeepsThePermissionsOfAnObjectThatWasRenamedBack(t *testing.T) {
	f := startFixtureAsRoot(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.runScript(0, "mkdir -m 700 team")
	f.requireCommand("sync", "/")
	f.putObject("team/scan", "private")
	f.requireCommand("sync", "/")
	f.denyExports("team/")
	f.runScript(0, "mv team/scan team/busy; mv team/busy team/scan; chmod 755 team")
	f.loseMajority()
	f.setStoreFaults(control.Faults{})
	f.requireCommand("recover", "--lost", "2,3")
	f.requirePermissions(map[string]string{"team/scan": "0 600"})
}
