package test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestLockCallThatTimedOutLeavesNoLockOnAnOpenFile(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: longLease})
	host, err := f.cluster.AddHost(t.Context(), "--timeout=3s")
	require.NoError(t, err)
	program, lock := f.startProcessOnMount(host.MountPath), fileagent.Lock{Kind: fileagent.POSIX, IsNonBlocking: true, Length: 10}
	var acquired, released *fileagent.File
	for name, file := range map[string]**fileagent.File{"acquired": &acquired, "released": &released} {
		f.hosts[0].writeFile(name, "data")
		f.waitUntil(func() (err error) {
			*file, err = program.Open(name, os.O_RDWR)
			return err
		})
	}
	f.waitUntil(func() error { return released.Lock(lock) })

	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, f.cluster.Gateways))
	require.ErrorIs(t, acquired.Lock(lock), syscall.EIO, "only the reply is lost")
	require.NoError(t, host.SetBlockedPeers(t.Context(), f.cluster.Gateways, f.cluster.Gateways))
	require.ErrorIs(t, released.Unlock(lock), syscall.EIO)
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))

	for _, name := range []string{"acquired", "released"} {
		file := f.hosts[0].openFile(name, os.O_RDWR)
		f.waitUntil(func() error { return file.Lock(lock) })
	}
}
