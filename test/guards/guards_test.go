package guards

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func assertChangesRefused(h *host, expected status.Code, file model.FileRef) {
	h.t.Helper()
	sibling := model.Location{Directory: file.Location.Directory, Name: "sibling"}
	assertRefused(h, expected, mountrpc.Create, h.newCreate(sibling.Directory, sibling.Name, model.KindFile))
	assertRefused(h, expected, mountrpc.Create, h.newCreate(sibling.Directory, sibling.Name, model.KindDirectory))
	assertRefused(h, expected, mountrpc.Save, h.newSave(file))
	assertRefused(h, expected, mountrpc.SetAttributes, &protocol.SetAttributesRequest{
		ID: h.nextID(), File: file, Mask: protocol.SetMode,
	})
	assertRefused(h, expected, mountrpc.Remove, &protocol.RemoveRequest{ID: h.nextID(), Location: file.Location})
	assertRefused(h, expected, mountrpc.Rename, &protocol.RenameRequest{
		ID: h.nextID(), Source: file.Location, Target: sibling,
	})
	assertRefused(h, expected, mountrpc.SetLock, h.newLock(file, model.LockExclusive))
}

func TestPrefixIsEnforcedOnKnownInodeNumbers(t *testing.T) {
	c := startCluster(t)
	owner, h := newHost(t, c, pki.Identity{Name: "owner"}), newHost(t, c, pki.Identity{Name: "west", Prefix: "west/"})
	ownDirectory, ownFile := owner.createTree("west")
	directory, file := owner.createTree("western")
	const denied = status.PermissionDenied

	assertChangesRefused(h, denied, file)
	assertRefused(h, denied, mountrpc.Lookup, &protocol.LookupRequest{Location: directory.Location})
	assertRefused(h, denied, mountrpc.Lookup, &protocol.LookupRequest{Location: file.Location})
	assertRefused(h, denied, mountrpc.GetFile, &protocol.GetFileRequest{File: file})
	assertRefused(h, denied, mountrpc.AwaitExport, &protocol.GetFileRequest{File: file})
	assertRefused(h, denied, mountrpc.TestLock, h.newLock(file, model.LockShared))
	assertRefused(h, denied, mountrpc.AwaitLock, h.newLock(file, model.LockShared))
	for _, listed := range []model.InodeID{model.RootDirectory, directory.Inode} {
		assertRefused(h, denied, mountrpc.ReadDirectory, &protocol.ReadDirectoryRequest{Directory: listed})
	}
	for source, target := range map[model.Location]model.Location{
		file.Location: ownFile.Location, ownFile.Location: file.Location,
		ownDirectory.Location: {Directory: model.RootDirectory, Name: "moved"},
	} {
		assertRefused(h, denied, mountrpc.Rename, &protocol.RenameRequest{ID: h.nextID(), Source: source, Target: target})
	}
	assertRefused(h, denied, mountrpc.SetAttributes, &protocol.SetAttributesRequest{
		ID: h.nextID(), File: model.RootRef, Mask: protocol.SetMode,
	})
	foreign := model.Extent{Length: 4, Object: &model.ObjectRef{Key: "western/file", Version: "null", Size: 100}}
	assertRefused(h, denied, mountrpc.ReadExtent, &protocol.ReadExtentRequest{File: ownFile, Extent: foreign})
	assertRefused(h, denied, mountrpc.ReadExtent, &protocol.ReadExtentRequest{File: file, Extent: foreign})
	assertRefused(h, denied, mountrpc.Save, h.newSave(ownFile, foreign))

	// A forwarding record must not lead the host out of its prefix.
	mustCall(h, mountrpc.GetFile, &protocol.GetFileRequest{File: ownFile})
	mustCall(owner, mountrpc.Rename, &protocol.RenameRequest{
		ID: owner.nextID(), Source: ownFile.Location, Target: file.Location,
	})
	assertRefused(h, denied, mountrpc.GetFile, &protocol.GetFileRequest{File: ownFile})
	assertRefused(h, denied, mountrpc.Save, h.newSave(ownFile))
}

func TestReadOnlyAndRootSquashAreEnforced(t *testing.T) {
	c := startCluster(t)
	newHost(t, c, pki.Identity{Name: "owner"}).setMode(model.RootRef, 0o777)
	directory, file := newHost(t, c, pki.Identity{Name: "squashed", RootSquash: true}).createTree("tree")
	h := newHost(t, c, pki.Identity{Name: "reader", ReadOnly: true})
	assertChangesRefused(h, status.ReadOnly, file)
	assertRefused(h, status.ReadOnly, mountrpc.WriteChunk, &protocol.WriteChunkRequest{
		Directory: directory.Inode, Data: []byte("data"),
	})
	require.EqualValues(t, 65534,
		mustCall(h, mountrpc.GetFile, &protocol.GetFileRequest{File: file}).Snapshot.Stat.Attributes.UID)
}

func TestHostCannotUseAnotherLease(t *testing.T) {
	c := startCluster(t)
	owner, h := newHost(t, c, pki.Identity{Name: "owner"}), newHost(t, c, pki.Identity{Name: "other"})
	_, file := owner.createTree("tree")
	lock := owner.newLock(file, model.LockExclusive)
	mustCall(owner, mountrpc.SetLock, lock)

	unlock := h.newLock(file, model.LockNone)
	unlock.Lock.Epoch = owner.epoch
	mustCall(h, mountrpc.SetLock, unlock)
	save := h.newSave(file)
	save.Base, save.Unlock = 1, &unlock.Lock
	mustCall(h, mountrpc.Save, save)
	assertRefused(h, status.WouldBlock, mountrpc.SetLock, h.newLock(file, model.LockExclusive))

	h.epoch, h.sequence = owner.epoch, 1000
	assertChangesRefused(h, status.PermissionDenied, file)
	assertRefused(h, status.PermissionDenied, mountrpc.SetLock, lock) // has a stored result
	assertRefused(h, status.PermissionDenied, mountrpc.RenewLease, &protocol.LeaseRequest{Epoch: owner.epoch})
	assertRefused(h, status.PermissionDenied, mountrpc.ReleaseLease, &protocol.LeaseRequest{Epoch: owner.epoch})
	mustCall(owner, mountrpc.RenewLease, &protocol.LeaseRequest{Epoch: owner.epoch})
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	h := newHost(t, startCluster(t), pki.Identity{Name: "host"})
	directory, file := h.createTree("tree")
	const invalid = status.InvalidArgument
	chunk := mustCall(h, mountrpc.WriteChunk, &protocol.WriteChunkRequest{
		Directory: directory.Inode, Data: []byte("data"),
	})
	for _, extent := range []model.Extent{
		{Length: 4},
		{Length: 5, Data: []byte("data")},
		{Length: 4, Data: []byte("data"), Chunk: chunk},
		{Length: 0, Chunk: chunk},
		{Length: 2, Chunk: chunk, SourceOffset: math.MaxUint64},
		{Length: 4, Chunk: &chunkref.Ref{Shard: 999, Size: 4}},
		{Length: 4, Object: &model.ObjectRef{Key: "tree/file", Size: 3}},
	} {
		assertRefused(h, invalid, mountrpc.Save, h.newSave(file, extent))
		assertRefused(h, invalid, mountrpc.ReadExtent, &protocol.ReadExtentRequest{File: file, Extent: extent})
	}
	assertRefused(h, invalid, mountrpc.Save,
		h.newSave(file, model.Extent{Length: 4, Chunk: chunk}, model.Extent{Offset: 3, Length: 4, Chunk: chunk}))
	assertRefused(h, invalid, mountrpc.Save,
		h.newSave(file, model.Extent{Offset: math.MaxUint64 - 1, Length: 4, Chunk: chunk}))
	assertRefused(h, invalid, mountrpc.WriteChunk, &protocol.WriteChunkRequest{Directory: directory.Inode})

	for _, shard := range []statemachine.ShardID{0, 5, 8191} {
		inode := model.MakeInodeID(shard, 1, 1)
		assertRefused(h, invalid, mountrpc.AcquireLease, &protocol.AcquireLeaseRequest{Shard: shard})
		assertRefused(h, invalid, mountrpc.Create, h.newCreate(inode, "name", model.KindFile))
		assertRefused(h, invalid, mountrpc.Rename, &protocol.RenameRequest{
			ID: h.nextID(), Source: file.Location, Target: model.Location{Directory: inode, Name: "name"},
		})
		assertRefused(h, invalid, mountrpc.WriteChunk, &protocol.WriteChunkRequest{Directory: inode, Data: []byte("data")})
		assertRefused(h, invalid, mountrpc.PinChunks, &protocol.PinChunksRequest{Chunks: []chunkref.Ref{{Shard: shard}}})
	}
	for _, name := range []string{"", ".", "..", "a/b", "a\x00", "\xff"} {
		assertRefused(h, invalid, mountrpc.Create, h.newCreate(directory.Inode, name, model.KindFile))
	}
	assertRefused(h, status.NameTooLong, mountrpc.Create,
		h.newCreate(directory.Inode, strings.Repeat("x", 2000), model.KindFile))
	assertRefused(h, invalid, mountrpc.Create, h.newCreate(directory.Inode, "name", 9))
	create := h.newCreate(directory.Inode, "name", model.KindFile)
	create.ID.Slot = model.SlotCount
	assertRefused(h, invalid, mountrpc.Create, create)
	assertRefused(h, invalid, mountrpc.SetLock, h.newLock(file, 9))
	require.EqualValues(t, 1, mustCall(h, mountrpc.GetFile, &protocol.GetFileRequest{File: file}).Snapshot.Stat.Revision)
}
