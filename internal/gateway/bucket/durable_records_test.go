package bucket_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/testing/buckettest"
)

func TestRemovalOfADirectoryRecordIsNotUndone(t *testing.T) {
	client, ctx := buckettest.Open(t), bucket.WithPermissionRecords(t.Context())
	require.NoError(t, client.PutDirectoryRecord(ctx, "private/", model.Attributes{Mode: 0o700}))
	page, err := client.List(ctx, bucket.ListRequest{Prefix: bucket.ReservedPrefix + "permissions/"})
	require.NoError(t, err)
	require.Len(t, page.Versions, 1)
	require.NoError(t, client.RemoveDirectoryRecord(ctx, "private/"))
	event := &bucket.Event{Kind: bucket.EventDeleteMarkerCreated, Key: page.Versions[0].Key}
	require.NoError(t, client.UndoRecordDelete(ctx, event))
	record, err := client.FindDirectoryRecord(ctx, "private/")
	require.NoError(t, err)
	require.Nil(t, record)
}
