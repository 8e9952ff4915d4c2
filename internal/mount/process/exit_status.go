package process

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// CheckTracing fails unless this process may inspect the processes of other users.
func CheckTracing() error {
	if !Thread(os.Getpid()).hasCapability(unix.CAP_SYS_PTRACE) {
		return errors.New("--allow-other needs CAP_SYS_PTRACE, without which the mount cannot keep the writes of " +
			"other users whole: add it, such as with --cap-add=SYS_PTRACE, or pass --allow-other=false")
	}
	return nil
}

// mayReadExitStatus reports whether this process passes the access check for the exit status of t. The link has the
// same check.
func (t Thread) mayReadExitStatus() bool {
	_, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/pid", t))
	return !errors.Is(err, os.ErrPermission)
}

// readExitStatus returns the status of the exiting t, or 0 if that is not readable.
func (t Thread) readExitStatus() unix.WaitStatus {
	return unix.WaitStatus(t.readStatNumber(exitCodeIndex))
}
