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

// ConnectNFSHost returns a host of the gateway at address, which renews its lease until the test ends.
func ConnectNFSHost(t *testing.T, address string) *nfsclient.Client {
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
	return client
}

// OpenOverNFS opens the existing file at path for writing, as a new host of the gateway at address.
func OpenOverNFS(t *testing.T, address, path string) *nfsclient.File {
	ctx, client := t.Context(), ConnectNFSHost(t, address)
	handle, err := client.LookupPath(ctx, nil, path)
	require.NoError(t, err)
	file, err := client.OpenFile(ctx, handle, nfsv4.Open4args{
		ShareAccess: nfsv4.OPEN4_SHARE_ACCESS_BOTH, Claim: &nfsv4.OpenClaim4_CLAIM_FH{},
	})
	require.NoError(t, err)
	return file
}

// StageDraft is OpenOverNFS that makes body durable at the start of the file, as an fsync does.
func StageDraft(t *testing.T, address, path, body string) *nfsclient.File {
	file := OpenOverNFS(t, address, path)
	require.NoError(t, file.WriteBytes(t.Context(), []byte(body), 0))
	return file
}
