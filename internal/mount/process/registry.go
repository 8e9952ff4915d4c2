package process

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

const (
	// registryCapacity is the kernel's default limit of the descriptors of one process.
	registryCapacity = 1 << 20
	slotBytes        = int(unsafe.Sizeof(registrySlot{}))
	// The file grows by growthSlotCount.
	growthSlotCount = 256
)

// registrySlot is free if inode is 0.
type registrySlot struct {
	inode    uint64
	openTime time.Duration
	opener   Thread
}

// LockRegistry lists the handles that hold a lock, in shared memory that outlasts the mount's
// process. The next mount on the same directory learns from it who has lost a lock.
// The zero value registers nothing. It is safe for concurrent use.
type LockRegistry struct {
	file    *os.File
	hasLost atomic.Bool

	mutex       sync.Mutex
	slots       []registrySlot
	freeIndexes []int
	addedCount  int
	lost        []lostDescriptor
}

// lostDescriptor is a descriptor of an earlier mount, whose file was locked there.
type lostDescriptor struct {
	family   Family
	infoName string
	mountID  uint64
}

func (d lostDescriptor) isClosed() bool {
	info := d.family.Opener.readFile(d.infoName)
	return parseFirstNumber(info, "mnt_id") != d.mountID || parseFirstNumber(info, "ino") != d.family.Inode
}

// Open loads the registry of mountDirectory. An earlier mount there must be detached, and the new one must not serve yet.
func (r *LockRegistry) Open(mountDirectory string) error {
	runtimeDirectory := "/run"
	if os.Geteuid() != 0 {
		if runtimeDirectory = os.Getenv("XDG_RUNTIME_DIR"); runtimeDirectory == "" {
			return errors.New("XDG_RUNTIME_DIR is not set")
		}
	}
	mountDirectory, err := filepath.Abs(mountDirectory)
	path := filepath.Join(runtimeDirectory, "duplexfs-locks", fmt.Sprintf("%x", sha256.Sum256([]byte(mountDirectory))))
	if err := errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700)); err != nil {
		return err
	}
	if r.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return err
	}
	size, err := r.file.Seek(0, io.SeekEnd)
	memory, mapErr := unix.Mmap(int(r.file.Fd()), 0, registryCapacity*slotBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err := errors.Join(err, mapErr); err != nil {
		return fmt.Errorf("map %s: %w", path, err)
	}
	r.slots = unsafe.Slice((*registrySlot)(unsafe.Pointer(&memory[0])), registryCapacity)[:min(int(size)/slotBytes, registryCapacity)]
	r.findLostDescriptors()
	return nil
}

// addSlots writes the new slots first, because a store to a mapping raises SIGBUS if its file system is full.
func (r *LockRegistry) addSlots() (hasAdded bool) {
	count := len(r.slots)
	if count+growthSlotCount > cap(r.slots) {
		return false
	}
	if _, err := r.file.WriteAt(make([]byte, growthSlotCount*slotBytes), int64(count*slotBytes)); err != nil {
		return false
	}
	r.slots = r.slots[:count+growthSlotCount]
	for index := count; index < len(r.slots); index++ {
		r.freeSlot(index)
	}
	return true
}

func (r *LockRegistry) findLostDescriptors() {
	indexesByInode, isLost := map[uint64][]int{}, map[int]bool{}
	for index, slot := range r.slots {
		indexesByInode[slot.inode] = append(indexesByInode[slot.inode], index)
	}
	if delete(indexesByInode, 0); len(indexesByInode) > 0 {
		for _, dead := range listDetachedDescriptors() {
			for _, index := range indexesByInode[dead.family.Inode] {
				if dead.family.OpenTime = r.slots[index].openTime; dead.family.traceLineage(dead.family.Opener).mayInclude(r.slots[index].opener) {
					r.lost, isLost[index] = append(r.lost, dead), true
				}
			}
		}
	}
	for index := range r.slots {
		if !isLost[index] { // The others stay, in case this mount ends before their descriptors close.
			r.freeSlot(index)
		}
	}
	r.hasLost.Store(len(r.lost) > 0)
}

// listDetachedDescriptors returns the descriptors of all processes whose mount is not in the mount table.
func listDetachedDescriptors() (descriptors []lostDescriptor) {
	mounts, _ := mountinfo.GetMounts(nil)
	for _, holder := range listProcesses() {
		for _, number := range holder.listDirectory("fdinfo", 0) {
			info := holder.readFile("fdinfo/" + number)
			found := lostDescriptor{Family{Opener: holder, Inode: parseFirstNumber(info, "ino")}, "fdinfo/" + number, parseFirstNumber(info, "mnt_id")}
			if !slices.ContainsFunc(mounts, func(mount *mountinfo.Info) bool { return uint64(mount.ID) == found.mountID }) {
				descriptors = append(descriptors, found)
			}
		}
	}
	return descriptors
}

// Registration identifies a slot. The zero value is none.
type Registration int

// Add registers holder. It seldom makes a system call.
func (r *LockRegistry) Add(holder Family) Registration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.freeIndexes) == 0 && !r.addSlots() {
		return 0
	}
	last := len(r.freeIndexes) - 1
	index := r.freeIndexes[last]
	r.freeIndexes, r.slots[index] = r.freeIndexes[:last], registrySlot{holder.Inode, holder.OpenTime, holder.Opener}
	r.addedCount++
	return Registration(index + 1)
}

// Remove undoes an Add whose result was not 0.
func (r *LockRegistry) Remove(added Registration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.freeSlot(int(added) - 1)
	r.addedCount--
}

func (r *LockRegistry) freeSlot(index int) {
	r.slots[index].inode, r.freeIndexes = 0, append(r.freeIndexes, index)
}

// HasLostLock reports whether t or an ancestor still has a descriptor of a file that was locked on an earlier mount.
func (r *LockRegistry) HasLostLock(t Thread) bool {
	return r.hasLost.Load() && inspectWithTimeout(func() bool {
		r.mutex.Lock()
		lost := slices.Clone(r.lost)
		r.mutex.Unlock()
		lost = slices.DeleteFunc(lost, lostDescriptor.isClosed)
		r.mutex.Lock()
		r.lost = lost
		r.hasLost.Store(len(lost) > 0)
		r.mutex.Unlock()
		return slices.ContainsFunc(lost, func(d lostDescriptor) bool { return d.family.traceLineage(t).mayInclude(d.family.Opener) })
	})
}

// Close deletes the registry unless the next mount needs it.
func (r *LockRegistry) Close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.file != nil && r.addedCount == 0 && len(r.lost) == 0 {
		_ = os.Remove(r.file.Name()) // An empty registry has no effect.
	}
}
