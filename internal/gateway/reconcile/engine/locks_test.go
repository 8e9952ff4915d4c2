package engine_test

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	holderOwner = iota + 1
	contenderOwner
)

// lockHolder is a handle with an exclusive lock.
type lockHolder struct {
	file model.FileRef
	base *model.Snapshot
	// path is that of the lock, until a file program renames or removes anything.
	path string
}

func (m mount) requestLock(file model.FileRef, owner uint64, mode model.LockMode) error {
	request := protocol.LockRequest{ID: m.newID(), File: file, Lock: m.makeLock(owner, mode)}
	_, err := runMutation(m, namespace.SetLock, namespace.LockCommand{Request: request})
	return err
}

func (m mount) makeLock(owner uint64, mode model.LockMode) model.Lock {
	return model.Lock{Epoch: m.requestID.Epoch, Owner: owner, Mode: mode, End: 1}
}

func (m mount) lockFile(path string, location model.Location, base *model.Snapshot) error {
	file := model.FileRef{Location: location, Inode: base.Stat.Inode}
	if m.holder != nil {
		if m.holder.path == path {
			m.checkExclusion(file)
		}
		return nil
	}
	err := m.requestLock(file, holderOwner, model.LockExclusive)
	if err != nil {
		return err
	}
	m.holder = &lockHolder{file: file, base: base}
	// An import can have deleted the inode before it was locked.
	_, current, err := m.lookupPath(path)
	if current != nil && current.Stat.Inode == file.Inode {
		m.holder.path = path
	}
	return err
}

func (m mount) checkExclusion(file model.FileRef) {
	if err := m.requestLock(file, contenderOwner, model.LockExclusive); !status.Is(err, status.WouldBlock) {
		m.reportViolation("a second exclusive lock on %+v returned %v", file, err)
	}
}

func (m mount) commitLockedEdit() error {
	holder := m.holder
	if holder == nil {
		return nil
	}
	m.checkExclusion(holder.file)
	m.holder = nil
	if err := m.saveFile(holder.file.Location, holder.base, new(m.makeLock(holderOwner, model.LockNone))); err != nil {
		return m.requestLock(holder.file, holderOwner, model.LockNone)
	}
	return nil
}

// checkLocks checks that the shards have exactly the holder's lock.
func (w *world) checkLocks() {
	var locks []namespace.LockInfo
	for shard := range listShards() {
		locks = append(locks, mustCall(w, namespace.ListLocks.Operation, shard, &wire.Empty{}).Locks...)
	}
	if len(locks) > 1 || (len(locks) == 1) != (w.holder != nil) {
		w.reportViolation("the shards have the locks %+v, and the holder is %+v", locks, w.holder)
	}
}

// reclaimRecords advances each generation once. As in a cluster, the holder learns its file's location
// within a generation, and no event or scan is more than one generation of tombstones late.
func (m mount) reclaimRecords() error {
	for holder := m.holder; holder != nil; {
		result, err := namespace.GetFile.Call(background, m.engine.Caller, holder.file.Location.Directory.Home(),
			&namespace.FileQuery{File: holder.file})
		if err != nil || result.Step != namespace.StepRetry {
			break
		}
		holder.file.Location = result.Reply.Location
	}
	reclaimsTombstones := m.hasBeenIdle
	m.hasBeenIdle = false
	for shard := range listShards() {
		generation := namespace.GetGeneration(m.simulator.States[shard])
		_, _ = namespace.Reclaim.Call(background, m.engine.Caller, shard, &namespace.Reclamation{Generation: generation + 1})
		if reclaimsTombstones && m.leaders[shard].engine.RenewUploadTombstones(background, shard) == nil &&
			m.leaders[shard].engine.PrepareReclamation(background, shard) == nil {
			generation = mustCall(m.world, keytable.GetStatistics.Operation, shard, &wire.Empty{}).Generation
			_, _ = keytable.Reclaim.Call(background, m.engine.Caller, shard, &keytable.Reclamation{Generation: generation + 1})
		}
	}
	_, err := namespace.AdvanceRound.Call(background, m.engine.Caller, model.RootDirectory.Home(), &wire.Empty{})
	return err
}
