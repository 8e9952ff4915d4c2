package process

import (
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startBlockedOpen returns a thread that is blocked in openat until the test ends.
func startBlockedOpen(t testing.TB) (thread Thread, path string) {
	mayTrace, path = true, t.TempDir()+"/fifo"
	require.NoError(t, unix.Mkfifo(path, 0o600))
	threads := make(chan Thread)
	go func() {
		runtime.LockOSThread()
		threads <- Thread(unix.Gettid())
		writer, _ := os.OpenFile(path, os.O_WRONLY, 0)
		writer.Close()
	}()
	t.Cleanup(func() { _, _ = os.ReadFile(path) })
	thread = <-threads
	require.Eventually(t, func() bool { return thread.PeekCall()[0] == unix.SYS_OPENAT }, time.Minute, time.Millisecond)
	return thread, path
}

func TestPeekCallReturnsThePathAndFlagsOfAnOpen(t *testing.T) {
	thread, path := startBlockedOpen(t)
	require.Eventually(t, func() bool {
		argument, flags, isOpen := thread.PeekCall().ParseOpen()
		return isOpen && flags&unix.O_ACCMODE == unix.O_WRONLY && thread.ReadPath(argument) == path
	}, time.Minute, time.Millisecond)
	require.Empty(t, thread.ReadPath(PathArgument{}))
	require.Zero(t, Thread(0).PeekCall())
}

func BenchmarkPeekCall(b *testing.B) {
	thread, _ := startBlockedOpen(b)
	for b.Loop() {
		thread.PeekCall()
	}
}

func TestPeekCallKeepsABoundedNumberOfDescriptors(t *testing.T) {
	countDescriptors := func() int { return len(Thread(os.Getpid()).listDirectory("fd", 0)) }
	initialCount := countDescriptors()
	for range 3 * len(callFiles) {
		thread, _ := startBlockedOpen(t)
		require.False(t, thread.IsAtLastComponent())
	}
	require.Less(t, countDescriptors(), initialCount+2*len(callFiles))
}
