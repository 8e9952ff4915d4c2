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

// A process can use both a mount of root and one of its own user, so each reads the registries of the other. Root does
// not trust those of a user: it never maps or changes them, bounds their size, and applies them only to the processes
// of their owner. Neither can announce a start to the other, so they are listed once per collectionInterval.

const (
	registryDirectoryName = "duplexfs-locks"
	rootRegistryDirectory = "/run/" + registryDirectoryName
	userRegistryPattern   = "/run/user/*"
	// These bound what root reads of one user.
	maxUserRegistryCount = 256
	maxUserSlotCount     = 1 << 16
)

// publishToUsers lets other users read the registry of root, which has less than /proc/locks shows them.
func (f *registryFile) publishToUsers() error {
	if os.Geteuid() != 0 {
		return nil
	}
	err := os.Chmod(filepath.Dir(f.path), 0o755)
	if err != nil {
		return err
	}
	return f.file.Chmod(0o644)
}

// listForeignPeers updates r.foreignPeers. Only Open and then the collector call it, without r.mutex.
func (r *LockRegistry) listForeignPeers() {
	directories, nameLimit := []string{rootRegistryDirectory}, 0
	if os.Geteuid() == 0 {
		directories, _ = filepath.Glob(userRegistryPattern)
		for index := range directories {
			directories[index] += "/" + registryDirectoryName
		}
		nameLimit = maxUserRegistryCount
	}
	listed := map[string]*peerRegistry{}
	for _, directory := range directories {
		r.listForeignDirectory(directory, nameLimit, listed)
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
		if !strings.HasPrefix(name, filepath.Base(r.pathPrefix)) {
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

// openForeignPeer returns nil unless name is a registry of this cluster. isKnown is false if it could not be read.
func (r *LockRegistry) openForeignPeer(directory *os.File, name string) (peer *peerRegistry, isKnown bool) {
	const flags = unix.O_RDONLY | unix.O_NOFOLLOW | unix.O_NONBLOCK | unix.O_CLOEXEC
	descriptor, err := unix.Openat(int(directory.Fd()), name, flags, 0)
	if err != nil {
		return nil, false
	}
	file := os.NewFile(uintptr(descriptor), name)
	peer = &peerRegistry{registryFile: &registryFile{file: file, header: &registryHeader{}}}
	info, err := peer.file.Stat()
	if err == nil && info.Mode().IsRegular() {
		peer.owner = info.Sys().(*syscall.Stat_t).Uid
		peer.refreshHeader()
	}
	// The kernel reuses a device number only after the last close.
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
