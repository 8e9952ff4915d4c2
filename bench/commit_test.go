package bench

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A replica without logic is a child process. It answers each message once it has synced one block, and once its
// follower has. It has no TLS, Raft or state machine.

const (
	// roleVariable makes the test binary a replica with one of the roles.
	roleVariable = "DUPLEXFS_BENCH_REPLICA"
	roleEcho     = "echo"
	roleFollower = "follower"
	roleLeader   = "leader"

	messageBytes  = 128
	logBlockBytes = 4 << 10
)

func TestMain(m *testing.M) {
	role := os.Getenv(roleVariable)
	if role == "" {
		os.Exit(m.Run())
	}
	err := serveReplica(role)
	if !errors.Is(err, io.EOF) {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// serveReplica uses the descriptors that startReplica passes. They block, so no poller adds a wake-up.
func serveReplica(role string) error {
	client, log, follower := os.NewFile(3, "client"), os.NewFile(4, "log"), os.NewFile(5, "follower")
	block, err := unix.Mmap(-1, 0, logBlockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	for err == nil {
		message := block[:messageBytes]
		_, err = io.ReadFull(client, message)
		if err == nil && role == roleLeader {
			_, err = follower.Write(message)
		}
		if err == nil && role != roleEcho {
			_, err = log.WriteAt(block, 0)
			err = errors.Join(err, unix.Fdatasync(int(log.Fd())))
		}
		if err == nil && role == roleLeader {
			_, err = io.ReadFull(follower, message)
		}
		if err == nil {
			_, err = client.Write(message)
		}
	}
	return err
}

// connectSockets returns both ends of a TCP connection, in blocking mode.
func connectSockets(b *testing.B) (client, server *os.File) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	detach := func(conn net.Conn, err error) *os.File {
		require.NoError(b, err)
		defer conn.Close()
		file, err := conn.(*net.TCPConn).File()
		require.NoError(b, err)
		require.NoError(b, unix.SetNonblock(int(file.Fd()), false))
		return file
	}
	return detach(net.Dial("tcp", listener.Addr().String())), detach(listener.Accept())
}

// startReplica returns the connection to a new replica, which ends with b.
func startReplica(b *testing.B, role string) *os.File {
	log, err := os.OpenFile(filepath.Join(b.TempDir(), "log"), os.O_CREATE|os.O_WRONLY|unix.O_DIRECT, 0o600)
	require.NoError(b, err)
	client, server := connectSockets(b)
	replica := exec.Command(os.Args[0])
	replica.Env, replica.Stderr = append(os.Environ(), roleVariable+"="+role), os.Stderr
	replica.ExtraFiles = []*os.File{server, log}
	if role == roleLeader {
		replica.ExtraFiles = append(replica.ExtraFiles, startReplica(b, roleFollower))
	}
	require.NoError(b, errors.Join(replica.Start(), server.Close(), log.Close()))
	b.Cleanup(func() { require.NoError(b, errors.Join(client.Close(), replica.Wait())) })
	return client
}

func measureCalls(b *testing.B, role string) {
	replica, message := startReplica(b, role), make([]byte, messageBytes)
	for b.Loop() {
		_, err := replica.Write(message)
		if err == nil {
			_, err = io.ReadFull(replica, message)
		}
		require.NoError(b, err)
	}
}

// BenchmarkCommitOnTwoReplicas is the floor of a call that must be durable on a majority of three.
func BenchmarkCommitOnTwoReplicas(b *testing.B) { measureCalls(b, roleLeader) }

// BenchmarkCallToAnotherProcess is the floor of a query.
func BenchmarkCallToAnotherProcess(b *testing.B) { measureCalls(b, roleEcho) }
