package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

func TestExpiryDiscardsOnlyOpenTruncationOfLockHolder(t *testing.T) {
	for _, test := range []struct {
		holdsLock, mayStayOpen bool
		expected               string
	}{{true, true, "content"}, {true, false, ""}, {false, true, ""}} {
		h := newSimulation(t).addHost("h1")
		truncated, lock := h.createFile(scan, "content"), h.createFile(locate(h.createRemoteDirectory(), "lock"), "x")
		h.saveFile(protocol.SaveRequest{
			ID: h.newID(), File: getRef(truncated), Base: 1, BaseSize: 7, Provisional: true, MayStayOpen: test.mayStayOpen,
		})
		if test.holdsLock {
			require.NoError(t, h.setLock(lock, model.LockExclusive, 0, model.LockEnd))
		}
		h.expireLease()
		h.DeliverAll()
		require.Equal(t, test.expected, h.readFile(scan), "%+v", test)
	}
}

func TestNeverSavedFileIsResumedBeforeOrAfterItsLeaseEnds(t *testing.T) {
	for _, endsFirst := range []bool{false, true} {
		s := newSimulation(t)
		expired, successor := s.addHost("h1"), s.addHost("h1")
		request := protocol.CreateRequest{ID: expired.newID(), Location: scan, Kind: model.KindFile, Resumable: true}
		created, err := runMutation(expired, namespace.Create, namespace.CreateCommand{Request: request})
		require.NoError(t, err)
		if endsFirst {
			expired.expireLease()
			s.DeliverAll()
		}
		successor.saveFile(protocol.SaveRequest{ID: successor.newID(), File: getRef(created), Resume: expired.epoch})
		expired.expireLease()
		s.DeliverAll()
		require.Equal(t, getRef(created), getRef(successor.openFile(scan)))
	}
}
