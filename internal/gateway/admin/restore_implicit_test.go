package admin_test

import "testing"

func TestRestoreResetsAnImplicitDirectoryWhoseObjectAProgramHasChanged(t *testing.T) {
	f := startFixtureAsRoot(t, smallCluster)
	f.runScript(0, "mkdir -m 750 claims; chown 1001 claims")
	f.markTime()
	f.putObject("claims/edited/form", "uploaded")
	f.putObject("claims/renamed/form", "uploaded")
	f.requireCommand("sync", "/")
	f.runScript(0, "cd claims; echo approved >>edited/form; mv renamed/form renamed/approved; mkdir -m 700 private; echo secret >private/form")
	moment := f.markTime()
	f.runScript(0, "chown -R 9 claims; chmod -R 777 claims")
	f.requireCommand("restore", "claims", "--at", moment)
	f.requirePermissions(map[string]string{"claims/edited": "1001 750", "claims/renamed": "1001 750", "claims/private": "0 700"})
}

func TestRestoreUsesThePermissionsThatARewrittenMarkerKeeps(t *testing.T) {
	f := startFixtureAsRoot(t, smallCluster)
	f.runScript(0, "mkdir -m 751 claims; chown 1001 claims")
	f.requireCommand("sync", "/")
	f.putObject("claims/", "")
	f.markTime()
	f.putObject("claims/scan", "private")
	f.putObject("claims/case/scan", "private")
	moment := f.markTime()
	f.runScript(0, "rm claims/scan; chmod 777 claims/case")
	f.requireCommand("sync", "/")
	f.putObject("claims/case/", "")
	f.requireCommand("restore", "claims", "--at", moment)
	f.requirePermissions(map[string]string{"claims/scan": "1001 640", "claims/case": "1001 751"})
}
