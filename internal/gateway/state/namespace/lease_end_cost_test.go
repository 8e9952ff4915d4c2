package namespace_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

func TestEndOfALeaseLoadsOnlyItsOwnLocks(t *testing.T) {
	const lockCount = 1000
	s := newSimulation(t)
	holder, other := s.addHost("holder"), s.addHost("other")
	contended := other.createFile(locate(root, "contended"), "content")
	endLease := func() {
		failing := s.addHost("failing")
		require.NoError(t, failing.setLock(contended, model.LockExclusive, 0, 1))
		failing.expireLease()
		s.DeliverAll()
	}
	allocationsWithoutLocks := testing.AllocsPerRun(1, endLease)
	for index := range lockCount {
		file := holder.createFile(locate(root, fmt.Sprint(index)), "content")
		require.NoError(t, holder.setLock(file, model.LockShared, 0, 1))
		require.NoError(t, other.setLock(file, model.LockShared, 0, 1))
	}
	require.Less(t, testing.AllocsPerRun(1, endLease), allocationsWithoutLocks+lockCount/2)
}

func TestEndOfALeaseFreesTheLocksOfBothClusterVersions(t *testing.T) {
	s := newSimulation(t)
	s.ClusterVersion = 4
	holder := s.addHost("holder")
	var files []*protocol.FileReply
	// Commands of both versions alternate after a finalization.
	for index, clusterVersion := range []int{4, 5, 4, 5} {
		s.ClusterVersion = clusterVersion
		s.addHost(fmt.Sprint("idle", index))
		files = append(files, holder.createFile(locate(root, fmt.Sprint(index)), "content"))
		require.NoError(t, holder.setLock(files[index], model.LockExclusive, 0, 1))
	}
	holder.expireLease()
	s.DeliverAll()
	successor := s.addHost("successor")
	for _, file := range files {
		require.NoError(t, successor.setLock(file, model.LockExclusive, 0, 1))
	}
}
