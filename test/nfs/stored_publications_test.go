package nfs

import (
	"math"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/nfsclient"
)

// movingHost is a protocol-level client that has the files "data" and "lock" open for reading and writing.
type movingHost struct {
	*fixture
	client     *nfsclient.Client
	data, lock *nfsclient.File
	moveCount  int
}

func startMovingHost(t *testing.T) *movingHost { return newFixture(t).addMovingHost() }

func (f *fixture) addMovingHost() *movingHost {
	h := &movingHost{fixture: f}
	h.client = h.moveClient(nil, nfsv4.ClientOwner4{CoOwnerid: []byte(h.name)}, 0)
	h.writeFile("data", "0000")
	h.writeFile("lock", "0")
	h.data, h.lock = h.openName("data"), h.openName("lock")
	return h
}

func (h *movingHost) openName(name string) *nfsclient.File {
	directory := h.lookupPath(h.client, h.name)
	file, err := h.client.OpenFile(h.Context(), directory, makeOpen(name, nfsv4.OPEN4_SHARE_ACCESS_BOTH))
	require.NoError(h, err)
	return file
}

// moveToNextGateway reclaims both opens, and no lock.
func (h *movingHost) moveToNextGateway() {
	h.moveCount++
	h.client = h.moveClient(h.client, nfsv4.ClientOwner4{CoOwnerid: []byte(h.name)}, h.moveCount%3)
	reclaim := nfsv4.Open4args{ShareAccess: nfsv4.OPEN4_SHARE_ACCESS_BOTH, Claim: &nfsv4.OpenClaim4_CLAIM_PREVIOUS{}}
	var err error
	h.data, err = h.client.OpenFile(h.Context(), h.data.Handle, reclaim)
	require.NoError(h, err)
	h.lock, err = h.client.OpenFile(h.Context(), h.lock.Handle, reclaim)
	require.NoError(h, err)
	_, err = h.client.Call(h.Context(), &nfsv4.NfsArgop4_OP_RECLAIM_COMPLETE{})
	require.NoError(h, err)
}

// editUnderLock locks "lock" and writes a 1 to "data" at offset.
func (h *movingHost) editUnderLock(offset uint64) (unlock func()) {
	stateID, err := h.lock.LockFile(h.Context())
	require.NoError(h, err)
	require.NoError(h, h.data.WriteBytes(h.Context(), []byte("1"), offset))
	return func() { h.unlockFile(h.lock, stateID) }
}

func (h *movingHost) unlockFile(file *nfsclient.File, stateID nfsv4.Stateid4) {
	arguments := nfsv4.Locku4args{Locktype: nfsv4.WRITE_LT, LockStateid: stateID, Length: math.MaxUint64}
	_, err := file.Call(h.Context(), &nfsv4.NfsArgop4_OP_LOCKU{Oplocku: arguments})
	require.NoError(h, err)
}

func (h *movingHost) requireData(expected string) {
	h.Helper()
	content, err := h.data.ReadBytes(h.Context(), 0, 100)
	require.NoError(h, compareContent(expected, content, err))
}

func TestWriterContinuesAfterAnUnlockHasPublishedItsEdit(t *testing.T) {
	for name, isInterrupted := range map[string]bool{"finished": false, "interrupted": true} {
		t.Run(name, func(t *testing.T) {
			h := startMovingHost(t)
			for offset, expected := range []string{"1000", "1100", "1110"} {
				unlock := h.editUnderLock(uint64(offset))
				if isInterrupted {
					unlock = h.moveToNextGateway
				}
				unlock()
				h.requireContent("data", expected)
				for range 2 {
					h.moveToNextGateway()
					h.requireData(expected)
				}
			}
			require.NoError(t, h.data.WriteBytes(t.Context(), []byte("2"), 3))
			require.NoError(t, h.data.Close(t.Context()))
			h.requireContent("data", "1112")
			require.Empty(t, h.listConflictCopies())
		})
	}
}

// checkUnstoredView repeats check in new directories until its takeover precedes the storing of the view's snapshot.
func checkUnstoredView(t *testing.T, check func(f *fixture) (wasStored bool)) {
	const maxAttemptCount = 10
	f := newFixture(t)
	for attemptCount := 1; check(f); attemptCount++ {
		require.Less(t, attemptCount, maxAttemptCount, "each takeover found a stored snapshot, expected one without")
		f = addDirectory(t, f.cluster)
	}
}

func TestWriterDoesNotContinueOnARevisionOfAnotherHost(t *testing.T) {
	checkUnstoredView(t, func(f *fixture) (wasStored bool) {
		h := f.addMovingHost()
		unlock := h.editUnderLock(0)
		unlock()
		h.writeFile("data", "other")
		h.moveToNextGateway()
		content, err := h.data.ReadBytes(t.Context(), 0, 100)
		if err == nil {
			require.Equal(t, "1000", string(content))
		} else {
			requireStatus(t, nfsv4.NFS4ERR_IO, err)
			requireStatus(t, nfsv4.NFS4ERR_IO, h.data.WriteBytes(t.Context(), []byte("2"), 3))
		}
		h.requireContent("data", "other")
		return err == nil
	})
}

func TestWriterContinuesAfterTheCloseOfAnotherWriterOfItsView(t *testing.T) {
	h := startMovingHost(t)
	arguments := makeOpen("data", nfsv4.OPEN4_SHARE_ACCESS_BOTH)
	arguments.Owner.Owner = []byte("second")
	second, err := h.client.OpenFile(t.Context(), h.lookupPath(h.client, h.name), arguments)
	require.NoError(t, err)
	require.Equal(t, h.data.Handle, second.Handle)
	require.NotEqual(t, h.data.StateID.Other, second.StateID.Other)
	require.NoError(t, second.WriteBytes(t.Context(), []byte("1"), 0))
	require.NoError(t, second.Close(t.Context()))
	h.requireContent("data", "1000")
	h.moveToNextGateway()
	h.requireData("1000")
}

// No command follows this save, so it also stands for a failure between any publication and its record.
func TestWriterContinuesAfterItsOwnUnlockHasPublishedItsEdit(t *testing.T) {
	h := startMovingHost(t)
	stateID, err := h.data.LockFile(t.Context())
	require.NoError(t, err)
	require.NoError(t, h.data.WriteBytes(t.Context(), []byte("1"), 0))
	h.unlockFile(h.data, stateID)
	for range 2 {
		h.moveToNextGateway()
		h.requireData("1000")
		for range 40 { // These take the place of the save among the results that the shard keeps.
			stateID, err = h.lock.LockFile(t.Context())
			require.NoError(t, err)
			h.unlockFile(h.lock, stateID)
		}
	}
	require.NoError(t, h.data.WriteBytes(t.Context(), []byte("2"), 3))
	require.NoError(t, h.data.Close(t.Context()))
	h.requireContent("data", "1002")
	require.Empty(t, h.listConflictCopies())
}
