package mountserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/load"
)

func TestCallsThatKeepLeasesAndLocksNeverWaitForCPU(t *testing.T) {
	for _, request := range []any{
		&protocol.AcquireLeaseRequest{}, &protocol.LeaseRequest{}, &protocol.TraceRequest{}, &protocol.ReadLease{},
	} {
		_, cost := new(Server).classifyRequest(request)
		require.Zero(t, cost, "%T", request)
	}
}

func TestOnlyCallsOfLockHoldersHaveTheirClass(t *testing.T) {
	for request, expected := range map[any]load.Class{
		&protocol.SaveRequest{Locked: true}:                                load.ClassLockHolder,
		&protocol.LockRequest{Lock: model.Lock{Mode: model.LockNone}}:      load.ClassLockHolder,
		&protocol.LockRequest{Lock: model.Lock{Mode: model.LockExclusive}}: load.ClassHost,
		&protocol.SaveRequest{}:                                            load.ClassHost,
		&protocol.LookupRequest{}:                                          load.ClassHost,
	} {
		class, cost := new(Server).classifyRequest(request)
		require.Equal(t, expected, class, "%+v", request)
		require.Positive(t, cost)
	}
}
