package test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStrictListingOmitsEmptiedPrefix(t *testing.T) {
	f := startStrictCluster(t)
	f.hosts[0].runScript("mkdir explicit")
	for _, key := range []string{"a/key", "b/key", "c/d/e/key", "a/key"} {
		f.putObject(key, "body")
		require.NoError(t, f.compareMounts(tree{"explicit/": "", key: "body"}))
		f.deleteObject(key)
		require.Equal(t, "explicit", f.hosts[0].runScript("ls"))
	}
}

func TestStrictTruncationThroughDescriptorIsInBucketAfterClose(t *testing.T) {
	f := startStrictCluster(t)
	for _, size := range []int64{0, 2, 0} {
		f.hosts[0].writeFile("doc", "body")
		file := f.hosts[0].openFile("doc", os.O_WRONLY)
		require.NoError(t, errors.Join(file.Truncate(size), file.Close()))
		require.NoError(t, f.compareBucket(tree{"doc": "body"[:size]}))
	}
}
