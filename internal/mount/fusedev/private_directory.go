package fusedev

import (
	"crypto/rand"
	"path/filepath"
	"strconv"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// No notification takes the lock of a file's inode, so the mount takes it by a call of its own. That reaches the file
// through a private directory, because the lookup of a new name in the root would wait for the calls that lock the
// root, which can be waiting for the mount's call. The entry of the private directory stays in the kernel.

const (
	// PrivateDirectoryID is the node whose lookups belong to LockPrivateFile. A file system must ignore it in Forget.
	PrivateDirectoryID = probeNodeID + 1
	// privateLookupTimeout ends the wait for the root's lock, if the kernel lacks that entry.
	privateLookupTimeout = 2 * time.Second
)

// privateDirectoryName is not UTF-8, so no file has it.
var privateDirectoryName = "\xff" + rand.Text()

func isPrivateDirectoryLookup(request *buffer) bool {
	firstByte := request.bytes[unsafe.Sizeof(fuse.InHeader{})]
	return firstByte == privateDirectoryName[0] && getLookupName(request) == privateDirectoryName
}

// CachePrivateDirectory gives the kernel the entry of the private directory, and reports whether that has succeeded.
func (d *Device) CachePrivateDirectory() (isCached bool) {
	result := make(chan error, 1)
	go func() { // ends at the latest with the calls that lock the root
		result <- unix.Access(filepath.Join(d.directory, privateDirectoryName), unix.F_OK)
	}()
	select {
	case err := <-result:
		return err == nil
	case <-time.After(privateLookupTimeout):
		return false
	}
}

// LockPrivateFile makes the calling thread look up a name in the private directory, and send a REMOVEXATTR for the
// result while it holds the lock of that inode. Each thread has one name, which bounds the entries that stay in the
// kernel. A takeover need not wait for the call, whose requests then fail.
func (d *Device) LockPrivateFile() {
	path := filepath.Join(d.directory, privateDirectoryName, strconv.Itoa(unix.Gettid()))
	_ = unix.Lremovexattr(path, "system.duplexfs_lock") // The kernel checks no permission for that namespace.
}
