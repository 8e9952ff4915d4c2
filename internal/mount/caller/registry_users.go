package caller

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// A process can use the mounts of several users, so each reads the registries of root and the mirrors of the others.
// It does not trust a mirror: it never maps one, bounds its size, and applies it only to the processes of its
// owner. No mount can announce its start to another user's, so they are listed once per collectionInterval.

const (
	registryDirectoryName = "duplexfs-locks"
	rootRegistryDirectory = "/run/" + registryDirectoryName
	// These bound what a mount reads of one user other than root.
	maxUserRegistryCount = 256
	maxUserSlotCount     = 1 << 16
)

// listForeignPeers updates r.foreignPeers. Only Open and then the collector call it, without r.mutex.
func (r *LockRegistry) listForeignPeers() {
	listed := map[string]*peerRegistry{}
	if os.Geteuid() != 0 {
		r.listForeignDirectory(rootRegistryDirectory, 0, listed)
	}
	directories, _ := filepath.Glob(mirrorDirectoryPrefix + "*")
	for _, directory := range directories {
		if isMirrorDirectory(directory) {
			r.listForeignDirectory(directory, maxUserRegistryCount, listed)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for path, peer := range r.foreignPeers {
		if peer != nil && listed[path] == nil {
			peer.unmapFile()
		}
	}
	r.foreignPeers = listed
}

// listForeignDirectory adds the registries at path with the host's name to listed. Those of other clusters are nil.
func (r *LockRegistry) listForeignDirectory(path string, nameLimit int, listed map[string]*peerRegistry) {
	directory, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	if err != nil { // That user has no mount, or root runs an earlier release.
		return
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(nameLimit)
	for _, name := range names {
		if !strings.HasPrefix(name, filepath.Base(r.pathPrefix)) || r.isOwnPeer(name) {
			continue
		}
		peer, isKnown := r.foreignPeers[filepath.Join(path, name)]
		if !isKnown {
			peer, isKnown = r.openForeignPeer(directory, name)
		}
		if isKnown {
			listed[filepath.Join(path, name)] = peer
		}
	}
}

// isOwnPeer reports whether this mount uses the registry with name itself, and so has no need of its mirror.
func (r *LockRegistry) isOwnPeer(name string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.peers[filepath.Join(filepath.Dir(r.pathPrefix), name)] != nil
}

// openForeignPeer returns nil unless name is a registry of this cluster. isKnown is false if it could not be read.
func (r *LockRegistry) openForeignPeer(directory *os.File, name string) (peer *peerRegistry, isKnown bool) {
	const flags = unix.O_RDONLY | unix.O_NOFOLLOW | unix.O_NONBLOCK | unix.O_CLOEXEC
	descriptor, err := unix.Openat(int(directory.Fd()), name, flags, 0)
	if err != nil {
		return nil, false
	}
	file := os.NewFile(uintptr(descriptor), name)
	peer = &peerRegistry{registryFile: &registryFile{file: file, header: &registryHeader{}}}
	peer.isMirror = directory.Name() != rootRegistryDirectory
	info, err := peer.file.Stat()
	if err == nil && info.Mode().IsRegular() {
		peer.owner = info.Sys().(*syscall.Stat_t).Uid
		peer.refreshHeader()
	}
	// The kernel reuses a device number only after the last close.
	isClosed := peer.header.device == r.own.header.device && name != filepath.Base(r.own.path)
	if isClosed && peer.isMirror && int(peer.owner) == os.Geteuid() {
		_ = os.Remove(filepath.Join(directory.Name(), name))
	}
	if !peer.header.sharesAuthority(r.own.header) || peer.header.device == r.own.header.device {
		peer.unmapFile()
		return nil, true
	}
	return peer, true
}

// listUsers returns the user ids of callers if the registry of another user than root needs them. It must be called
// without r.mutex, because a read of /proc can wait for a request.
func (r *LockRegistry) listUsers(callers []Thread) (users []string) {
	hasUserPeer := false
	r.mutex.Lock()
	for _, peer := range r.foreignPeers {
		hasUserPeer = hasUserPeer || peer != nil && peer.owner != 0
	}
	r.mutex.Unlock()
	for index := 0; hasUserPeer && index < len(callers); index++ {
		users = append(users, parseLine(callers[index].readFile("status"), "Uid")...)
	}
	return users
}

// selectPeers returns the registries that apply to callers with users. It requires r.mutex.
func (r *LockRegistry) selectPeers(users []string) []*peerRegistry {
	if len(r.peers)+len(r.foreignPeers) == 0 {
		return nil
	}
	peers := slices.Collect(maps.Values(r.peers))
	for _, peer := range r.foreignPeers {
		if peer != nil && (peer.owner == 0 || slices.Contains(users, strconv.FormatUint(uint64(peer.owner), 10))) {
			peers = append(peers, peer)
		}
	}
	return peers
}
