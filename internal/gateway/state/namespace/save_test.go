package namespace_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

var scan = locate(root, "scan.pdf")

func TestSavesFromOneBase(t *testing.T) {
	for name, test := range map[string]struct {
		firstOffset, secondOffset uint64
		isAppend, isLocked        bool
		expected, expectedCopy    string
	}{
		"unlocked":           {0, 2, false, false, "11..", "..22"},
		"locked disjoint":    {0, 2, false, true, "1122", ""},
		"locked overlapping": {0, 1, false, true, "11..", ".22."},
		"append":             {4, 4, true, false, "....1122", ""},
	} {
		t.Run(name, func(t *testing.T) {
			h := newSimulation(t).addHost("h1")
			base := h.createFile(scan, "....")
			var reply *protocol.FileReply
			for _, save := range []protocol.SaveRequest{
				h.newSave(base, test.firstOffset, "11"), h.newSave(base, test.secondOffset, "22"),
			} {
				save.Append, save.Locked = test.isAppend, test.isLocked
				reply = h.saveFile(save)
			}
			require.Equal(t, test.expected, h.readFile(scan))
			require.Equal(t, test.expectedCopy != "", reply.Outcome == protocol.OutcomeConflict)
			if test.expectedCopy != "" {
				require.Regexp(t, `^scan\.conflict-\d{8}T\d{6}Z-h1-[0-9a-f]{4}\.pdf$`, reply.Location.Name)
				require.Equal(t, test.expectedCopy, h.readFile(reply.Location))
			}
		})
	}
}

func TestConflictNameFitsNameLimit(t *testing.T) {
	h := newSimulation(t).addHost("h1")
	base := h.createFile(locate(root, strings.Repeat("é", 125)+".pdf"), "0")
	h.saveFile(h.newSave(base, 0, "1"))
	name := h.saveFile(h.newSave(base, 0, "2")).Location.Name
	require.Contains(t, name, ".conflict-")
	require.NoError(t, keymap.ValidateName(name))
}

func TestRetriedSaveAppliesOnceAcrossRenames(t *testing.T) {
	h := newSimulation(t).addHost("h1")
	base, remote := h.createFile(scan, "a"), locate(h.createRemoteDirectory(), "moved")
	require.NoError(t, h.renameEntry(scan, remote))
	save := h.newSave(base, 1, "b")
	save.Append = true
	h.saveFile(save)
	require.NoError(t, h.renameEntry(remote, scan))
	h.saveFile(save)
	require.Equal(t, "ab", h.readFile(scan))
}

func TestSaveAfterForwardIsReclaimedMakesConflictCopy(t *testing.T) {
	h := newSimulation(t).addHost("h1")
	base := h.createFile(scan, "a")
	require.NoError(t, h.renameEntry(scan, locate(root, "moved")))
	for _, generation := range []uint64{1, 2, 2} {
		mustCall(h.simulation, namespace.Reclaim.Operation, root.Home(), &namespace.Reclamation{Generation: generation})
	}
	require.False(t, namespace.HasForwards(h.States[root.Home()]))
	require.Equal(t, "ab", h.readFile(h.saveFile(h.newSave(base, 1, "b")).Location))
}

func TestLeaseExpirySettlesUnsavedFiles(t *testing.T) {
	s := newSimulation(t)
	h := s.addHost("h1")
	_, err := h.tryCreate(locate(root, "abandoned"), model.KindFile)
	require.NoError(t, err)
	truncated := h.createFile(scan, "content")
	h.saveFile(protocol.SaveRequest{ID: h.newID(), File: getRef(truncated), Base: 1, BaseSize: 7, Provisional: true})
	require.Equal(t, "content", h.readFile(scan))

	h.expireLease()
	s.DeliverAll()
	require.Empty(t, h.readFile(scan))
	_, err = s.addHost("h2").tryCreate(locate(root, "abandoned"), model.KindFile)
	require.NoError(t, err)
}

func TestPrefixLimitsHost(t *testing.T) {
	h := newSimulation(t).addHost("h1")
	allowed, outside := h.createDirectory(root, "allowed"), h.createFile(scan, "secret")
	h.origin.Prefix = "allowed/"
	require.Equal(t, allowed, h.openFile(locate(root, "allowed")).Snapshot.Stat.Inode)
	inside := h.createFile(locate(allowed, "file"), "x")

	_, lookupError := namespace.Lookup.Call(context.Background(), h, root.Home(), &namespace.FileQuery{
		Origin: h.origin, File: getRef(outside),
	})
	_, saveError := h.trySave(h.newSave(outside, 0, "x"))
	for _, err := range []error{
		lookupError, saveError, h.setLock(outside, model.LockShared, 0, 1),
		h.renameEntry(scan, locate(allowed, "taken")), h.renameEntry(inside.Location, scan),
	} {
		require.Equal(t, status.PermissionDenied, status.GetCode(err))
	}
}
