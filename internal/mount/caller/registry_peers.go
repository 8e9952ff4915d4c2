package caller

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	collectionInterval = 10 * time.Second
	// minTrustDuration is the least remaining time for which a peer's deadline applies to a caller without
	// an inspection.
	minTrustDuration = 100 * time.Millisecond
)

// peerRegistry is the registry of another mount of the host. It is guarded by LockRegistry.mutex.
type peerRegistry struct {
	*registryFile
	// owner is set only for an element of LockRegistry.foreignPeers.
	owner    uint32
	hasEnded bool
	// remaining lists, once hasEnded, the holders that can still have a descriptor of the mount.
	remaining []Family
}

func (p *peerRegistry) detectEnd() {
	if !p.hasEnded && p.hasMountEnded() {
		p.refreshHeader()
		p.hasEnded, p.remaining = true, slices.Collect(maps.Keys(p.listHolders(false)))
	}
}

// listPeers updates r.peers from the directory. It requires r.mutex.
func (r *LockRegistry) listPeers() error {
	changeCount, directory := r.own.header.peerChangeCount.Load(), filepath.Dir(r.pathPrefix)
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	unlisted := maps.Clone(r.peers)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		delete(unlisted, path)
		if strings.HasPrefix(path, r.pathPrefix) && path != r.own.path && r.peers[path] == nil {
			err = errors.Join(err, r.addPeer(path))
		}
	}
	for path := range unlisted {
		r.deletePeer(path)
	}
	if err == nil {
		r.peerChangeCount = changeCount
	}
	return err
}

func (r *LockRegistry) addPeer(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	peer := &peerRegistry{}
	if err == nil {
		peer.registryFile, err = mapRegistryFile(file, path)
	}
	switch {
	case errors.Is(err, os.ErrNotExist):
	case err != nil:
		return err
	case peer.header.sharesAuthority(r.own.header):
		r.peers[path] = peer
		peer.detectEnd()
	default:
		peer.unmapFile()
	}
	return nil
}

func (r *LockRegistry) deletePeer(path string) {
	_ = os.Remove(path) // Another mount can have removed it.
	if os.Geteuid() != 0 {
		_ = os.Remove(r.peers[path].getMirrorPath())
	}
	r.peers[path].unmapFile()
	delete(r.peers, path)
}

// CheckPeers reports whether one of callers, or an ancestor, has lost a lock on another mount of the host and has
// not closed its descriptor. Otherwise no lock that they hold there expires before deadline, a time since boot that
// can have passed.
func (r *LockRegistry) CheckPeers(callers ...Thread) (deadline time.Duration, hasLostLock bool) {
	deadline, lost, unrenewed := r.listSuspects(r.listUsers(callers))
	hasCaller := func(holder Family) bool { return slices.ContainsFunc(callers, holder.HasMember) }
	if slices.ContainsFunc(lost, hasCaller) {
		return 0, true
	}
	if slices.ContainsFunc(unrenewed, hasCaller) {
		return 0, false
	}
	return deadline, false
}

// listSuspects returns the holders on other mounts whose lock is lost or may have expired, and the earliest deadline
// of all others. users are those of the callers.
func (r *LockRegistry) listSuspects(users []string) (deadline time.Duration, lost, unrenewed []Family) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.own != nil && r.own.header.peerChangeCount.Load() != r.peerChangeCount && r.listPeers() != nil {
		return 0, nil, nil
	}
	deadline = math.MaxInt64
	for _, peer := range r.selectPeers(users) {
		// A mount registers its losses before it publishes the deadline of its next lease.
		peer.refreshHeader()
		peerDeadline := time.Duration(peer.header.deadline.Load())
		peer.refreshHeader()
		isTrusted := peerDeadline > clock.Now()+minTrustDuration && !peer.header.hasEnded.Load()
		if !isTrusted {
			peer.detectEnd()
		}
		switch {
		case peer.hasEnded:
			lost = append(lost, peer.remaining...)
			continue
		case isTrusted:
			deadline = min(deadline, peerDeadline)
		default:
			unrenewed = slices.AppendSeq(unrenewed, maps.Keys(peer.listHolders(false)))
		}
		if peer.header.lostCount.Load() > 0 {
			lost = slices.AppendSeq(lost, maps.Keys(peer.listHolders(true)))
		}
	}
	return deadline, lost, unrenewed
}

// collectPeers forgets the holders of ended mounts once their descriptors are closed, and then deletes those
// registries that belong to this user.
func (r *LockRegistry) collectPeers() {
	holdersByPath := map[string][]Family{}
	r.mutex.Lock()
	for _, peers := range []map[string]*peerRegistry{r.peers, r.foreignPeers} {
		for path, peer := range peers {
			if peer == nil {
				continue
			}
			peer.refreshHeader()
			peer.detectEnd()
			if peer.hasEnded {
				holdersByPath[path] = slices.Clone(peer.remaining)
			}
		}
	}
	r.mutex.Unlock()
	for path, holders := range holdersByPath {
		holders = listOpenHolders(holders)
		r.mutex.Lock()
		if peer := cmp.Or(r.peers[path], r.foreignPeers[path]); peer != nil {
			peer.remaining = holders
		}
		if len(holders) == 0 && r.peers[path] != nil {
			r.deletePeer(path)
		}
		if peer := r.foreignPeers[path]; len(holders) == 0 && peer != nil && int(peer.owner) == os.Geteuid() {
			_ = os.Remove(path)
		}
		r.mutex.Unlock()
	}
}

// listOpenHolders returns those of the holders of one mount whose file some process may have open.
func listOpenHolders(holders []Family) []Family {
	if len(holders) == 0 {
		return nil
	}
	isOpen, isVisited := map[uint64]bool{unknownInode: false}, map[Thread]bool{}
	for _, holder := range holders {
		isOpen[holder.Inode] = false
	}
	// The second pass finds the child of a process that has forked and exited during the first.
	for range 2 {
		for _, inspected := range listProcesses() {
			if isVisited[inspected] {
				continue
			}
			live := inspected.findLiveThread()
			isVisited[inspected] = true
			for found := range live.readDescriptors() {
				if wasOpen, isRegistered := isOpen[found.inode]; isRegistered && !wasOpen {
					isOpen[found.inode] = live.mayBeOnDevice(found.number, holders[0].Device)
				}
			}
			mappedInodes, _ := live.listMappedInodes(holders[0].Device) // The opener and the locker fail closed below.
			for _, inode := range mappedInodes {
				if _, isRegistered := isOpen[inode]; isRegistered {
					isOpen[inode] = true
				}
			}
		}
	}
	return slices.DeleteFunc(holders, func(holder Family) bool {
		return !isOpen[holder.Inode] && !isOpen[unknownInode] &&
			!holder.Opener.mayHaveDescription(holder.Inode, holder.Device) &&
			!holder.Locker.mayHaveDescription(holder.Inode, holder.Device)
	})
}
