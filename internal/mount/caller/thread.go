package caller

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Thread is a kernel thread id. It is 0 for the kernel and for callers outside this PID namespace.
// The id of a process is that of its first thread.
type Thread uint32

const (
	// maxAncestorCount bounds a walk during which ids are reused.
	maxAncestorCount = 64
	// inspectionTimeout ends a read of /proc that waits for a process in execve.
	inspectionTimeout = time.Second
)

// CheckNamespace fails unless /proc has the thread ids of this process's PID namespace, which FUSE requests name.
func CheckNamespace() error {
	// NSpid has one id for the namespace of /proc, and one for each nested namespace of the process.
	status, err := os.ReadFile("/proc/self/status")
	if ids := parseLine(status, "NSpid"); len(ids) > 0 && !slices.Equal(ids, []string{strconv.Itoa(os.Getpid())}) {
		err = errors.New("/proc belongs to another PID namespace")
	}
	if err != nil {
		return fmt.Errorf("the mount cannot identify its callers: %w; "+
			"run it in their PID namespace, such as with --pid=host", err)
	}
	return nil
}

var (
	// knownProcesses is a direct-mapped cache from threads to their processes. Each hit is verified.
	knownProcesses [4096]atomic.Uint32
	// lastProcess spares the other threads of one program a read of /proc each.
	lastProcess atomic.Uint32
)

// GetProcess returns the id of t's process, or 0 if t has ended. It usually costs one system call.
func (t Thread) GetProcess() Thread {
	known := &knownProcesses[int(t)%len(knownProcesses)]
	if candidate := Thread(known.Load()); candidate.hasThread(t) {
		return candidate
	}
	if t == 0 || t.hasThread(t) {
		return t
	}
	found := Thread(lastProcess.Load())
	if !found.hasThread(t) {
		found = Thread(parseNumber(t.readFile("status"), "Tgid"))
		lastProcess.Store(uint32(found))
	}
	known.Store(uint32(found))
	return found
}

// hasThread sends no signal: signal 0 only checks that member belongs to the process t.
func (t Thread) hasThread(member Thread) bool {
	if t == 0 {
		return false
	}
	err := unix.Tgkill(int(t), int(member), 0)
	return err == nil || errors.Is(err, unix.EPERM)
}

// IsRunning reports whether the process t exists.
func (t Thread) IsRunning() bool { return t.hasThread(t) }

// ListAncestry returns t's process, its parent, and so on.
func (t Thread) ListAncestry() (ancestry []Thread) {
	for process := t.GetProcess(); process != 0 && len(ancestry) < maxAncestorCount; {
		ancestry = append(ancestry, process)
		process = Thread(parseNumber(process.readFile("status"), "PPid"))
	}
	return ancestry
}

// IsDescendantOf reports whether t belongs to the process ancestor or to one of its descendants.
func (t Thread) IsDescendantOf(ancestor Thread) bool {
	return ancestor.hasThread(t) || slices.Contains(t.ListAncestry(), ancestor)
}

// MayHaveInherited reports whether t can have inherited a descriptor that the process opener has opened.
func (t Thread) MayHaveInherited(opener Thread) bool {
	return t.IsDescendantOf(opener) || !opener.IsRunning()
}

// listChildren returns the children that the thread t has started.
func (t Thread) listChildren() []Thread {
	return parseThreads(strings.Fields(string(t.readFile(fmt.Sprintf("task/%d/children", t)))))
}

func listProcesses() []Thread { return parseThreads(listNames("/proc", 0)) }

// listThreads returns up to limit threads of t's process, or all if limit is 0.
func (t Thread) listThreads(limit int) []Thread {
	return parseThreads(listNames(t.getPath("task"), limit))
}

// inspectWithTimeout returns the result of inspect, or true after inspectionTimeout.
func inspectWithTimeout(inspect func() bool) bool {
	return inspectInSteps(func(func()) bool { return inspect() })
}

// inspectInSteps returns the result of inspect, or true once it has not called finishStep for inspectionTimeout.
// A search of many processes is slow on a busy host, but only a blocked read must end it.
func inspectInSteps(inspect func(finishStep func()) bool) bool {
	result, timeout := make(chan bool, 1), time.NewTimer(inspectionTimeout)
	go func() { result <- inspect(func() { timeout.Reset(inspectionTimeout) }) }()
	select {
	case value := <-result:
		return value
	case <-timeout.C:
		return true
	}
}

func (t Thread) getPath(name string) string { return "/proc/" + strconv.Itoa(int(t)) + "/" + name }

// readFile returns nothing if t has ended.
func (t Thread) readFile(name string) []byte {
	content, _ := os.ReadFile(t.getPath(name))
	return content
}

// The numbers of fields in proc_pid_stat(5).
const (
	stateField       = 3
	parentField      = 4
	sessionField     = 6
	flagsField       = 9
	childFaultsField = 11
	startTimeField   = 22
	exitCodeField    = 52
)

// statFields is the content of /proc/PID/stat from stateField on.
type statFields []string

// readStat returns nothing if t has ended. It can wait for an execve of t.
func (t Thread) readStat() statFields {
	content := t.readFile("stat")
	return strings.Fields(string(content[bytes.LastIndexByte(content, ')')+1:]))
}

func (f statFields) getNumber(field int) (value uint64) {
	if index := field - stateField; index < len(f) {
		value, _ = strconv.ParseUint(f[index], 10, 64)
	}
	return value
}

func (f statFields) hasState(state string) bool { return len(f) > 0 && f[0] == state }

// IsUninterruptible reports whether t sleeps in the kernel as it does for the lock of a page.
func (t Thread) IsUninterruptible() bool { return t != 0 && t.readStat().hasState("D") }

// listNames returns up to limit names in the directory at path, or all if limit is 0. It is nil after an error.
func listNames(path string, limit int) []string {
	directory, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(limit)
	return names
}

// parseThreads omits the names that are no numbers.
func parseThreads(names []string) (threads []Thread) {
	for _, name := range names {
		if id, err := strconv.ParseUint(name, 10, 32); err == nil {
			threads = append(threads, Thread(id))
		}
	}
	return threads
}

// parseLine returns the values on the line "name: ..." of content, which must not be its first.
func parseLine(content []byte, name string) []string {
	_, rest, _ := bytes.Cut(content, []byte("\n"+name+":"))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	return strings.Fields(string(line))
}

// parseNumber returns the first value of parseLine, or 0. A leading zero makes it octal.
func parseNumber(content []byte, name string) (value uint64) {
	if values := parseLine(content, name); len(values) > 0 {
		value, _ = strconv.ParseUint(values[0], 0, 64)
	}
	return value
}

// parseMask returns the hexadecimal value of parseLine, or 0.
func parseMask(content []byte, name string) uint64 {
	mask, _ := strconv.ParseUint(strings.Join(parseLine(content, name), ""), 16, 64)
	return mask
}
