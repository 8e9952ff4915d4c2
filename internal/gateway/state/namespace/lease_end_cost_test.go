package namespace_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// The test fails once the bug is fixed. Its row in the README's known issues must then go.
func TestKnownBugEndOfAnIdleLeaseLoadsEveryLockOfTheShard(t *testing.T) {
	const lockCount = 1000
	s := newSimulation(t)
	holder := s.addHost("holder")
	endIdleLease := func() {
		s.addHost("idle").expireLease()
		s.DeliverAll()
	}
	allocationsWithoutLocks := testing.AllocsPerRun(1, endIdleLease)
	for index := range lockCount {
		file := holder.createFile(locate(root, fmt.Sprint(index)), "content")
		require.NoError(t, holder.setLock(file, model.LockExclusive, 0, 1))
	}
	require.Greater(t, testing.AllocsPerRun(1, endIdleLease), allocationsWithoutLocks+lockCount)
}
