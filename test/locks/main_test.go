// Package locks tests locks across hosts: exclusion, handover, leases, fencing, and the files that a lock guards.
package locks

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
