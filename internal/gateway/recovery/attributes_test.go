package recovery_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

func TestHostSeesNoFileWithoutItsExtendedAttributesDuringARecovery(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, threeGateways)
	file := filepath.Join(f.Hosts[0].MountPath, "doc")
	f.RunScript(0, "echo body >doc")
	require.NoError(t, unix.Setxattr(file, "user.kept", []byte("value"), 0))
	interruptRecoveryBeforeAnnotations(f)

	firstResult := make(chan error, 1)
	go func() {
		for unix.Access(file, unix.F_OK) != nil && t.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		_, err := unix.Getxattr(file, "user.kept", nil)
		firstResult <- err
	}()
	select {
	case err := <-firstResult:
		require.Fail(t, "the host has reached the file before the end of the recovery", "getxattr: %v", err)
	case <-time.After(5 * time.Second):
	}
	runRecovery(f)
	require.NoError(t, <-firstResult)
}
