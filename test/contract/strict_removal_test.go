package contract

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestStrictListingOmitsEmptiedPrefix(t *testing.T) {
	f := startStrictCluster(t)
	f.Hosts[0].RunScript("mkdir explicit")
	for _, key := range []string{"a/key", "b/key", "c/d/e/key", "a/key"} {
		f.PutObject(key, "body")
		require.NoError(t, f.CompareMounts(e2e.Tree{"explicit/": "", key: "body"}))
		f.DeleteObject(key)
		require.Equal(t, "explicit", f.Hosts[0].RunScript("ls"))
	}
}

func TestStrictTruncationThroughDescriptorIsInBucketAfterClose(t *testing.T) {
	f := startStrictCluster(t)
	for _, size := range []int64{0, 2, 0} {
		f.Hosts[0].MustWriteFile("doc", "body")
		file := f.Hosts[0].OpenFile("doc", os.O_WRONLY)
		require.NoError(t, errors.Join(file.Truncate(size), file.Close()))
		require.NoError(t, f.CompareBucket(e2e.Tree{"doc": "body"[:size]}))
	}
}
