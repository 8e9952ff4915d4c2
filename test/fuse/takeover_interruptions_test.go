package fuse

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/failpoint"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestSignalToTheNewProcessOfATakeoverKeepsTheMount(t *testing.T) {
	t.Parallel()
	binary := devclustertest.BuildBinary(t, "-tags", "failpoint")
	for step, isReplaced := range map[failpoint.Step]bool{
		failpoint.TakeoverPrepared:                               false,
		failpoint.TakeoverReceived + failpoint.TerminationSuffix: false,
		failpoint.TakeoverPrepared + failpoint.TerminationSuffix: false,
		failpoint.TakeoverAccepted + failpoint.TerminationSuffix: true,
	} {
		t.Run(string(step), func(t *testing.T) {
			f := startTakeoverCluster(t)
			mount := f.Cluster.Hosts[0]
			file := f.Hosts[0].StartWrite("doc", os.O_RDWR|os.O_CREATE, "saved")
			require.NoError(t, errors.Join(file.Lock(e2e.ExclusiveFlock), file.Sync(), file.WriteAll([]byte(", unsaved"))))

			mount.Binary, mount.Env = binary, []string{"DUPLEXFS_FAILPOINT=" + string(step)}
			err := mount.TakeOver(t.Context())
			require.Equal(t, isReplaced, err == nil, "%v", err)
			requireLocked(f, "doc")
			mount.Env = nil
			f.TakeOver()

			require.NoError(t, file.Close())
			f.WaitForTree(e2e.Tree{"doc": "saved, unsaved"})
		})
	}
}
