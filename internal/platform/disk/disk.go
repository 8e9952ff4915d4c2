// Package disk owns the file system through which a node writes all of its data, and the faults
// that tests inject into it.
package disk

import (
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS is the file system of one node. Paths are ordinary paths of the operating system.
type FS struct {
	vfs.FS
	directory string
	faulty    *FaultFS
	reads     readTracker
}

// Open creates directory, private to its owner, and returns the file system for it. With
// faultInjection the file system is a FaultFS that follows SetFaults.
func Open(directory string, faultInjection bool) (*FS, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	if err := os.Chmod(directory, 0o700); err != nil {
		return nil, fmt.Errorf("restrict access to the data directory: %w", err)
	}
	fs := &FS{FS: vfs.Default, directory: directory}
	if fs.releaseBallast(); faultInjection {
		fs.faulty = NewFaultFS(directory)
		fs.FS = fs.faulty
	}
	return fs, nil
}

// Close stops fault injection and writes back unsynced data, as a clean shutdown of a machine does.
func (f *FS) Close() error {
	if f.faulty == nil {
		return nil
	}
	return f.faulty.Close()
}

// SyncDirectory makes the creations, renames and removals in directory durable.
func SyncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}

// ExitOnError logs err and ends the process with status 1, unless err is nil. It is for storage
// errors after which a replica cannot know its own state.
func ExitOnError(operation string, err error) {
	if err != nil {
		slog.Error("fatal storage error", "operation", operation, "error", err.Error())
		os.Exit(1)
	}
}
