//go:build !failpoint

package failpoint

// IsDisabled is false for every mechanism in a release build.
func IsDisabled(Mechanism) bool { return false }

// KillAt does nothing in a release build.
func KillAt(Step) {}
