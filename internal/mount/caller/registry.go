package caller

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// LockRegistry lists the holders of a mount's locks in shared memory that outlasts the mount's process. The
// host's other mounts, and those that start later, learn from it who has lost a lock.
// The zero value registers nothing. It is safe for concurrent use.
type LockRegistry struct {
	// pathPrefix starts the path of each registry with the host's name.
	pathPrefix string
	cancel     context.CancelFunc
	collector  sync.WaitGroup

	mutex sync.Mutex
	// mirror is nil for root, and if it could not be created.
	own, mirror *registryFile
	freeIndexes []int
	addedCount  int
	peers       map[string]*peerRegistry
	// foreignPeers has the registries of other users by path, or nil for one of another cluster.
	foreignPeers map[string]*peerRegistry
	// peerChangeCount is that of own's header when peers was listed.
	peerChangeCount uint64
}

// Host identifies a host of one cluster.
type Host struct {
	Name string
	// GetAuthorityPEM returns the trusted authorities. Two mounts belong to one cluster if they share one, as they
	// do during a rotation.
	GetAuthorityPEM func() []byte
}

// Open joins the other mounts of host. device is the st_dev of the new mount, which must not serve yet.
func (r *LockRegistry) Open(host Host, device uint64) error {
	isOpen, err := r.joinOwnPeers(host, device)
	if !isOpen {
		return err
	}
	r.listForeignPeers()
	ctx, cancel := context.WithCancel(context.Background())
	r.cancel = cancel
	r.collector.Go(func() {
		for {
			r.setAuthorities(host.GetAuthorityPEM())
			r.collectPeers()
			if clock.Sleep(ctx, collectionInterval) != nil {
				return
			}
			r.listForeignPeers()
		}
	})
	return errors.Join(err, r.publishToUsers(), r.ReserveSlots())
}

func (r *LockRegistry) setAuthorities(authorityPEM []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.updateFiles(func(file *registryFile) { file.header.setAuthorities(authorityPEM) })
}

// joinOwnPeers creates the registry, and lists those of this user. isOpen means that the former has succeeded.
func (r *LockRegistry) joinOwnPeers(host Host, device uint64) (isOpen bool, _ error) {
	directory, err := createRegistryDirectory()
	if err != nil {
		return false, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pathPrefix = filepath.Join(directory, fmt.Sprintf("%x-", sha256.Sum256([]byte(host.Name))))
	if r.own == nil { // Otherwise Restore has set it.
		r.own, err = createRegistryFile(r.pathPrefix+rand.Text(), device, host.GetAuthorityPEM())
	}
	if err != nil {
		return false, err
	}
	r.peers = map[string]*peerRegistry{}
	err = r.listPeers()
	for path, peer := range r.peers {
		if peer.header.device == device && peer.hasEnded {
			r.deletePeer(path) // The kernel reuses a device number only after the last close.
		}
	}
	for _, peer := range r.peers {
		peer.header.peerChangeCount.Add(1)
	}
	return true, err
}

// createRegistryDirectory returns a directory that only this user can change.
func createRegistryDirectory() (string, error) {
	user, runtimeDirectory := os.Geteuid(), "/run"
	if user != 0 {
		runtimeDirectory = os.Getenv("XDG_RUNTIME_DIR")
	}
	directory := filepath.Join(runtimeDirectory, registryDirectoryName)
	if runtimeDirectory != "" && os.MkdirAll(directory, 0o700) == nil {
		return directory, nil
	}
	directory = fmt.Sprintf("/tmp/duplexfs-locks-%d", user)
	if err := os.Mkdir(directory, 0o700); !errors.Is(err, os.ErrExist) {
		return directory, err
	}
	info, err := os.Lstat(directory)
	if err == nil && (info.Mode() != os.ModeDir|0o700 || int(info.Sys().(*syscall.Stat_t).Uid) != user) {
		err = fmt.Errorf("%s is not a directory of user %d with mode 0700", directory, user)
	}
	return directory, err
}

// Registration identifies a slot. The zero value is none.
type Registration int

// minFreeSlotCount covers the claims that concurrent calls add after their ReserveSlots, and the new slot that a
// changed claim takes before it frees its old one.
const minFreeSlotCount = 64

// ReserveSlots precedes an Add of a new holder, and fails if the registry cannot grow. It seldom makes a system call.
func (r *LockRegistry) ReserveSlots() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.freeIndexes) >= minFreeSlotCount || r.own == nil {
		return nil
	}
	return r.addSlots()
}

// Add registers holder, which isLost if the lease of its lock has expired. It seldom makes a system call.
func (r *LockRegistry) Add(holder Family, isLost bool) Registration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.freeIndexes) == 0 && r.own != nil {
		err := r.addSlots()
		if err != nil {
			slog.Error("only this mount can fence a lock holder", "process", holder.Opener, "error", err)
		}
	}
	last := len(r.freeIndexes) - 1
	if last < 0 {
		return 0
	}
	index := r.freeIndexes[last]
	r.freeIndexes = r.freeIndexes[:last]
	r.updateFiles(func(file *registryFile) {
		slot := &file.slots[index]
		slot.openTime, slot.opener, slot.locker, slot.isLost = holder.OpenTime, holder.Opener, holder.Locker, isLost
		atomic.StoreUint64(&slot.inode, holder.Inode)
		if isLost {
			file.header.lostCount.Add(1)
		}
	})
	r.addedCount++
	return Registration(index + 1)
}

// Remove undoes an Add.
func (r *LockRegistry) Remove(added Registration) {
	if added == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.updateFiles(func(file *registryFile) {
		slot := &file.slots[added-1]
		atomic.StoreUint64(&slot.inode, 0)
		if slot.isLost {
			file.header.lostCount.Add(-1)
		}
	})
	r.freeIndexes = append(r.freeIndexes, int(added)-1)
	r.addedCount--
}

// SetDeadline publishes the time since boot before which none of the mount's locks expires.
func (r *LockRegistry) SetDeadline(deadline time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.updateFiles(func(file *registryFile) { file.header.deadline.Store(int64(deadline)) })
}

// Close declares all registered locks lost, and must precede their release. It deletes a registry without any.
func (r *LockRegistry) Close() {
	if r.cancel == nil {
		return
	}
	r.cancel()
	r.collector.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.updateFiles(func(file *registryFile) {
		file.header.hasEnded.Store(true)
		if r.addedCount == 0 {
			_ = os.Remove(file.path) // An empty registry has no effect.
		}
	})
}
