package fusedev

import (
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestHelperMountsAndDeadMountIsDetached(t *testing.T) {
	const source = "gw1:7400,gw2:7400:/claims"
	directory := t.TempDir()
	listMounts := func() []*mountinfo.Info {
		mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(directory))
		require.NoError(t, err)
		return mounts
	}
	descriptor, err := mountWithHelper(directory, Options{Source: source, ReadOnly: true})
	require.NoError(t, err)
	t.Cleanup(func() { _ = detachMount(directory) })
	require.NoError(t, unix.Close(descriptor))
	mounts := listMounts()
	require.Len(t, mounts, 1)
	require.Equal(t, source, mounts[0].Source)
	require.Contains(t, mounts[0].Options, "ro,nosuid,nodev")

	require.NoError(t, RemoveGuard(directory))
	require.Empty(t, listMounts())
}
