package test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// formatPython returns a command that runs program, which must not contain a single quote.
func formatPython(program string) string {
	return "python3 -B -c 'import ctypes, fcntl, mmap, os, signal, socket, subprocess, sys, threading, time\n" +
		`def suspend(): subprocess.run(["bash", "-c", "suspend"], check=True)` + "\n" + program + "\n'"
}

func TestPOSIXLockAdvancesDescriptorsOfOtherOpeners(t *testing.T) {
	const increment = `
def increment(reader, writer):
    suspend()
    fcntl.lockf(writer, fcntl.LOCK_EX)
    os.pwrite(writer, b"%d" % (int(os.pread(reader, 1, 0)) + 1), 0)
    fcntl.lockf(writer, fcntl.LOCK_UN)
`
	for name, program := range map[string]string{
		"inherited": `
reader, writer = os.open("counter", os.O_RDONLY), os.open("counter", os.O_WRONLY)
if os.fork() == 0:
    increment(reader, writer)
else:
    sys.exit(os.wait()[1] != 0)`,
		"opener-exited": `
left, right = socket.socketpair()
if os.fork() == 0:
    socket.send_fds(left, [b"x"], [os.open("counter", os.O_RDONLY)])
    os._exit(0)
os.wait()
increment(socket.recv_fds(right, 1, 1)[1][0], os.open("counter", os.O_WRONLY))`,
	} {
		t.Run(name, func(t *testing.T) {
			f := useSharedCluster(t)
			f.hosts[1].writeFile("counter", "0")
			unrelated := f.hosts[0].openFile("counter", os.O_RDONLY)
			script := f.startSuspendedScript(formatPython(increment + program))
			f.hosts[1].writeFile("counter", "5")
			require.NoError(t, script.finishScript())
			f.hosts[1].requireContent("counter", "6")
			requireHandleContent(t, unrelated, "0")
		})
	}
}
