package scenario

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestBlockingObjectsAgreeWithTheBucketClient(t *testing.T) {
	t.Parallel()
	cluster, ctx := devclustertest.Start(t, devcluster.Config{Gateways: 1, Stores: 1}), t.Context()
	objects, err := bench.OpenObjects(ctx, &cluster.Info)
	require.NoError(t, err)
	defer objects.Close()
	client := bench.NewBlockingObjects(&cluster.Info, objects)
	defer client.Close()
	checkRoundTrip := func(size int) (wasRetried bool) {
		expected := simdata.NewDocument(simdata.Header{Sequence: uint64(size)}, size)
		wasRetried, err := client.PutObject(ctx, "claims/a.pdf", expected)
		require.NoError(t, err)
		actual, err := objects.GetObject(ctx, "claims/a.pdf")
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		actual, err = client.GetObject(ctx, "claims/a.pdf", make([]byte, 100))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		return wasRetried
	}
	require.False(t, checkRoundTrip(100))
	checkRoundTrip(8 << 20)
	_, err = client.GetObject(ctx, "claims/absent.pdf", nil)
	require.ErrorIs(t, err, fs.ErrNotExist)

	wrongInfo := cluster.Info
	wrongInfo.SecretKey += "x"
	refusedClient := bench.NewBlockingObjects(&wrongInfo, objects)
	defer refusedClient.Close()
	_, err = refusedClient.PutObject(ctx, "claims/a.pdf", nil)
	require.ErrorContains(t, err, "SignatureDoesNotMatch")

	unreachableInfo := cluster.Info
	address, err := cluster.ReserveAddress("unused")
	require.NoError(t, err)
	unreachableInfo.S3Endpoint = "http://" + address
	client = bench.NewBlockingObjects(&unreachableInfo, objects)
	require.True(t, checkRoundTrip(200))
}
