// Package contract tests the promises to file programs and object clients: snapshots, saves, races, conflict copies and
// retained copies, also under crashes and partitions.
package contract

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
