// Package bench measures the costs of the machine that bound any implementation. docs/performance.md
// derives the roofline from them.
package bench

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
)

func readCPUNanoseconds(b *testing.B) int64 {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// measureOperation reports the latency of operation and the CPU time of both of its ends.
func measureOperation(b *testing.B, operation func() error) {
	start := readCPUNanoseconds(b)
	for b.Loop() {
		if err := operation(); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(readCPUNanoseconds(b)-start)/float64(b.N), "cpu-ns/op")
}

type emptyFileSystem struct{ fuse.RawFileSystem }

func (emptyFileSystem) GetAttr(_ <-chan struct{}, _ *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.Mode = fuse.S_IFDIR | 0o755
	return fuse.OK
}

func BenchmarkFUSERoundTrip(b *testing.B) {
	directory := b.TempDir()
	server, err := fuse.NewServer(emptyFileSystem{fuse.NewDefaultRawFileSystem()}, directory,
		&fuse.MountOptions{DirectMount: true})
	require.NoError(b, err)
	go server.Serve()
	defer func() { require.NoError(b, server.Unmount()) }()
	var stat unix.Stat_t
	measureOperation(b, func() error { return unix.Stat(directory, &stat) })
}

func BenchmarkTCPRoundTrip(b *testing.B) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(b, err)
	defer client.Close()
	server, err := listener.Accept()
	require.NoError(b, err)
	defer server.Close()
	go func() { _, _ = io.Copy(io.Discard, io.TeeReader(server, server)) }()
	message := make([]byte, 128)
	measureOperation(b, func() error {
		if _, err := client.Write(message); err != nil {
			return err
		}
		_, err := io.ReadFull(client, message)
		return err
	})
}

func BenchmarkOverwrite4KiBAndSync(b *testing.B) { measureSync(b, 4<<10, 0) }

func BenchmarkAppend64MiBAndSync(b *testing.B) { measureSync(b, 64<<20, 64<<20) }

func measureSync(b *testing.B, size, stride int64) {
	file, err := os.Create(filepath.Join(b.TempDir(), "data"))
	require.NoError(b, err)
	defer file.Close()
	data, offset := simdata.NewDocument(simdata.Header{}, int(size)), int64(0)
	b.SetBytes(size)
	measureOperation(b, func() error {
		if _, err := file.WriteAt(data, offset); err != nil {
			return err
		}
		offset += stride
		return unix.Fdatasync(int(file.Fd()))
	})
}
