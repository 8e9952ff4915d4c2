package contract

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestReaderKeepsItsVersionAcrossPut(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	for _, size := range []int{200_000, 24 << 20} {
		key, original, replacement := fmt.Sprint(size), e2e.GenerateContent(1, size), e2e.GenerateContent(2, size/2)
		f.ImportObject(key, original)
		file := f.Hosts[0].OpenFile(key, os.O_RDONLY)
		firstHalf, err := file.ReadRange(0, int64(size/2))
		require.NoError(t, err)
		f.ImportObject(key, replacement)
		f.Hosts[0].RequireContent(key, replacement)
		secondHalf, err := file.ReadToEnd(int64(len(firstHalf)))
		require.NoError(t, errors.Join(err, e2e.CompareContent(original, append(firstHalf, secondHalf...))))
	}
}

func TestReaderKeepsItsRevisionAcrossSaveAndUnlink(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	original := e2e.GenerateContent(1, 5<<20)
	f.Hosts[0].MustWriteFile("scan.pdf", original)
	local, remote := f.StartProcess(0).OpenFile("scan.pdf", os.O_RDONLY), f.Hosts[1].OpenFile("scan.pdf", os.O_RDONLY)
	f.Hosts[0].MustWriteFile("scan.pdf", "replacement")
	require.NoError(t, f.Hosts[0].Unlink("scan.pdf"))
	f.WaitForTree(e2e.Tree{})
	e2e.RequireHandleContent(t, local, original)
	e2e.RequireHandleContent(t, remote, original)
}

func TestUnsavedWritesAreInvisibleAndSavedOnesVisibleAtOnce(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("scan.pdf", "original")
	file := f.StartProcess(0).StartWrite("scan.pdf", os.O_WRONLY|os.O_TRUNC, "new")
	for _, host := range f.Hosts {
		host.RequireContent("scan.pdf", "original")
	}
	require.NoError(t, file.Sync())
	for _, host := range f.Hosts {
		host.RequireContent("scan.pdf", "new")
	}
}

func TestSynchronousWriteIsASave(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].StartWrite("journal", os.O_WRONLY|os.O_CREATE|os.O_SYNC, "record")
	f.Hosts[1].RequireContent("journal", "record")
}

func TestCreatedNameIsExclusiveAndNeverExportedEmpty(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	file := f.StartProcess(0).StartWrite("new", os.O_WRONLY|os.O_CREATE|os.O_EXCL, "content")
	_, err := f.Hosts[1].Open("new", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	require.ErrorIs(t, err, fs.ErrExist)
	f.Hosts[0].RequireContent("new", "content")
	f.Hosts[0].MustWriteFile("later", "content")
	f.WaitForObject("later", "content")
	require.NoError(t, f.CompareBucket(e2e.Tree{"later": "content"}))
	require.NoError(t, file.Close())
	f.WaitForObject("new", "content")
	require.Equal(t, []string{"content"}, f.ReadAllVersions()["new"])
}

func TestShellRedirectionPublishesNothingEarly(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("report", "old")
	// The shell truncates, duplicates the descriptor and forks before cat reads from the other host.
	f.Hosts[0].RunScript(fmt.Sprintf(`{ /bin/true; cat %[1]q/report %[1]q/report; } > report`, f.Hosts[1].Directory))
	f.WaitForTree(e2e.Tree{"report": "oldold"})
	require.Equal(t, []string{"old", "oldold"}, f.ReadAllVersions()["report"])
}

func TestAppendsFromSeveralHostsMergeAndReachAnOpenReader(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("log", "0")
	reader := f.Hosts[2].OpenFile("log", os.O_RDONLY)
	e2e.RequireHandleContent(t, reader, "0")
	first := f.Hosts[0].StartWrite("log", os.O_WRONLY|os.O_APPEND, "1")
	second := f.Hosts[1].StartWrite("log", os.O_WRONLY|os.O_APPEND, "1")
	require.NoError(t, errors.Join(first.Sync(), second.Sync()))
	require.NoError(t, first.WriteAll([]byte("2"))) // An append is published without fsync or close.
	f.WaitForTree(e2e.Tree{"log": "0112"})
	f.WaitUntil(func() error {
		data, err := reader.ReadToEnd(1)
		return errors.Join(err, e2e.CompareContent("112", data))
	})
}
