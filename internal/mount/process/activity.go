package process

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// A caller needs a moment to block after it has sent its request.
	blockPollInterval = 100 * time.Microsecond
	maxBlockPollCount = 1000
)

// IsRequestingOFDLock reports whether t's lock request is F_OFD_SETLK or F_OFD_SETLKW.
func (t Thread) IsRequestingOFDLock() bool {
	command, _ := t.getCallArgument(1)
	return command == unix.F_OFD_SETLK || command == unix.F_OFD_SETLKW
}

// GetCallDescriptor returns the first argument of t's system call, such as the descriptor of fstat or unix.AT_FDCWD.
func (t Thread) GetCallDescriptor() (descriptor int, isKnown bool) { return t.getCallArgument(0) }

// getCallArgument returns a C int argument of the system call in which t is blocked. It is unknown
// if this process may not trace t. The read waits for a lock that execve holds after its point of no return.
func (t Thread) getCallArgument(index int) (argument int, isKnown bool) {
	for range maxBlockPollCount {
		content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", t))
		if fields := strings.Fields(string(content)); len(fields) > 3 {
			value, err := strconv.ParseUint(fields[1+index], 0, 64)
			return int(int32(value)), err == nil
		} else if len(fields) != 1 { // not "running"
			break
		}
		time.Sleep(blockPollInterval)
	}
	return 0, false
}

// HasMapping reports whether t has mapped a file whose inode number is inode.
func (t Thread) HasMapping(inode uint64) bool {
	inspected, err := procfs.NewProc(int(t))
	if err != nil {
		return false
	}
	mappings, _ := inspected.ProcMaps()
	return slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool { return mapping.Inode == inode })
}

// IsKilled reports whether t is exiting because of a signal.
func (t Thread) IsKilled() bool {
	// An exiting thread has no memory. Reading stat of any other could wait for its execve.
	if memory, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", t)); !bytes.HasPrefix(memory, []byte("0 ")) {
		return false
	}
	const exitCodeIndex = 52 - 3 // proc_pid_stat(5), counted from the field after the command name
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", t))
	fields := strings.Fields(string(content[bytes.LastIndexByte(content, ')')+1:]))
	if len(fields) <= exitCodeIndex {
		return false
	}
	exitCode, _ := strconv.ParseUint(fields[exitCodeIndex], 10, 32)
	return unix.WaitStatus(exitCode).Signaled()
}
