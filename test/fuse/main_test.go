// Package fuse tests what depends on the kernel and the mount process: caches, mappings, write-back, mount points
// and takeovers.
package fuse

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
