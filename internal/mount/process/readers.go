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

// GetReadRange returns the bytes that t requests, if it is known to be in a read or pread of a file whose inode number is inode.
func (t Thread) GetReadRange(inode uint64) (start, end uint64, isKnown bool) {
	call, isKnown := t.awaitCall()
	descriptor := int(int32(call[1]))
	if !isKnown || call[0] != unix.SYS_READ && call[0] != unix.SYS_PREAD64 || t.GetInode(descriptor) != inode {
		return 0, 0, false
	}
	if start = call[4]; call[0] == unix.SYS_READ {
		content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", t, descriptor))
		if _, err := fmt.Sscanf(string(content), "pos:%d", &start); err != nil {
			return 0, 0, false
		}
	}
	return start, start + call[3], true
}

// maxReadLogBytes bounds the memory that the log of one process takes under /run.
const maxReadLogBytes = 1 << 20

// ReaderRegistry keeps a log for each process that has read a file, in files named HASH-PID that outlast the
// mount's process. An empty file stands for a log that is incomplete. The zero value registers nothing.
type ReaderRegistry struct {
	pathPrefix string
	hasWarned  bool
	// logSizes has the size of each reader's file.
	logSizes map[Thread]int
}

// Open returns the logs of the running processes that earlier mounts on mountDirectory have registered.
func (r *ReaderRegistry) Open(mountDirectory string) (logsByReader map[Thread][]byte, err error) {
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
	logsByReader, r.logSizes = map[Thread][]byte{}, map[Thread]int{}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		hash, text, _ := strings.Cut(entry.Name(), "-")
		if id, _ := strconv.ParseUint(text, 10, 32); !Thread(id).IsRunning() {
			_ = os.Remove(filepath.Join(directory, entry.Name())) // Another mount can remove it first.
		} else if hash == ownHash {
			log, err := os.ReadFile(r.getPath(Thread(id)))
			if err != nil {
				log = nil
			}
			logsByReader[Thread(id)], r.logSizes[Thread(id)] = log, len(log)
		}
	}
	return logsByReader, err
}

// AppendToLog adds records to the log of the process reader. It empties a log that cannot take them, and then leaves it empty.
func (r *ReaderRegistry) AppendToLog(reader Thread, records []byte) {
	size, exists := r.logSizes[reader]
	if r.pathPrefix == "" || len(records) == 0 || exists && size == 0 {
		return
	}
	if size += len(records); size <= maxReadLogBytes && appendToFile(r.getPath(reader), records) == nil {
		r.logSizes[reader] = size
		return
	}
	r.logSizes[reader] = 0
	if err := os.WriteFile(r.getPath(reader), nil, 0o600); err != nil && !r.hasWarned {
		r.hasWarned = true
		slog.Warn("a restart of the mount will forget which programs have read files", "error", err)
	}
}

func appendToFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

// RemoveReader follows the end of reader.
func (r *ReaderRegistry) RemoveReader(reader Thread) {
	if delete(r.logSizes, reader); r.pathPrefix != "" {
		_ = os.Remove(r.getPath(reader)) // The next Open removes it otherwise.
	}
}

func (r *ReaderRegistry) getPath(reader Thread) string {
	return fmt.Sprint(r.pathPrefix, uint32(reader))
}

// MayHaveOwnDescriptor is false only if the process t is known to have no descriptor of inode.
func (t Thread) MayHaveOwnDescriptor(inode uint64) bool {
	return inspectWithTimeout(func() bool { return t.mayHaveDescriptor(inode, 0) })
}
