package test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReaderKeepsItsVersionAcrossPut(t *testing.T) {
	f := useSharedCluster(t)
	for _, size := range []int{200_000, 24 << 20} {
		key, original, replacement := fmt.Sprint(size), generateContent(1, size), generateContent(2, size/2)
		f.importObject(key, original)
		file := f.hosts[0].openFile(key, os.O_RDONLY)
		firstHalf, err := file.ReadRange(0, int64(size/2))
		require.NoError(t, err)
		f.importObject(key, replacement)
		f.hosts[0].requireContent(key, replacement)
		secondHalf, err := file.ReadToEnd(int64(len(firstHalf)))
		require.NoError(t, errors.Join(err, compareContent(original, append(firstHalf, secondHalf...))))
	}
}

func TestReaderKeepsItsRevisionAcrossSaveAndUnlink(t *testing.T) {
	f := useSharedCluster(t)
	original := generateContent(1, 5<<20)
	f.hosts[0].writeFile("scan.pdf", original)
	local, remote := f.startProcess(0).openFile("scan.pdf", os.O_RDONLY), f.hosts[1].openFile("scan.pdf", os.O_RDONLY)
	f.hosts[0].writeFile("scan.pdf", "replacement")
	require.NoError(t, f.hosts[0].Unlink("scan.pdf"))
	f.waitForTree(tree{})
	requireHandleContent(t, local, original)
	requireHandleContent(t, remote, original)
}

func TestUnsavedWritesAreInvisibleAndSavedOnesVisibleAtOnce(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("scan.pdf", "original")
	file := f.startProcess(0).startWrite("scan.pdf", os.O_WRONLY|os.O_TRUNC, "new")
	for _, host := range f.hosts {
		host.requireContent("scan.pdf", "original")
	}
	require.NoError(t, file.Sync())
	for _, host := range f.hosts {
		host.requireContent("scan.pdf", "new")
	}
}

func TestSynchronousWriteIsASave(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].startWrite("journal", os.O_WRONLY|os.O_CREATE|os.O_SYNC, "record")
	f.hosts[1].requireContent("journal", "record")
}

func TestCreatedNameIsExclusiveAndNeverExportedEmpty(t *testing.T) {
	f := useSharedCluster(t)
	file := f.startProcess(0).startWrite("new", os.O_WRONLY|os.O_CREATE|os.O_EXCL, "content")
	_, err := f.hosts[1].Open("new", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	require.ErrorIs(t, err, fs.ErrExist)
	f.hosts[0].requireContent("new", "content")
	f.hosts[0].writeFile("later", "content")
	f.waitForObject("later", "content")
	require.NoError(t, f.compareBucket(tree{"later": "content"}))
	require.NoError(t, file.Close())
	f.waitForObject("new", "content")
	require.Equal(t, []string{"content"}, f.readAllVersions()["new"])
}

func TestShellRedirectionPublishesNothingEarly(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("report", "old")
	// The shell truncates, duplicates the descriptor and forks before cat reads from the other host.
	f.hosts[0].runScript(fmt.Sprintf(`{ /bin/true; cat %[1]q/report %[1]q/report; } > report`, f.hosts[1].directory))
	f.waitForTree(tree{"report": "oldold"})
	require.Equal(t, []string{"old", "oldold"}, f.readAllVersions()["report"])
}

func TestAppendsFromSeveralHostsMergeAndReachAnOpenReader(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("log", "0")
	reader := f.hosts[2].openFile("log", os.O_RDONLY)
	requireHandleContent(t, reader, "0")
	first := f.hosts[0].startWrite("log", os.O_WRONLY|os.O_APPEND, "1")
	second := f.hosts[1].startWrite("log", os.O_WRONLY|os.O_APPEND, "1")
	require.NoError(t, errors.Join(first.Sync(), second.Sync()))
	require.NoError(t, first.WriteAll([]byte("2"))) // An append is published without fsync or close.
	f.waitForTree(tree{"log": "0112"})
	f.waitUntil(func() error {
		data, err := reader.ReadToEnd(1)
		return errors.Join(err, compareContent("112", data))
	})
}
