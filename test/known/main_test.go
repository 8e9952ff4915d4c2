// Package known reproduces the known issues of README.md. A test fails once its issue is fixed.
package known

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
