package process

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// mayReadExitStatus reports whether the calling thread passes the access check for the exit status of t. The link has the same check.
func (t Thread) mayReadExitStatus() bool {
	_, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/pid", t))
	return !errors.Is(err, os.ErrPermission)
}

// readExitStatus returns the status of the exiting t, or 0 if that is not readable.
func (t Thread) readExitStatus() (status unix.WaitStatus) {
	t.runWithAccess(func() { status = unix.WaitStatus(t.readStatNumber(exitCodeIndex)) })
	return status
}

// runWithAccess calls inspect, unless t has ended. A root mount without CAP_SYS_PTRACE, as in a container, calls it with
// the file system ids of t, like a file server. That needs CAP_SETUID and CAP_SETGID, or /proc still refuses.
func (t Thread) runWithAccess(inspect func()) {
	if !mayTrace || t.mayReadExitStatus() {
		inspect()
		return
	}
	uids, gids := t.readStatusLine("Uid"), t.readStatusLine("Gid")
	if len(uids) == 0 || len(gids) == 0 {
		return
	}
	uid, uidErr := strconv.Atoi(uids[0])
	gid, gidErr := strconv.Atoi(gids[0])
	if uidErr == nil && gidErr == nil {
		runInDisposableThread(func() {
			_, _ = unix.Setfsgid(gid), unix.Setfsuid(uid)
			inspect()
		})
	}
}

// runInDisposableThread calls run in a thread that ends afterwards, so that no other goroutine gets its credentials.
func runInDisposableThread(run func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		if unix.Gettid() != os.Getpid() {
			run()
			return
		}
		defer runtime.UnlockOSThread() // The main thread never ends.
		runInDisposableThread(run)
	}()
	<-done
}
