package test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlainMarkerHidesNoVersionOnSeaweedFS(t *testing.T) {
	var first string
	f := startSeaweedFSCluster(t, func(f *fixture) {
		f.putObject("claims/", "")
		first = f.putObject("claims/scan", "first")
		f.putObject("claims/scan", "second")
	})
	require.Contains(t, f.runTool("history", f.directory+"/claims/scan"), first)
}

func TestRestoreKeepsAFilePrivateOnSeaweedFS(t *testing.T) {
	f := startSeaweedFSCluster(t, func(*fixture) {})
	f.hosts[0].runScript("mkdir -m 751 claims")
	f.runTool("sync", f.directory)
	version := f.putObject("claims/scan", "secret")
	f.runTool("sync", f.directory)
	require.NoError(t, f.hosts[0].Unlink("claims/scan"))
	f.runTool("restore", f.directory+"/claims/scan", "--version", version)
	require.Equal(t, "640", f.hosts[0].runScript("stat -c %a claims/scan"))
}

func TestRestoreKeepsAFilePrivateInAnOpenedDirectoryOnSeaweedFS(t *testing.T) {
	f := startSeaweedFSCluster(t, func(*fixture) {})
	f.hosts[0].runScript("mkdir -m 700 claims")
	f.runTool("sync", f.directory)
	version := f.putObject("claims/scan", "secret")
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("echo edit >claims/scan; sleep 1.5; chmod 755 claims") // The store's times have whole seconds.
	f.runTool("sync", f.directory)
	f.runTool("restore", f.directory+"/claims/scan", "--version", version)
	require.Equal(t, "600", f.hosts[0].runScript("stat -c %a claims/scan"))
}
