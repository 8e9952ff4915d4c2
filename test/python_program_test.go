package test

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

// pythonPrelude precedes each program of tryPython. local and remote are the test's directory on hosts 0 and 1.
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
    assert actual == expected, f"actual is {actual!r:.200} ({len(repr(actual))}), expected {expected!r:.200} ({len(repr(expected))})"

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

// tryPython runs a program that makes system calls that a fileagent.Agent lacks, and returns its output.
func (f *fixture) tryPython(program string) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 3*conditionTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "python3", "-c", pythonPrelude+program, f.hosts[0].directory, f.hosts[1].directory)
	command.WaitDelay = time.Minute
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	return strings.TrimSpace(string(output)), err
}

func (f *fixture) runPython(program string) string {
	f.t.Helper()
	output, err := f.tryPython(program)
	require.NoError(f.t, err)
	return output
}
