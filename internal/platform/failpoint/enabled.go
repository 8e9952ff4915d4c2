//go:build failpoint

package failpoint

import (
	"os"
	"syscall"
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
}
