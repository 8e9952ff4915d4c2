package locks

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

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
			f := e2e.UseSharedCluster(t)
			f.Hosts[1].MustWriteFile("counter", "0")
			unrelated := f.Hosts[0].OpenFile("counter", os.O_RDONLY)
			script := f.StartSuspendedScript(e2e.FormatPython(increment + program))
			f.Hosts[1].MustWriteFile("counter", "5")
			require.NoError(t, script.FinishScript())
			f.Hosts[1].RequireContent("counter", "6")
			e2e.RequireHandleContent(t, unrelated, "0")
		})
	}
}
