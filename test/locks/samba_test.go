package locks

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// smbDefinitions is an anonymous SMB 2.1 client. Like Windows, it keeps its locks to itself while it may cache.
const smbDefinitions = `
import socket, struct
NEGOTIATE, SESSION_SETUP, TREE_CONNECT, CREATE, FLUSH, WRITE, LOCK = 0, 1, 3, 5, 7, 9, 10
PENDING, BATCH_OPLOCK, LEASE, EXCLUSIVE, UNLOCK, FAIL_IMMEDIATELY = 0x103, 9, 0xff, 2, 4, 0x10

class Client:
    def __init__(self, port):
        self.socket = socket.create_connection(("127.0.0.1", port))
        self.message_count = self.session = self.tree = 0
        self.call(NEGOTIATE, struct.pack("<HHHHI16sQH", 36, 1, 1, 0, 2, os.urandom(16), 0, 0x210))
        flags = struct.pack("<I", 0xa05)
        for token in b"\1\0\0\0" + flags + bytes(16), b"\3\0\0\0" + struct.pack("<HHI", 0, 0, 64) * 6 + flags:
            token = b"NTLMSSP\0" + token
            self.call(SESSION_SETUP, struct.pack("<HBBIIHHQ", 25, 0, 1, 0, 0, 88, len(token), 0) + token)
        path = "\\\\127.0.0.1\\claims".encode("utf-16le")
        require_equal(self.call(TREE_CONNECT, struct.pack("<HHHH", 9, 0, 72, len(path)) + path)[0], 0)

    def call(self, command, body):
        header = struct.pack("<4sHHIHHIIQIIQ16x", b"\xfeSMB", 64, 1, 0, command, 8, 0, 0,
            self.message_count, 0, self.tree, self.session)
        self.socket.sendall(struct.pack(">I", 64 + len(body)) + header + body)
        self.message_count, status = self.message_count + 1, PENDING
        while status == PENDING:
            length, = struct.unpack(">I", self.socket.recv(4, socket.MSG_WAITALL))
            reply = self.socket.recv(length, socket.MSG_WAITALL)
            status, tree, self.session = struct.unpack_from("<8xI24xIQ", reply)
        self.tree = self.tree or tree
        return status, reply[64:]

    def open_file(self, name, level):
        name = name.encode("utf-16le")
        lease = struct.pack("<IHHHHI4s4x16sI12x", 0, 16, 4, 0, 24, 32, b"RqLs", os.urandom(16), 7)
        lease = lease if level == LEASE else b""
        request = struct.pack("<HBBI16xIIIIIHHII", 57, 0, level, 2, 0xc0000000, 0, 7, 1, 0x40,
            120, len(name), 152 if lease else 0, len(lease))
        status, reply = self.call(CREATE, request + name.ljust(32, b"\0") + lease)
        require_equal(status, 0)
        self.file = reply[64:80]
        self.may_cache = reply[2] != 0 and (reply[2] != LEASE or reply[reply.index(b"RqLs") + 24] != 0)

    def set_lock(self, flags):
        return self.may_cache or self.call(LOCK, struct.pack("<HHI16sQQI4x", 48, 1, 0, self.file, 0, 1, flags))[0] == 0

    def write_bytes(self, content):
        require_equal(self.call(WRITE, struct.pack("<HHIQ16s16x", 49, 112, len(content), 0, self.file) + content)[0], 0)
        require_equal(self.call(FLUSH, struct.pack("<H6x16s", 24, self.file))[0], 0)
`

// startSamba serves directory with the shipped settings. The server has no port of its own: as under inetd, it gets
// each connection of a loopback listener.
func startSamba(f *e2e.Fixture, directory string) (port int) {
	state, err := os.MkdirTemp("", "samba-") // The path of a socket must be short.
	require.NoError(f.T, err)
	f.T.Cleanup(func() { os.RemoveAll(state) })
	settings, err := filepath.Abs("../../deploy/samba/share.conf")
	require.NoError(f.T, err)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(f.T, err)
	port = listener.Addr().(*net.TCPAddr).Port
	lines := []string{"[global]", "map to guest = bad user", "guest account = root", "load printers = no",
		"disable spoolss = yes", "disable netbios = yes", "interfaces = 127.0.0.1", "bind interfaces only = yes",
		fmt.Sprint("smb ports = ", port), "log file = " + state + "/log"}
	for _, name := range []string{
		"private dir", "lock directory", "state directory", "cache directory", "pid directory",
	} {
		lines = append(lines, name+" = "+state)
	}
	lines = append(lines, "ncalrpc dir = "+state+"/rpc",
		"[claims]", "path = "+directory, "guest ok = yes", "read only = no", "include = "+settings)
	require.NoError(f.T, os.WriteFile(state+"/smb.conf", []byte(strings.Join(lines, "\n")+"\n"), 0o644))

	done := make(chan struct{})
	f.T.Cleanup(func() {
		listener.Close()
		<-done
	})
	go func() {
		defer close(done)
		for connection, err := listener.AcceptTCP(); err == nil; connection, err = listener.AcceptTCP() {
			socket, _ := connection.File()
			server := exec.CommandContext(f.T.Context(), "/usr/sbin/smbd", "-s", state+"/smb.conf", "-l", state)
			server.Stdin, server.SysProcAttr = socket, &syscall.SysProcAttr{Setsid: true}
			err = server.Start()
			connection.Close()
			socket.Close()
			if err != nil {
				f.T.Errorf("start smbd: %v", err)
				return
			}
			defer server.Wait() //nolint:errcheck // The end of the test kills it.
		}
	}()
	return port
}

func TestSambaClientsOfTwoHostsExcludeEachOther(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.UseSharedCluster(t)
	ports := fmt.Sprintf("ports = %d, %d", startSamba(f, f.Hosts[0].Directory), startSamba(f, f.Hosts[1].Directory))
	f.RunPython(smbDefinitions + ports + `
first, second = map(Client, ports)
for name, level in ("oplock", BATCH_OPLOCK), ("lease", LEASE):
    write_file(local + name, b"old")
    first.open_file(name, level)
    second.open_file(name, level)
    require_equal([client.set_lock(EXCLUSIVE | FAIL_IMMEDIATELY) for client in (first, second)], [True, False])
    first.write_bytes(b"new")
    require_equal([first.set_lock(UNLOCK), second.set_lock(EXCLUSIVE | FAIL_IMMEDIATELY)], [True, True])
    second.write_bytes(b"N")
    require_equal(read_file(local + name), b"New")`)
}
