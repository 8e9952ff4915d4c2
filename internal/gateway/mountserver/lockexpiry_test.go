package mountserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

func TestLockRenewalFailsOnlyWhileItsExpiryIsUndecided(t *testing.T) {
	serviceTime, expiredCounts := newServiceClock(), make(chan uint64)
	keeper := newLockKeeper(serviceTime, func(activity *namespace.LockActivity) { expiredCounts <- activity.Count })
	lease := namespace.LeaseRecord{Epoch: 1, Host: "holder", Duration: 10 * time.Second}
	keeper.recordActivity(namespace.LockActivity{Lease: lease, Count: 1})
	for range 3 {
		serviceTime.advanceBy(lease.Duration)
		require.True(t, keeper.extendLocks(lease.Epoch, lease.Host))
	}
	serviceTime.advanceBy(lease.Duration)
	keeper.extendLocks(lease.Epoch, "another host")
	serviceTime.advanceBy(2 * time.Second)
	require.False(t, keeper.extendLocks(lease.Epoch, lease.Host))

	keeper.recordActivity(namespace.LockActivity{Lease: lease, Count: 2})
	require.True(t, keeper.extendLocks(lease.Epoch, lease.Host))
	require.EqualValues(t, 1, <-expiredCounts)
	serviceTime.advanceBy(lease.Duration + 2*time.Second)
	require.EqualValues(t, 2, <-expiredCounts)
}
