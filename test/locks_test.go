package test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

var (
	exclusiveFlock   = fileagent.Lock{Kind: fileagent.Flock}
	nonBlockingFlock = fileagent.Lock{Kind: fileagent.Flock, IsNonBlocking: true}
)

func TestLocksExcludeOtherHostsAndHandOverTheLatestSave(t *testing.T) {
	f := useSharedCluster(t)
	for _, kind := range fileagent.LockKinds {
		name := string(kind)
		f.hosts[0].writeFile(name, "old")
		holder, waiter := f.hosts[0].openFile(name, os.O_RDWR), f.hosts[1].openFile(name, os.O_RDWR)
		requireHandleContent(t, waiter, "old")

		shared := fileagent.Lock{Kind: kind, IsShared: true, IsNonBlocking: true}
		require.NoError(t, errors.Join(holder.Lock(shared), waiter.Lock(shared), waiter.Unlock(shared)))
		require.ErrorIs(t, waiter.Lock(fileagent.Lock{Kind: kind, IsNonBlocking: true}), syscall.EAGAIN)
		require.NoError(t, holder.Lock(fileagent.Lock{Kind: kind}))
		require.ErrorIs(t, waiter.Lock(shared), syscall.EAGAIN)

		acquired := make(chan error, 1)
		go func() { acquired <- waiter.Lock(fileagent.Lock{Kind: kind}) }()
		require.NoError(t, errors.Join(holder.WriteAll([]byte("newer")), holder.Close()))
		require.NoError(t, <-acquired)
		requireHandleContent(t, waiter, "newer")
	}
}

func TestLockDowngradeIsASave(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("data", "old")
	file := f.hosts[0].openFile("data", os.O_RDWR)
	require.NoError(t, errors.Join(file.Lock(fileagent.Lock{Kind: fileagent.POSIX}), file.WriteAll([]byte("new"))))
	require.NoError(t, file.Lock(fileagent.Lock{Kind: fileagent.POSIX, IsShared: true}))
	f.hosts[1].requireContent("data", "new")
}

func TestSavesOfDisjointLockedRangesMerge(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("table", "......")
	var files []*fileagent.File
	for index, host := range f.hosts {
		file, offset := host.openFile("table", os.O_RDWR), int64(2*index)
		require.NoError(t, file.Lock(fileagent.Lock{Kind: fileagent.POSIX, IsNonBlocking: true, Offset: offset, Length: 2}))
		require.NoError(t, file.WriteRange(offset, []byte{byte('a' + index)}))
		files = append(files, file)
	}
	for _, file := range files {
		require.NoError(t, file.Close())
	}
	f.waitForTree(tree{"table": "a.b.c."})
}

func TestLockSurvivesRenameImportAndObjectDelete(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].runScript("mkdir a b; printf file > a/old")
	holder := f.startProcess(0).openFile("a/old", os.O_RDWR)
	require.NoError(t, holder.Lock(exclusiveFlock))
	f.hosts[1].runScript("mv a/old b/new; mv b c; rmdir a")
	f.waitForTree(tree{"c/new": "file"})
	f.deleteObject("c/new")
	f.waitForTree(tree{"c/": ""})
	f.importObject("c/new", "object")
	contender := f.hosts[1].openFile("c/new", os.O_RDWR)
	require.ErrorIs(t, contender.Lock(nonBlockingFlock), syscall.EAGAIN)
	require.NoError(t, holder.Unlock(exclusiveFlock))
	require.NoError(t, contender.Lock(nonBlockingFlock))
}
