package guards

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/chunkref"
	"duplexfs.dev/duplexfs/internal/machine"
	"duplexfs.dev/duplexfs/internal/model"
	"duplexfs.dev/duplexfs/internal/pki"
	"duplexfs.dev/duplexfs/internal/protocol"
	"duplexfs.dev/duplexfs/internal/status"
)

func assertChangesRefused(h *host, expected status.Code, file model.FileRef) {
	h.t.Helper()
	sibling := model.Location{Directory: file.Location.Directory, Name: "sibling"}
	assertRefused(h, expected, protocol.Create, h.newCreate(sibling.Directory, sibling.Name, model.KindFile))
	assertRefused(h, expected, protocol.Create, h.newCreate(sibling.Directory, sibling.Name, model.KindDirectory))
	assertRefused(h, expected, protocol.Save, h.newSave(file))
	assertRefused(h, expected, protocol.SetAttributes, &protocol.SetAttributesRequest{ID: h.nextID(), File: file, Mask: protocol.SetMode})
	assertRefused(h, expected, protocol.Remove, &protocol.RemoveRequest{ID: h.nextID(), Location: file.Location})
	assertRefused(h, expected, protocol.Rename, &protocol.RenameRequest{ID: h.nextID(), Source: file.Location, Target: sibling})
	assertRefused(h, expected, protocol.SetLock, h.newLock(file, model.LockExclusive))
}

func TestPrefixIsEnforcedOnKnownInodeNumbers(t *testing.T) {
	c := startCluster(t)
	owner, h := newHost(t, c, pki.Identity{Name: "owner"}), newHost(t, c, pki.Identity{Name: "west", Prefix: "west/"})
	ownDirectory, ownFile := owner.createTree("west")
	directory, file := owner.createTree("western")
	const denied = status.PermissionDenied

	assertChangesRefused(h, denied, file)
	assertRefused(h, denied, protocol.Lookup, &protocol.LookupRequest{Location: directory.Location})
	assertRefused(h, denied, protocol.Lookup, &protocol.LookupRequest{Location: file.Location})
	assertRefused(h, denied, protocol.GetFile, &protocol.GetFileRequest{File: file})
	assertRefused(h, denied, protocol.AwaitExport, &protocol.GetFileRequest{File: file})
	assertRefused(h, denied, protocol.TestLock, h.newLock(file, model.LockShared))
	assertRefused(h, denied, protocol.AwaitLock, h.newLock(file, model.LockShared))
	for _, listed := range []model.InodeID{model.RootDirectory, directory.Inode} {
		assertRefused(h, denied, protocol.ReadDirectory, &protocol.ReadDirectoryRequest{Directory: listed})
	}
	for source, target := range map[model.Location]model.Location{
		file.Location: ownFile.Location, ownFile.Location: file.Location, ownDirectory.Location: {Directory: model.RootDirectory, Name: "moved"},
	} {
		assertRefused(h, denied, protocol.Rename, &protocol.RenameRequest{ID: h.nextID(), Source: source, Target: target})
	}
	assertRefused(h, denied, protocol.SetAttributes, &protocol.SetAttributesRequest{ID: h.nextID(), File: model.RootRef, Mask: protocol.SetMode})
	foreign := model.Extent{Length: 4, Object: &model.ObjectRef{Key: "western/file", Version: "null", Size: 100}}
	assertRefused(h, denied, protocol.ReadExtent, &protocol.ReadExtentRequest{File: ownFile, Extent: foreign})
	assertRefused(h, denied, protocol.ReadExtent, &protocol.ReadExtentRequest{File: file, Extent: foreign})
	assertRefused(h, denied, protocol.Save, h.newSave(ownFile, foreign))

	// A forwarding record must not lead the host out of its prefix.
	mustCall(h, protocol.GetFile, &protocol.GetFileRequest{File: ownFile})
	mustCall(owner, protocol.Rename, &protocol.RenameRequest{ID: owner.nextID(), Source: ownFile.Location, Target: file.Location})
	assertRefused(h, denied, protocol.GetFile, &protocol.GetFileRequest{File: ownFile})
	assertRefused(h, denied, protocol.Save, h.newSave(ownFile))
}

func TestReadOnlyAndRootSquashAreEnforced(t *testing.T) {
	c := startCluster(t)
	directory, file := newHost(t, c, pki.Identity{Name: "squashed", RootSquash: true}).createTree("tree")
	h := newHost(t, c, pki.Identity{Name: "reader", ReadOnly: true})
	assertChangesRefused(h, status.ReadOnly, file)
	assertRefused(h, status.ReadOnly, protocol.WriteChunk, &protocol.WriteChunkRequest{Directory: directory.Inode, Data: []byte("data")})
	require.EqualValues(t, 65534, mustCall(h, protocol.GetFile, &protocol.GetFileRequest{File: file}).Snapshot.Stat.Attributes.UID)
}

func TestHostCannotUseAnotherLease(t *testing.T) {
	c := startCluster(t)
	owner, h := newHost(t, c, pki.Identity{Name: "owner"}), newHost(t, c, pki.Identity{Name: "other"})
	_, file := owner.createTree("tree")
	lock := owner.newLock(file, model.LockExclusive)
	mustCall(owner, protocol.SetLock, lock)

	unlock := h.newLock(file, model.LockNone)
	unlock.Lock.Epoch = owner.epoch
	mustCall(h, protocol.SetLock, unlock)
	save := h.newSave(file)
	save.Base, save.Unlock = 1, &unlock.Lock
	mustCall(h, protocol.Save, save)
	assertRefused(h, status.WouldBlock, protocol.SetLock, h.newLock(file, model.LockExclusive))

	h.epoch, h.sequence = owner.epoch, 1000
	assertChangesRefused(h, status.PermissionDenied, file)
	assertRefused(h, status.PermissionDenied, protocol.SetLock, lock) // has a stored result
	assertRefused(h, status.PermissionDenied, protocol.RenewLease, &protocol.LeaseRequest{Epoch: owner.epoch})
	assertRefused(h, status.PermissionDenied, protocol.ReleaseLease, &protocol.LeaseRequest{Epoch: owner.epoch})
	mustCall(owner, protocol.RenewLease, &protocol.LeaseRequest{Epoch: owner.epoch})
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	h := newHost(t, startCluster(t), pki.Identity{Name: "host"})
	directory, file := h.createTree("tree")
	const invalid = status.InvalidArgument
	chunk := mustCall(h, protocol.WriteChunk, &protocol.WriteChunkRequest{Directory: directory.Inode, Data: []byte("data")})
	for _, extent := range []model.Extent{
		{Length: 4},
		{Length: 5, Data: []byte("data")},
		{Length: 4, Data: []byte("data"), Chunk: chunk},
		{Length: 0, Chunk: chunk},
		{Length: 2, Chunk: chunk, SourceOffset: math.MaxUint64},
		{Length: 4, Chunk: &chunkref.Ref{Shard: 999, Size: 4}},
		{Length: 4, Object: &model.ObjectRef{Key: "tree/file", Size: 3}},
	} {
		assertRefused(h, invalid, protocol.Save, h.newSave(file, extent))
		assertRefused(h, invalid, protocol.ReadExtent, &protocol.ReadExtentRequest{File: file, Extent: extent})
	}
	assertRefused(h, invalid, protocol.Save, h.newSave(file, model.Extent{Length: 4, Chunk: chunk}, model.Extent{Offset: 3, Length: 4, Chunk: chunk}))
	assertRefused(h, invalid, protocol.Save, h.newSave(file, model.Extent{Offset: math.MaxUint64 - 1, Length: 4, Chunk: chunk}))
	assertRefused(h, invalid, protocol.WriteChunk, &protocol.WriteChunkRequest{Directory: directory.Inode})

	for _, shard := range []machine.ShardID{0, 5, 8191} {
		inode := model.MakeInodeID(shard, 1, 1)
		assertRefused(h, invalid, protocol.AcquireLease, &protocol.AcquireLeaseRequest{Shard: shard})
		assertRefused(h, invalid, protocol.Create, h.newCreate(inode, "name", model.KindFile))
		assertRefused(h, invalid, protocol.Rename, &protocol.RenameRequest{ID: h.nextID(), Source: file.Location, Target: model.Location{Directory: inode, Name: "name"}})
		assertRefused(h, invalid, protocol.WriteChunk, &protocol.WriteChunkRequest{Directory: inode, Data: []byte("data")})
		assertRefused(h, invalid, protocol.PinChunks, &protocol.PinChunksRequest{Chunks: []chunkref.Ref{{Shard: shard}}})
	}
	for _, name := range []string{"", ".", "..", "a/b", "a\x00", "\xff"} {
		assertRefused(h, invalid, protocol.Create, h.newCreate(directory.Inode, name, model.KindFile))
	}
	assertRefused(h, status.NameTooLong, protocol.Create, h.newCreate(directory.Inode, strings.Repeat("x", 2000), model.KindFile))
	assertRefused(h, invalid, protocol.Create, h.newCreate(directory.Inode, "name", 9))
	create := h.newCreate(directory.Inode, "name", model.KindFile)
	create.ID.Slot = model.SlotCount
	assertRefused(h, invalid, protocol.Create, create)
	assertRefused(h, invalid, protocol.SetLock, h.newLock(file, 9))
	require.EqualValues(t, 1, mustCall(h, protocol.GetFile, &protocol.GetFileRequest{File: file}).Snapshot.Stat.Revision)
}
