// Package permissions tests owners, modes and access checks, and how they reach the bucket and a new cluster.
package permissions

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
