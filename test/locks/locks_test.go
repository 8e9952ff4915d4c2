package locks

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestLocksExcludeOtherHostsAndHandOverTheLatestSave(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	for _, kind := range fileagent.LockKinds {
		name := string(kind)
		f.Hosts[0].MustWriteFile(name, "old")
		holder, waiter := f.Hosts[0].OpenFile(name, os.O_RDWR), f.Hosts[1].OpenFile(name, os.O_RDWR)
		e2e.RequireHandleContent(t, waiter, "old")

		shared := fileagent.Lock{Kind: kind, IsShared: true, IsNonBlocking: true}
		require.NoError(t, errors.Join(holder.Lock(shared), waiter.Lock(shared), waiter.Unlock(shared)))
		require.ErrorIs(t, waiter.Lock(fileagent.Lock{Kind: kind, IsNonBlocking: true}), syscall.EAGAIN)
		require.NoError(t, holder.Lock(fileagent.Lock{Kind: kind}))
		require.ErrorIs(t, waiter.Lock(shared), syscall.EAGAIN)

		acquired := make(chan error, 1)
		go func() { acquired <- waiter.Lock(fileagent.Lock{Kind: kind}) }()
		require.NoError(t, errors.Join(holder.WriteAll([]byte("newer")), holder.Close()))
		require.NoError(t, <-acquired)
		e2e.RequireHandleContent(t, waiter, "newer")
	}
}

func TestLockDowngradeIsASave(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("data", "old")
	file := f.Hosts[0].OpenFile("data", os.O_RDWR)
	require.NoError(t, errors.Join(file.Lock(fileagent.Lock{Kind: fileagent.POSIX}), file.WriteAll([]byte("new"))))
	require.NoError(t, file.Lock(fileagent.Lock{Kind: fileagent.POSIX, IsShared: true}))
	f.Hosts[1].RequireContent("data", "new")
}

func TestSavesOfDisjointLockedRangesMerge(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("table", "......")
	var files []*fileagent.File
	for index, host := range f.Hosts {
		file, offset := host.OpenFile("table", os.O_RDWR), int64(2*index)
		require.NoError(t, file.Lock(fileagent.Lock{Kind: fileagent.POSIX, IsNonBlocking: true, Offset: offset, Length: 2}))
		require.NoError(t, file.WriteRange(offset, []byte{byte('a' + index)}))
		files = append(files, file)
	}
	for _, file := range files {
		require.NoError(t, file.Close())
	}
	f.WaitForTree(e2e.Tree{"table": "a.b.c."})
}

func TestLockSurvivesRenameImportAndObjectDelete(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("mkdir a b; printf file > a/old")
	holder := f.StartProcess(0).OpenFile("a/old", os.O_RDWR)
	require.NoError(t, holder.Lock(e2e.ExclusiveFlock))
	f.Hosts[1].RunScript("mv a/old b/new; mv b c; rmdir a")
	f.WaitForTree(e2e.Tree{"c/new": "file"})
	f.DeleteObject("c/new")
	f.WaitForTree(e2e.Tree{"c/": ""})
	f.ImportObject("c/new", "object")
	contender := f.Hosts[1].OpenFile("c/new", os.O_RDWR)
	require.ErrorIs(t, contender.Lock(e2e.NonBlockingFlock), syscall.EAGAIN)
	require.NoError(t, holder.Unlock(e2e.ExclusiveFlock))
	require.NoError(t, contender.Lock(e2e.NonBlockingFlock))
}
