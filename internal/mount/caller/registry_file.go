package caller

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// registryCapacity is the kernel's default limit of the descriptors of one process.
	registryCapacity = 1 << 20
	headerBytes      = int(unsafe.Sizeof(registryHeader{}))
	slotBytes        = int(unsafe.Sizeof(registrySlot{}))
	// The file grows by growthSlotCount.
	growthSlotCount = 256
)

type registryHeader struct {
	// device is the st_dev of the mount.
	device uint64
	// deadline is that of LockRegistry.SetDeadline.
	deadline atomic.Int64
	// peerChangeCount is incremented by each mount of the host that starts.
	peerChangeCount atomic.Uint64
	slotCount       atomic.Int64
	// lostCount counts the slots with isLost.
	lostCount atomic.Int32
	hasEnded  atomic.Bool
	// authorities has a hash of each of the first trusted authorities, or 0.
	authorities [8]atomic.Uint64
}

func (h *registryHeader) setAuthorities(authorityPEM []byte) {
	for index := range h.authorities {
		var hash [sha256.Size]byte
		block, rest := pem.Decode(authorityPEM)
		authorityPEM = rest
		if block != nil {
			hash = sha256.Sum256(block.Bytes)
		}
		h.authorities[index].Store(binary.BigEndian.Uint64(hash[:]))
	}
}

func (h *registryHeader) sharesAuthority(other *registryHeader) bool {
	for index := range h.authorities {
		for otherIndex := range other.authorities {
			if hash := h.authorities[index].Load(); hash != 0 && hash == other.authorities[otherIndex].Load() {
				return true
			}
		}
	}
	return false
}

// registrySlot is free if inode is 0.
type registrySlot struct {
	inode          uint64
	openTime       time.Duration
	opener, locker Thread
	isLost         bool
}

// registryFile is a mapping of the registry of one mount, which holds an exclusive flock on it while it runs.
type registryFile struct {
	path string
	file *os.File
	// memory is nil for the registry of another user, which could truncate it. header is then a copy, and slots is nil.
	memory []byte
	header *registryHeader
	// Only the first header.slotCount slots may be accessed.
	slots []registrySlot
	// isMirror means that another mount keeps the file as its mirror.
	isMirror bool
}

// createRegistryFile makes the file appear at path with its header and its flock.
func createRegistryFile(path string, device uint64, authorityPEM []byte) (*registryFile, error) {
	file, err := os.CreateTemp(filepath.Dir(path), "new-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(make([]byte, headerBytes))
	if err = errors.Join(err, unix.Flock(int(file.Fd()), unix.LOCK_EX)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	created, err := mapRegistryFile(file, path)
	if err != nil {
		return nil, err
	}
	created.header.device = device
	created.header.setAuthorities(authorityPEM)
	return created, os.Rename(file.Name(), path)
}

// mapRegistryFile closes file if it fails.
func mapRegistryFile(file *os.File, path string) (*registryFile, error) {
	if info, err := file.Stat(); err != nil || info.Size() < int64(headerBytes) {
		cause := fmt.Errorf("%s has no header of %d bytes: %w", path, headerBytes, os.ErrNotExist)
		return nil, errors.Join(cause, err, file.Close())
	}
	const mappedBytes = headerBytes + registryCapacity*slotBytes
	memory, err := unix.Mmap(int(file.Fd()), 0, mappedBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map %s: %w", path, err), file.Close())
	}
	slots := unsafe.Slice((*registrySlot)(unsafe.Pointer(&memory[headerBytes])), registryCapacity)
	header := (*registryHeader)(unsafe.Pointer(&memory[0]))
	return &registryFile{path: path, file: file, memory: memory, header: header, slots: slots}, nil
}

func (f *registryFile) unmapFile() {
	_, _ = unix.Munmap(f.memory), f.file.Close() // Only the first fails, and only without a mapping.
}

// refreshHeader reads the header of another user's registry again. After an error it stays, and so its deadline passes.
func (f *registryFile) refreshHeader() {
	if f.memory == nil {
		_, _ = f.file.ReadAt(unsafe.Slice((*byte)(unsafe.Pointer(f.header)), headerBytes), 0)
	}
}

// readSlots returns the first count slots, or as many as another user's registry has.
func (f *registryFile) readSlots(count int64) []registrySlot {
	if f.memory != nil || count <= 0 {
		return f.slots[:max(count, 0)]
	}
	slots := make([]registrySlot, min(count, maxUserSlotCount))
	content := unsafe.Slice((*byte)(unsafe.Pointer(&slots[0])), len(slots)*slotBytes)
	byteCount, _ := f.file.ReadAt(content, int64(headerBytes))
	return slots[:byteCount/slotBytes]
}

// addSlots writes the new slots first, because a store to a mapping raises SIGBUS if its file system is full.
func (f *registryFile) addSlots() (indexes []int, err error) {
	count := int(f.header.slotCount.Load())
	if count+growthSlotCount > registryCapacity {
		return nil, fmt.Errorf("%s has reached its limit of %d slots", f.path, registryCapacity)
	}
	_, err = f.file.WriteAt(make([]byte, growthSlotCount*slotBytes), int64(headerBytes+count*slotBytes))
	if err != nil {
		return nil, fmt.Errorf("extend %s: %w", f.path, err)
	}
	f.header.slotCount.Add(growthSlotCount)
	for index := range growthSlotCount {
		indexes = append(indexes, count+index)
	}
	return indexes, nil
}

// listHolders returns the registered families, without duplicates.
func (f *registryFile) listHolders(isOnlyLost bool) map[Family]struct{} {
	holders := map[Family]struct{}{}
	count := f.header.slotCount.Load()
	if info, err := f.file.Stat(); err == nil { // A power loss can have truncated a file outside /run.
		count = min(count, (info.Size()-int64(headerBytes))/int64(slotBytes))
	}
	slots := f.readSlots(count)
	for index := range slots {
		slot := &slots[index]
		if inode := atomic.LoadUint64(&slot.inode); inode != 0 && (slot.isLost || !isOnlyLost) {
			holders[Family{slot.opener, slot.locker, inode, slot.openTime, f.header.device}] = struct{}{}
		}
	}
	return holders
}

// hasMountEnded makes a system call unless the mount has closed its registry.
func (f *registryFile) hasMountEnded() bool {
	if f.isMirror {
		return f.header.hasEnded.Load() || f.hasMirrorEnded()
	}
	return f.header.hasEnded.Load() || unix.Flock(int(f.file.Fd()), unix.LOCK_SH|unix.LOCK_NB) == nil
}
