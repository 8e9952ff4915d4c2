package bench

import (
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

const listedFileCount = 100_000

// flatFileSystem has listedFileCount files in its root, and no state. Like a mount, it lets the kernel cache the
// directory but no file.
type flatFileSystem struct{ fuse.RawFileSystem }

func (flatFileSystem) GetAttr(_ <-chan struct{}, _ *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.Mode = fuse.S_IFDIR | 0o755
	out.SetTimeout(time.Hour)
	return fuse.OK
}

func (flatFileSystem) Lookup(_ <-chan struct{}, _ *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	index, err := strconv.ParseUint(strings.TrimSuffix(name, ".pdf"), 10, 64)
	if err != nil {
		return fuse.ENOENT
	}
	out.NodeId = fuse.FUSE_ROOT_ID + 1 + index
	out.Attr = fuse.Attr{Ino: out.NodeId, Mode: fuse.S_IFREG | 0o644, Nlink: 1}
	out.SetAttrTimeout(time.Second)
	return fuse.OK
}

func (flatFileSystem) GetXAttr(<-chan struct{}, *fuse.InHeader, string, []byte) (uint32, fuse.Status) {
	return 0, fuse.ENOTSUP
}

func (flatFileSystem) OpenDir(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.OK
}

func (flatFileSystem) ReadDir(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	for index := input.Offset; index < listedFileCount; index++ {
		entry := fuse.DirEntry{Name: fmt.Sprint(index, ".pdf"), Mode: fuse.S_IFREG, Off: index + 1}
		if !out.AddDirEntry(entry) {
			break
		}
	}
	return fuse.OK
}

// BenchmarkListLong times `ls -l` of listedFileCount files on a FUSE server without logic.
func BenchmarkListLong(b *testing.B) {
	directory, options := b.TempDir(), &fuse.MountOptions{DirectMount: true, DisableReadDirPlus: true}
	server, err := fuse.NewServer(flatFileSystem{fuse.NewDefaultRawFileSystem()}, directory, options)
	require.NoError(b, err)
	go server.Serve()
	defer func() { require.NoError(b, server.Unmount()) }()
	for b.Loop() {
		output, err := exec.CommandContext(b.Context(), "ls", "-l", directory).Output()
		require.NoError(b, err)
		require.Equal(b, listedFileCount, strings.Count(string(output), ".pdf"))
	}
}
