// Package sync tests how changes travel between the gateways and the bucket: exports, imports, the change feed,
// listings and scans.
package sync

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
