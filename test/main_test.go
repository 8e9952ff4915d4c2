package test

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
