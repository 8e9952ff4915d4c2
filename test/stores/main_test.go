// Package stores tests object stores and proxies that differ from plain S3, or that refuse or alter requests.
package stores

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
