package admin_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// startLoad makes host 0 hold 25 idle locks and claims/sequence.lock. Host 1 waits for the latter, and
// keeps saving files in claims/intake.
func startLoad(f *admintest.Fixture) (stop func()) {
	f.RunScript(0, "mkdir -p claims/intake claims/idle")
	for index := range 25 {
		file, err := os.Create(filepath.Join(f.Hosts[0].MountPath, "claims/idle", strconv.Itoa(index)+".lock"))
		require.NoError(f.T, err)
		f.T.Cleanup(func() { file.Close() })
		require.NoError(f.T, syscall.Flock(int(file.Fd()), syscall.LOCK_EX))
	}
	f.HoldLock(0, "claims/sequence.lock", "true")
	ctx, cancel := context.WithCancel(f.T.Context())
	var tasks sync.WaitGroup
	directory := filepath.Join(f.Hosts[1].MountPath, "claims")
	tasks.Go(func() { _ = exec.CommandContext(ctx, "flock", filepath.Join(directory, "sequence.lock"), "true").Run() })
	tasks.Go(func() {
		for index := 0; clock.Sleep(ctx, 20*time.Millisecond) == nil; index++ {
			// gateways fail meanwhile
			_ = os.WriteFile(filepath.Join(directory, "intake", strconv.Itoa(index)), []byte("scan"), 0o644)
		}
	})
	stop = func() {
		cancel()
		tasks.Wait()
	}
	f.T.Cleanup(stop)
	return stop
}

func TestTopRanksHostsDirectoriesAndContendedLocks(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 2, Stores: 1, Hosts: 2})
	startLoad(f)
	f.WaitForText(`(?s)HOST\n[\d.]+ +h1\n.*DIRECTORY\n[\d.]+ +claims/intake/\n.*LOCKED FILE\n[\d.]+ +1 +h0 `+
		`+claims/sequence.lock\n`, func() string {
		output, _ := f.RunCommand("top")
		return output
	})
	load := admintest.GetReport[admin.Load](f, "top", "--limit", "2")
	require.Len(t, load.Locks, 2)
	require.Equal(t, 26, load.LockCount)
	require.Equal(t, []string{"h1"}, load.Locks[0].Waiters)
	waitForPageText(f, "/", `"contended">1</td><td class="name">h1</td>`)
	require.Equal(t, "claims/sequence.lock", admintest.GetReport[[]admin.Lock](f, "locks", "list")[0].Path)
	f.RequireCommandError("--limit 0 is not between", "top", "--limit", "0")
}
