// Package operations tests what an operator does and sees: status, upgrades, recovery, restores, eviction and
// ownership of a prefix.
package operations

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
