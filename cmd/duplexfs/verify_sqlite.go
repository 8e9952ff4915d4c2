//go:build failpoint

package main

// Only a test build links SQLite, which would add 6 MB to a release and 0.5 MiB to each mount.
import _ "duplexfs.dev/duplexfs/internal/testing/verify/database/sqlitedriver"
