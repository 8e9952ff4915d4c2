//go:build sabotage

package sabotage

import "os"

var disabled = Mechanism(os.Getenv("DUPLEXFS_SABOTAGE"))

// IsDisabled reports whether this process runs without mechanism.
func IsDisabled(mechanism Mechanism) bool { return mechanism == disabled }
