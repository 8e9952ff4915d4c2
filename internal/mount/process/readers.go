package process

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// IsCallingRead reports whether t is known to be in a system call that returns the bytes of a file.
func (t Thread) IsCallingRead() bool {
	switch call, isKnown := t.awaitCall(); call.getNativeNumber() {
	case unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		return isKnown
	}
	return false
}

// ReaderRegistry lists the processes that have read a file, as empty files named HASH-PID that outlast the
// mount's process. The zero value registers nothing.
type ReaderRegistry struct {
	pathPrefix string
	hasWarned  bool
}

// Open returns the running processes that earlier mounts on mountDirectory have registered.
func (r *ReaderRegistry) Open(mountDirectory string) (earlierReaders []Thread, err error) {
	directory, err := createRegistryDirectory()
	if err != nil {
		return nil, err
	}
	directory = filepath.Join(directory, "readers")
	mountDirectory, err = filepath.Abs(mountDirectory)
	if err := errors.Join(err, os.MkdirAll(directory, 0o700)); err != nil {
		return nil, err
	}
	ownHash := fmt.Sprintf("%x", sha256.Sum256([]byte(mountDirectory)))
	r.pathPrefix = filepath.Join(directory, ownHash+"-")
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		hash, text, _ := strings.Cut(entry.Name(), "-")
		if id, _ := strconv.ParseUint(text, 10, 32); !Thread(id).IsRunning() {
			_ = os.Remove(filepath.Join(directory, entry.Name())) // Another mount can remove it first.
		} else if hash == ownHash {
			earlierReaders = append(earlierReaders, Thread(id))
		}
	}
	return earlierReaders, err
}

// AddReader registers the process reader.
func (r *ReaderRegistry) AddReader(reader Thread) {
	if r.pathPrefix == "" {
		return
	}
	if err := os.WriteFile(r.getPath(reader), nil, 0o600); err != nil && !r.hasWarned {
		r.hasWarned = true
		slog.Warn("a restart of the mount will forget which programs have read files", "error", err)
	}
}

// RemoveReader follows the end of reader.
func (r *ReaderRegistry) RemoveReader(reader Thread) {
	if r.pathPrefix != "" {
		_ = os.Remove(r.getPath(reader)) // The next Open removes it otherwise.
	}
}

func (r *ReaderRegistry) getPath(reader Thread) string {
	return fmt.Sprint(r.pathPrefix, uint32(reader))
}
