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

// IsCallingStat reports whether t is in a form of stat that takes a descriptor.
func (t Thread) IsCallingStat() bool {
	call, _ := t.awaitCall()
	number := call.getNativeNumber()
	return number == unix.SYS_FSTAT || number == unix.SYS_NEWFSTATAT || number == unix.SYS_STATX
}

// MayBeCallingStat reports whether t is in any form of stat, or in an unknown call.
func (t Thread) MayBeCallingStat() bool {
	call, _ := t.awaitCall()
	return call.MayBeStat() || call[0] == legacyStat // the number of write on i386
}

// GetCallDescriptor returns the first argument of t's system call, such as the descriptor of fstat or unix.AT_FDCWD.
func (t Thread) GetCallDescriptor() (descriptor int, isKnown bool) { return t.getCallArgument(0) }

// getCallArgument returns a C int argument of the result of awaitCall.
func (t Thread) getCallArgument(index int) (argument int, isKnown bool) {
	call, isKnown := t.awaitCall()
	return int(int32(call[1+index])), isKnown
}

// awaitCall returns the system call in which t is blocked. It is unknown if this process may not
// trace t. The read waits for a lock that execve holds after its point of no return.
func (t Thread) awaitCall() (call Call, isKnown bool) {
	for range maxBlockPollCount {
		content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", t))
		if fields := strings.Fields(string(content)); len(fields) >= len(call) {
			for index := range call {
				var err error
				if call[index], err = strconv.ParseUint(fields[index], 0, 64); err != nil {
					return Call{}, false
				}
			}
			return call, true
		} else if len(fields) != 1 { // not "running"
			break
		}
		time.Sleep(blockPollInterval)
	}
	return Call{}, false
}

// HasMapping reports whether t has mapped a file whose inode number is inode.
func (t Thread) HasMapping(inode uint64) bool {
	isMapped, _ := t.findMapping(inode)
	return isMapped
}

// MayHaveMapping is HasMapping that is also true if the mappings of t cannot be read in time.
func (t Thread) MayHaveMapping(inode uint64) bool {
	return inspectWithTimeout(func() bool {
		isMapped, isKnown := t.findMapping(inode)
		return isMapped || !isKnown
	})
}

func (t Thread) findMapping(inode uint64) (isMapped, isKnown bool) {
	inspected, err := procfs.NewProc(int(t))
	if err != nil {
		return false, false
	}
	mappings, _ := inspected.ProcMaps()
	return slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool { return mapping.Inode == inode }), len(mappings) > 0
}

// The indexes of fields of proc_pid_stat(5), counted from the one after the command name.
const (
	stateIndex     = 0
	flagsIndex     = 9 - 3
	startTimeIndex = 22 - 3
	exitCodeIndex  = 52 - 3
)

// signaledFlag is PF_SIGNALED, which a fatal signal sets, and so does the exit call of another thread.
const signaledFlag = 0x400

// readStatField returns "" if t has ended. The read can wait for an execve of t.
func (t Thread) readStatField(index int) string { return parseStatField(t.readFile("stat"), index) }

func parseStatField(content []byte, index int) string {
	if fields := bytes.Fields(content[bytes.LastIndexByte(content, ')')+1:]); index < len(fields) {
		return string(fields[index])
	}
	return ""
}

func (t Thread) readStatNumber(index int) uint64 {
	value, _ := strconv.ParseUint(t.readStatField(index), 10, 64)
	return value
}

// isExiting reports whether t has no memory any more.
func (t Thread) isExiting() bool { return bytes.HasPrefix(t.readFile("statm"), []byte("0 ")) }

// CanReceiveResult reports whether the current request of t returns to its program, unlike one that an exit makes.
func (t Thread) CanReceiveResult() bool { return !t.isExiting() }

// IsKilled reports whether t is exiting, and a signal is the cause or the mount may not read the cause.
func (t Thread) IsKilled() bool {
	return t.isExiting() && (isCausedBySignal(t.readExitStatus()) || t.hasFatalSignalPending() || !t.mayReadExitStatus())
}

// isCausedBySignal includes the status with which a runtime such as the JVM exits from its own handler of a termination signal.
func isCausedBySignal(status unix.WaitStatus) bool {
	const signalStatusBase = 128
	return status.Signaled() || slices.Contains([]unix.Signal{unix.SIGHUP, unix.SIGINT, unix.SIGTERM}, unix.Signal(status.ExitStatus()-signalStatusBase))
}

// hasFatalSignalPending recognizes a kill of a process whose exit code is not set yet, or that the mount may not read. The kernel leaves
// such a signal pending, unless it dumps core. The flag alone is also set for the other threads of a process that calls exit.
func (t Thread) hasFatalSignalPending() bool {
	content := t.readFile("status")
	parseMask := func(name string) (mask uint64) {
		_, text, _ := bytes.Cut(content, []byte("\n"+name+":"))
		_, _ = fmt.Sscanf(string(text), "%x", &mask)
		return mask
	}
	const harmless = 1<<(unix.SIGCHLD-1) | 1<<(unix.SIGCONT-1) | 1<<(unix.SIGURG-1) | 1<<(unix.SIGWINCH-1)
	pending := parseMask("ShdPnd") &^ (parseMask("SigBlk") | parseMask("SigIgn") | parseMask("SigCgt") | harmless)
	// A thread has SIGKILL pending from any fatal signal until it next runs.
	return pending != 0 && ((pending|parseMask("SigPnd"))&(1<<(unix.SIGKILL-1)) != 0 || t.readStatNumber(flagsIndex)&signaledFlag != 0)
}

// HasFatalSignal is IsKilled that also covers a process whose exit has not begun.
func (t Thread) HasFatalSignal() bool { return t.hasFatalSignalPending() || t.IsKilled() }

// IsForkOf reports whether the process t descends from ancestor and has not called execve,
// so that it can have inherited a mapping.
func (t Thread) IsForkOf(ancestor Thread) bool {
	return t.isForkWithoutExec() && t.IsDescendantOf(ancestor)
}

func (t Thread) isForkWithoutExec() bool {
	const forkedWithoutExec = 0x40 // PF_FORKNOEXEC
	return t.readStatNumber(flagsIndex)&forkedWithoutExec != 0
}

// ListExitingChildren returns the children of the thread t whose exit has begun and not finished.
func (t Thread) ListExitingChildren() (children []Thread) {
	for text := range bytes.FieldsSeq(t.readFile(fmt.Sprintf("task/%d/children", t))) {
		id, _ := strconv.ParseUint(string(text), 10, 32)
		if child := Thread(id); child.isExiting() && child.readStatField(stateIndex) != "Z" {
			children = append(children, child)
		}
	}
	return children
}
