package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// pythonPrelude precedes each program of TryPython. local and remote are the test's directory on hosts 0 and 1.
const pythonPrelude = `
import errno, fcntl, mmap, os, random, stat, sys, tempfile, threading, time, traceback
local, remote = (path + "/" for path in sys.argv[1:3])

def write_file(path, content, flags=os.O_TRUNC):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | flags, 0o644)
    os.write(descriptor, content)
    os.close(descriptor)

def read_file(path):
    with open(path, "rb") as file:
        return file.read()

def send_file(descriptor):
    with tempfile.TemporaryFile() as copy:
        while os.sendfile(copy.fileno(), descriptor, os.fstat(copy.fileno()).st_size, 1 << 24):
            pass
        copy.seek(0)
        return copy.read()

def require_equal(actual, expected):
    assert actual == expected, \
        f"actual is {actual!r:.200} ({len(repr(actual))}), expected {expected!r:.200} ({len(repr(expected))})"

def require_eio(function):
    try:
        function()
    except OSError as error:
        require_equal(error.errno, errno.EIO)
    else:
        raise AssertionError("the call succeeded, expected EIO")

def start_process(function, *arguments):
    process_id = os.fork()
    if process_id == 0:
        try:
            function(*arguments)
            os._exit(0)
        except BaseException:
            traceback.print_exc()
            os._exit(1)
    return process_id

def join_processes(process_ids):
    require_equal([os.waitpid(process_id, 0)[1] for process_id in process_ids], [0] * len(process_ids))

def exit_on_exception(arguments):
    traceback.print_exception(arguments.exc_value)
    os._exit(1)

threading.excepthook = exit_on_exception

def run_threads(*functions):
    threads = [threading.Thread(target=function) for function in functions]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
`

// TryPython runs a program that makes system calls that a fileagent.Agent lacks, and returns its output.
func (f *Fixture) TryPython(program string) (string, error) {
	ctx, cancel := context.WithTimeout(f.T.Context(), 3*ConditionTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "python3", "-c", pythonPrelude+program, f.Hosts[0].Directory, f.Hosts[1].Directory)
	command.WaitDelay = time.Minute
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	return strings.TrimSpace(string(output)), err
}

func (f *Fixture) RunPython(program string) string {
	f.T.Helper()
	output, err := f.TryPython(program)
	require.NoError(f.T, err)
	return output
}

// StartSuspendedPython is StartSuspendedScript for a Python program, which waits at its call of suspend_program.
func (f *Fixture) StartSuspendedPython(program string) *SuspendedScript {
	return f.StartSuspendedScript("python3 - . . <<'END'" + pythonPrelude + `
def suspend_program():
    signals = os.environ["signals"]
    write_file(signals + "/suspended", b"")
    while os.path.isdir(signals) and not os.path.exists(signals + "/resumed"):
        time.sleep(0.1)

def get_errno(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
` + program + "\nEND")
}

// FormatPython returns a command that runs program, which must not contain a single quote.
func FormatPython(program string) string {
	return "python3 -B -c 'import ctypes, fcntl, mmap, os, signal, socket, subprocess, sys, threading, time\n" +
		`def suspend(): subprocess.run(["bash", "-c", "suspend"], check=True)` + "\n" + program + "\n'"
}

// MapDocument maps "doc" and closes its descriptor. store_half runs before_kill between its store and its SIGKILL.
const MapDocument = `
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
def map_document(keeps_descriptor=False):
    descriptor = os.open("doc", os.O_RDWR)
    address = libc.mmap(None, 8192, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
    if not keeps_descriptor:
        os.close(descriptor)
    return address
def store_half(address, before_kill=lambda: None):
    ctypes.memset(address, ord("B"), 4096)
    before_kill()
    os.kill(os.getpid(), signal.SIGKILL)
def write_back():
    libc.syncfs(os.open(".", os.O_RDONLY))
    time.sleep(0.3) # syncfs does not wait for the replies of a FUSE mount.
def daemonize():
    parent = os.getpid()
    if os.fork() != 0:
        os._exit(0)
    while os.getppid() == parent:
        time.sleep(0.01)
`

// CheckConcurrentAppends runs a program on each of hosts that calls appendRecord(descriptor, letter) recordCount times.
// It returns an error if a record of the log has the bytes of two calls.
func (f *Fixture) CheckConcurrentAppends(hosts []int, recordBytes, recordCount int, definitions string) error {
	var appenders errgroup.Group
	for index, host := range hosts {
		appenders.Go(func() error {
			_, err := f.Hosts[host].TryScript(FormatPython(fmt.Sprintf(`flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT
%s
descriptor = os.open("log", flags)
os.mkdir("started-%d")
while len(os.listdir()) <= %d:
    time.sleep(0.01)
for _ in range(%d):
    assert append_record(descriptor, b"%c") == %d
os.close(descriptor)`, definitions, index, len(hosts), recordCount, 'a'+index, recordBytes)))
			return err
		})
	}
	require.NoError(f.T, appenders.Wait())
	log, err := f.Hosts[len(f.Hosts)-1].ReadFile("log")
	require.NoError(f.T, err)
	require.Len(f.T, log, len(hosts)*recordCount*recordBytes)
	for offset := 0; offset < len(log); offset += recordBytes {
		if record := log[offset:][:recordBytes]; bytes.Count(record, record[:1]) != recordBytes {
			return fmt.Errorf("the record at offset %d has the bytes of two appends", offset)
		}
	}
	return nil
}

// FormatEditSave returns a Python statement for call, which saves an edit in place that races only with file saves.
// The call must fail exactly if expected has a conflict copy.
func FormatEditSave(call string, expected Tree) string {
	if expected.HasConflictCopy() {
		return "require_eio(lambda: " + call + ")"
	}
	return call
}

// FormatLockedRead returns a script in which user 1001 runs start, locks descriptor 3 and reads it into $signals/read.
func FormatLockedRead(start string) string {
	return `chmod 777 $signals $signals/..; ` + FormatAsUser(1001,
		start+`; { flock 3 2> /dev/null || printf "refused "; cat <&3; } > $signals/read`)
}

func FinishLockedRead(t *testing.T, reader *SuspendedScript) string {
	require.NoError(t, reader.FinishScript())
	content, err := os.ReadFile(reader.SignalDirectory + "/read")
	require.NoError(t, err)
	return strings.TrimSpace(string(content))
}

// PathDescriptorPrelude defines two openers that are not related. Each runs a function in its own process, one call at
// a time.
const PathDescriptorPrelude = `
import ctypes, multiprocessing

def serve_calls(connection):
    for statement in iter(connection.recv, None):
        exec(statement, globals())
        connection.send(None)

def start_opener():
    connection, child_connection = multiprocessing.Pipe()
    multiprocessing.Process(target=serve_calls, args=(child_connection,), daemon=True).start()
    child_connection.close()
    return lambda statement: (connection.send(statement), connection.recv())

def open_with_openat2(flags):
    return ctypes.CDLL(None).syscall(437, -100, path.encode(), (ctypes.c_uint64 * 3)(flags), ctypes.c_size_t(24))

def reopen_reference(flags):
    return os.open(f"/proc/self/fd/{reference}", flags)

path = local + "claim"
run_first, run_second = start_opener(), start_opener()
`
