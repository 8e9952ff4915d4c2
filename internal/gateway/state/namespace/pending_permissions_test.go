package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

const overwriteID = 7

func (h *host) setPermissions(
	file *protocol.FileReply, permissions model.Attributes, overwrite *protocol.UnsavedOverwrite,
) {
	_, err := runMutation(h, namespace.SetAttributes, namespace.SetAttributesCommand{
		Request: protocol.SetAttributesRequest{
			ID: h.newID(), File: getRef(file), Mask: protocol.SetPermissions, Attributes: permissions, Overwrite: overwrite,
		},
	})
	require.NoError(h.t, err)
}

func (h *host) createFileWithPermissions(location model.Location, permissions model.Attributes) *protocol.FileReply {
	h.setPermissions(h.createFile(location, "secret"), permissions, nil)
	return h.openFile(location)
}

// requirePermissions also requires that no change waits.
func (h *host) requirePermissions(location model.Location, expected model.Attributes) {
	stat := h.openFile(location).Snapshot.Stat
	require.Equal(h.t, expected, stat.Attributes.GetPermissions())
	require.Nil(h.t, stat.PendingPermissions)
}

func TestAbandonedOverwriteAppliesForeignChangesAndOnlyRestrictionsOfItsWriter(t *testing.T) {
	former, requested := model.Attributes{Mode: 0o640, UID: 1, GID: 10}, model.Attributes{Mode: 0o640, UID: 2, GID: 20}
	for _, isKilled := range []bool{false, true} {
		for isForeign, expected := range map[bool]model.Attributes{true: requested, false: {Mode: 0o600, UID: 1, GID: 10}} {
			s := newSimulation(t)
			writer, reader, location := s.addHost("writer"), s.addHost("reader"), locate(root, "doc")
			file := writer.createFileWithPermissions(location, former)
			writer.setPermissions(file, requested, &protocol.UnsavedOverwrite{ID: overwriteID, Base: 1, IsForeign: isForeign})
			require.Equal(t, &requested, reader.openFile(location).Snapshot.Stat.PendingPermissions)
			if isKilled {
				request := writer.newSave(file, 0, "public")
				request.Unfinished, request.OverwriteID, request.OwnsOverwrite = true, overwriteID, true
				reader.requirePermissions(writer.saveFile(request).Location, model.Attributes{Mode: 0o600, UID: 2, GID: 20})
			} else {
				writer.expireLease()
				s.DeliverAll()
			}
			reader.requirePermissions(location, expected)
		}
	}
}

func TestWithdrawnOverwriteKeepsNoChangeWaiting(t *testing.T) {
	for _, isChangeLate := range []bool{false, true} {
		s := newSimulation(t)
		writer, changer, location := s.addHost("writer"), s.addHost("changer"), locate(root, "doc")
		file := writer.createFileWithPermissions(location, model.Attributes{Mode: 0o600, UID: 1})
		requested := model.Attributes{Mode: 0o600, UID: 2}
		withdrawOverwrite := func() {
			writer.saveFile(protocol.SaveRequest{
				ID: writer.newID(), File: getRef(file), Withdraw: true, OverwriteID: overwriteID, OwnsOverwrite: true,
			})
		}
		if isChangeLate {
			withdrawOverwrite()
		}
		changer.setPermissions(file, requested,
			&protocol.UnsavedOverwrite{ID: overwriteID, Base: 1, Epoch: writer.epoch, IsForeign: true})
		if !isChangeLate {
			withdrawOverwrite()
		}
		changer.requirePermissions(location, requested)
	}
}

func TestSaveOfAnNFSHostAppliesWaitingPermissionsWithoutTheOverwriteID(t *testing.T) {
	s := newSimulation(t)
	lease := mustCall(s, namespace.AcquireLease.Operation, 1,
		&namespace.LeaseRecord{Host: "nfs", HasDeadlines: true, IsClaimed: true})
	s.DeliverAll()
	writer := &host{simulation: s, origin: namespace.Origin{Host: "nfs", NamesChecked: true}, epoch: lease.Epoch}
	location, requested := locate(root, "doc"), model.Attributes{Mode: 0o640, GID: 20}
	file := writer.createFileWithPermissions(location, model.Attributes{Mode: 0o640, GID: 10})
	writer.setPermissions(file, requested, &protocol.UnsavedOverwrite{ID: overwriteID, Base: 1, RetainedSize: 2})
	writer.saveFile(writer.newSave(file, 2, "edit"))
	writer.requirePermissions(location, requested)
}

func TestSaveOfAnNFSHostGetsItsLostOverwriteIDInClusterVersion4(t *testing.T) {
	s := newSimulation(t)
	s.ClusterVersion = 4
	lease := mustCall(s, namespace.AcquireLease.Operation, 1,
		&namespace.LeaseRecord{Host: "nfs", HasDeadlines: true, IsClaimed: true})
	s.DeliverAll()
	writer := &host{simulation: s, origin: namespace.Origin{Host: "nfs", NamesChecked: true}, epoch: lease.Epoch}
	location, requested := locate(root, "doc"), model.Attributes{Mode: 0o640, GID: 20}
	file := writer.createFileWithPermissions(location, model.Attributes{Mode: 0o640, GID: 10})
	writer.setPermissions(file, requested, &protocol.UnsavedOverwrite{ID: overwriteID, Base: 1, RetainedSize: 2})
	view, foreign, own := s.NewView(root.Home()), s.addHost("other").newSave(file, 2, "x"), writer.newSave(file, 2, "x")
	require.Zero(t, namespace.FindLostOverwriteID(view, &foreign))
	own.OverwriteID, own.OwnsOverwrite = namespace.FindLostOverwriteID(view, &own), true
	writer.saveFile(own)
	writer.requirePermissions(location, requested)
}

func TestChangeDoesNotWaitForAnOverwriteThatHasLost(t *testing.T) {
	writer, location := newSimulation(t).addHost("writer"), locate(root, "doc")
	file := writer.createFileWithPermissions(location, model.Attributes{Mode: 0o600, UID: 1})
	rewrite := writer.newSave(file, 0, "winner")
	rewrite.Retained, rewrite.IsRewrite = 0, true
	writer.saveFile(rewrite)
	requested := model.Attributes{Mode: 0o600, UID: 2}
	writer.setPermissions(file, requested, &protocol.UnsavedOverwrite{ID: overwriteID, Base: 1})
	writer.requirePermissions(location, requested)
}

func TestCopyOfADraftIsPrivateIfItsFileHasMoved(t *testing.T) {
	s := newSimulation(t)
	writer, mover := s.addHost("writer"), s.addHost("mover")
	shared := mover.createDirectory(root, "shared")
	location := locate(shared, "doc")
	request := writer.newSave(writer.createFileWithPermissions(location, model.Attributes{Mode: 0o644, UID: 1}), 0, "edit")
	request.DraftID, request.Stage = 1, true
	writer.saveFile(request)
	require.NoError(t, mover.renameEntry(location, locate(mover.createDirectory(root, "private"), "doc")))
	writer.expireLease()
	s.DeliverAll()
	mover.requirePermissions(locate(shared, mover.listDirectory(shared)[0].Name), model.Attributes{Mode: 0o600, UID: 1})
}

func TestPutOverAnUnexportedRenameKeepsThePermissionsOfOneFile(t *testing.T) {
	replaced := model.Attributes{Mode: 0o660, UID: 1, GID: 10}
	for renamed, expected := range map[model.Attributes]model.Attributes{
		{Mode: 0o600, UID: 2, GID: 10}: {Mode: 0o600, UID: 2, GID: 10},
		{Mode: 0o666, UID: 2, GID: 10}: replaced,
		{Mode: 0o600, UID: 2, GID: 20}: {Mode: 0o600, UID: 1, GID: 10}, // User 2 could not read the replaced version.
	} {
		entry := &namespace.Entry{Stat: model.Stat{Attributes: renamed}}
		entry.Sync.ReplacedPermissions = &replaced
		require.Equal(t, expected, entry.GetKeyAttributes(5))
	}
}
