package mountserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
)

func TestOnlyRenewalsBypassTheQueueOfAnOverloadedGateway(t *testing.T) {
	gate, now := &callGate{}, time.Hour
	require.True(t, gate.claimRenewal(mountrpc.Lookup.ID, "h1", 1, now))
	require.False(t, gate.claimRenewal(mountrpc.Lookup.ID, "h1", 1, now))
	require.True(t, gate.claimRenewal(mountrpc.Lookup.ID, "h1", 2, now))
	require.True(t, gate.claimRenewal(mountrpc.Lookup.ID, "h2", 1, now))
	require.True(t, gate.claimRenewal(mountrpc.Lookup.ID, "h1", 1, now+dirlease.Duration/2))
	require.True(t, gate.claimRenewal(mountrpc.RenewLease.ID, "h1", 1, now))
	require.False(t, gate.claimRenewal(mountrpc.Save.ID, "h1", 1, now))
}
