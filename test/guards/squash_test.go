package guards

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func startSquashedHost(t *testing.T) (owner, squashed *host) {
	c := startCluster(t)
	return newHost(t, c, pki.Identity{Name: "owner"}), newHost(t, c, pki.Identity{Name: "squashed", RootSquash: true})
}

func (h *host) newModeChange(file model.FileRef, mode uint32) *protocol.SetAttributesRequest {
	return &protocol.SetAttributesRequest{
		ID: h.nextID(), File: file, Mask: protocol.SetMode, Attributes: model.Attributes{Mode: mode},
	}
}

func (h *host) setMode(file model.FileRef, mode uint32) {
	mustCall(h, mountrpc.SetAttributes, h.newModeChange(file, mode))
}

func (h *host) newSaveFrom(file model.FileRef, base model.Revision) *protocol.SaveRequest {
	save := h.newSave(file, model.Extent{Length: 4, Data: []byte("edit")})
	save.Base = base
	return save
}

func TestSquashedHostGetsNoContentOfAPrivateFileOfRoot(t *testing.T) {
	owner, h := startSquashedHost(t)
	_, file := owner.createTree("tree")
	require.NotEmpty(t,
		mustCall(h, mountrpc.GetFile, &protocol.GetFileRequest{File: file, Content: true}).Snapshot.Extents)
	owner.setMode(file, 0o640)
	secret := &protocol.AttributeChange{Attribute: model.ExtendedAttribute{Name: "user.secret", Value: []byte("value")}}
	mustCall(owner, mountrpc.SetAttributes, &protocol.SetAttributesRequest{
		ID: owner.nextID(), File: file, Extended: secret,
	})

	reply := mustCall(h, mountrpc.GetFile, &protocol.GetFileRequest{File: file, ExtendedAttributes: true})
	require.Empty(t, reply.Snapshot.Extents)
	require.Empty(t, reply.ExtendedAttributes)
	require.Empty(t,
		mustCall(h, mountrpc.Lookup, &protocol.LookupRequest{Location: file.Location, Content: true}).Snapshot.Extents)
	lookup := &protocol.FileLookupRequest{Location: file.Location, NeedsBytes: true}
	require.Empty(t, mustCall(h, mountrpc.LookupFile, lookup).Entry.Snapshot.Extents)
	assertRefused(h, status.PermissionDenied, mountrpc.GetFile, &protocol.GetFileRequest{File: file, Content: true})
	assertRefused(h, status.PermissionDenied, mountrpc.SetLock, h.newLock(file, model.LockShared))
	for _, object := range []model.ObjectRef{{}, {Version: "null"}, {Version: "null", ETag: "*"}} {
		object.Key, object.Size = "tree/file", 100
		assertRefused(h, status.PermissionDenied, mountrpc.ReadExtent, &protocol.ReadExtentRequest{
			File: file, Extent: model.Extent{Length: 4, Object: &object},
		})
	}
}

func TestSquashedHostReachesNothingBelowAPrivateDirectoryOfRoot(t *testing.T) {
	owner, h := startSquashedHost(t)
	private, _ := owner.createTree("private")
	inner := owner.createEntry(private.Inode, "inner", model.KindDirectory)
	file := owner.createEntry(inner.Inode, "file", model.KindFile)
	owner.setMode(inner, 0o777)
	mustCall(h, mountrpc.ReadDirectory, &protocol.ReadDirectoryRequest{Directory: inner.Inode})
	owner.setMode(private, 0o700)
	for _, directory := range []model.InodeID{private.Inode, inner.Inode} {
		assertRefused(h, status.PermissionDenied, mountrpc.ReadDirectory,
			&protocol.ReadDirectoryRequest{Directory: directory})
		assertRefused(h, status.PermissionDenied, mountrpc.Lookup, &protocol.LookupRequest{
			Location: model.Location{Directory: directory, Name: "file"},
		})
	}
	assertRefused(h, status.PermissionDenied, mountrpc.GetFile, &protocol.GetFileRequest{File: file, Content: true})
	assertRefused(h, status.PermissionDenied, mountrpc.RestorePrefix,
		&protocol.RestorePrefixRequest{Prefix: "private/new/"})
	assertChangesRefused(h, status.PermissionDenied, file)
}

func TestSquashedHostChangesNoFileOfRoot(t *testing.T) {
	owner, h := startSquashedHost(t)
	directory, file := owner.createTree("tree")
	owner.setMode(file, 0o600)
	assertChangesRefused(h, status.PermissionDenied, file)
	owner.setMode(file, 0o644)
	assertRefused(h, status.PermissionDenied, mountrpc.Save, h.newSaveFrom(file, 1))
	assertRefused(h, status.PermissionDenied, mountrpc.SetAttributes, h.newModeChange(directory, 0o777))

	owner.setMode(directory, 0o1777)
	own := h.createEntry(directory.Inode, "own", model.KindFile)
	assertRefused(h, status.PermissionDenied, mountrpc.Remove, &protocol.RemoveRequest{
		ID: h.nextID(), Location: file.Location, RequiredOwner: model.MakeUser(0),
	})
	assertRefused(h, status.PermissionDenied, mountrpc.Rename, &protocol.RenameRequest{
		ID: h.nextID(), Source: own.Location, Target: file.Location,
	})
	assertRefused(h, status.PermissionDenied, mountrpc.Rename, &protocol.RenameRequest{
		ID: h.nextID(), Source: file.Location, Target: own.Location,
	})
	assertRefused(h, status.PermissionDenied, mountrpc.Link, &protocol.LinkRequest{
		ID: h.nextID(), File: file, Location: model.Location{Directory: directory.Inode, Name: "link"},
	})

	owner.setMode(file, 0o4777)
	assertRefused(h, status.PermissionDenied, mountrpc.SetAttributes, h.newModeChange(file, 0o6777))
	save := h.newSaveFrom(file, 1)
	save.Mask, save.Attributes = protocol.SetPermissions, model.Attributes{Mode: 0o4700, UID: 1001, GID: 1001}
	require.Equal(t, model.Attributes{Mode: 0o777},
		mustCall(h, mountrpc.Save, save).Snapshot.Stat.Attributes.GetPermissions())
}

func TestSquashedHostGainsNoWritableDirectoryInOneOfRoot(t *testing.T) {
	owner, h := startSquashedHost(t)
	directory, _ := owner.createTree("tree")
	former := owner.createEntry(directory.Inode, "former", model.KindDirectory)
	owner.setMode(former, 0o777)
	mustCall(owner, mountrpc.Remove, &protocol.RemoveRequest{
		ID: owner.nextID(), Location: former.Location, IsDirectory: true,
	})
	protected := owner.createEntry(directory.Inode, "protected", model.KindDirectory)
	owner.setMode(protected, 0o755)
	mustCall(owner, mountrpc.Remove, &protocol.RemoveRequest{
		ID: owner.nextID(), Location: protected.Location, IsDirectory: true,
	})
	claimed := model.Attributes{UID: 1001, GID: 1001, Mode: 0o777}
	for name, expected := range map[string]model.Attributes{"former": claimed, "protected": {GID: 1001, Mode: 0o755}} {
		create := h.newCreate(directory.Inode, name, model.KindDirectory)
		create.Attributes, create.RestoresDirectory = claimed, true
		require.Equal(t, expected, mustCall(h, mountrpc.Create, create).Snapshot.Stat.Attributes.GetPermissions())
	}
	mustCall(h, mountrpc.RestorePrefix, &protocol.RestorePrefixRequest{Prefix: "tree/prefix/", Permissions: &claimed})
	if reply, err := callGateway(owner, time.Minute, mountrpc.Lookup, &protocol.LookupRequest{
		Location: model.Location{Directory: directory.Inode, Name: "prefix"},
	}); err == nil {
		// The empty prefix can have been pruned.
		require.False(t, reply.Snapshot.Stat.Attributes.PermitsNonRoot(model.AccessWrite))
	}
}

func TestSquashedHostAddsNoNameToADirectoryOfRoot(t *testing.T) {
	owner, h := startSquashedHost(t)
	directory, file := owner.createTree("tree")
	owner.setMode(file, 0o644)
	mustCall(owner, mountrpc.Remove, &protocol.RemoveRequest{ID: owner.nextID(), Location: file.Location})
	unknown := file
	unknown.Inode += 1000
	for _, claimed := range []model.FileRef{file, unknown} {
		save := h.newSaveFrom(claimed, 1)
		save.BaseSnapshot = &model.Snapshot{}
		_, err := callGateway(h, time.Minute, mountrpc.Save, save)
		require.ErrorContains(t, err, "retained copy")
	}
	create := h.newCreate(directory.Inode, "added", model.KindDirectory)
	create.RestoresDirectory = true
	assertRefused(h, status.PermissionDenied, mountrpc.Create, create)
	listing := mustCall(owner, mountrpc.ReadDirectory, &protocol.ReadDirectoryRequest{Directory: directory.Inode})
	require.Empty(t, listing.Entries)
}

func TestSquashedHostReadsNoFileThatItMayOnlyWrite(t *testing.T) {
	owner, h := startSquashedHost(t)
	_, file := owner.createTree("tree")
	owner.setMode(file, 0o622)
	mustCall(owner, mountrpc.Save, owner.newSaveFrom(file, 1))
	for _, mode := range []uint32{0o622, 0o600} {
		owner.setMode(file, mode)
		lookup := &protocol.FileLookupRequest{Location: file.Location, NeedsBytes: true}
		extents := slices.Concat(
			mustCall(h, mountrpc.GetFile, &protocol.GetFileRequest{File: file, Content: true}).Snapshot.Extents,
			mustCall(h, mountrpc.Lookup, &protocol.LookupRequest{Location: file.Location, Content: true}).Snapshot.Extents,
			mustCall(h, mountrpc.LookupFile, lookup).Entry.Snapshot.Extents,
			mustCall(h, mountrpc.SetLock, h.newLock(file, model.LockShared)).Snapshot.Extents)
		require.NotEmpty(t, extents)
		for _, extent := range extents {
			require.Empty(t, extent.Data)
			assertRefused(h, status.PermissionDenied, mountrpc.ReadExtent,
				&protocol.ReadExtentRequest{File: file, Extent: extent})
		}
	}
}
