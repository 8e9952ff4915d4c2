//go:build failpoint

package failpoint

import "os"

var disabled = Mechanism(os.Getenv("DUPLEXFS_FAILPOINT"))

// IsDisabled reports whether this process runs without mechanism.
func IsDisabled(mechanism Mechanism) bool { return mechanism == disabled }
