//go:build failpoint

package failpoint

import (
	"os"
	"syscall"
	"time"
)

var disabled = Mechanism(os.Getenv("DUPLEXFS_FAILPOINT"))

// IsDisabled reports whether this process runs without mechanism.
func IsDisabled(mechanism Mechanism) bool { return mechanism == disabled }

// KillAt does not return if step is the selected one.
func KillAt(step Step) {
	if step == Step(disabled) {
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		select {}
	}
	if step+TerminationSuffix == Step(disabled) {
		_ = syscall.Kill(os.Getpid(), syscall.SIGTERM)
		time.Sleep(200 * time.Millisecond) // The handlers of the signal run in other goroutines.
	}
}
