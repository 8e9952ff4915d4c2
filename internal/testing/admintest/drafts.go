package admintest

import (
	"context"
	"testing"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/testing/nfsclient"
)

const renewalInterval = time.Second

// StageDraft makes body durable at the start of the existing file at path, as an NFS host of the gateway at address
// that calls fsync and keeps the file open. The host renews its lease until the test ends.
func StageDraft(t *testing.T, address, path, body string) *nfsclient.File {
	ctx := t.Context()
	client, err := nfsclient.Connect(ctx, address)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	go clock.Repeat(ctx, renewalInterval, func() bool {
		ctx, cancel := context.WithTimeout(ctx, ConditionTimeout)
		defer cancel()
		_, err := client.Call(ctx)
		return err == nil
	})
	handle, err := client.LookupPath(ctx, nil, path)
	require.NoError(t, err)
	file, err := client.OpenFile(ctx, handle, nfsv4.Open4args{
		ShareAccess: nfsv4.OPEN4_SHARE_ACCESS_BOTH, Claim: &nfsv4.OpenClaim4_CLAIM_FH{},
	})
	require.NoError(t, err)
	require.NoError(t, file.WriteBytes(ctx, []byte(body), 0))
	return file
}
