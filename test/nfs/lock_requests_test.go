package nfs

import (
	"fmt"
	"math"
	"os"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/nfsclient"
)

// openRemoteFile opens name for reading and writing, for owner.
func (f *fixture) openRemoteFile(client *nfsclient.Client, name, owner string) *nfsclient.File {
	f.Helper()
	arguments := makeOpen(name, nfsv4.OPEN4_SHARE_ACCESS_BOTH)
	arguments.Owner.Owner = []byte(owner)
	file, err := client.OpenFile(f.Context(), f.lookupPath(client, f.name), arguments)
	require.NoError(f, err)
	return file
}

func makeLockRequest(file *nfsclient.File) nfsv4.NfsArgop4 {
	locker := &nfsv4.Locker4_TRUE{OpenOwner: nfsv4.OpenToLockOwner4{OpenStateid: file.StateID}}
	arguments := nfsv4.Lock4args{Locktype: nfsv4.WRITE_LT, Length: math.MaxUint64, Locker: locker}
	return &nfsv4.NfsArgop4_OP_LOCK{Oplock: arguments}
}

var sizeRequest = &nfsv4.NfsArgop4_OP_GETATTR{
	Opgetattr: nfsv4.Getattr4args{AttrRequest: []uint32{1 << nfsv4.FATTR4_SIZE}},
}

// A kernel applies a reply after it has freed the slot, and states the highest slot that it has in use.
func TestLockWaitsForTheRepliesThatHaveAnOlderSize(t *testing.T) {
	f := newFixture(t)
	f.writeFile("log", "first")
	ctx, client := t.Context(), f.connectClient(f.cluster.Info.NFSAddresses[0])
	file := f.openRemoteFile(client, "log", "")
	low, high := client.TakeSlot(), client.TakeSlot()
	send := func(slot *nfsv4.NfsArgop4_OP_SEQUENCE, highestIndex uint32, operation nfsv4.NfsArgop4) error {
		slot.Opsequence.SaHighestSlotid = highestIndex
		_, err := client.Send(ctx, slot, nfsclient.PutHandle(file.Handle), operation)
		slot.Opsequence.SaSequenceid++
		return err
	}
	lowIndex, highIndex := low.Opsequence.SaSlotid, high.Opsequence.SaSlotid
	require.NoError(t, send(high, highIndex, sizeRequest))
	f.writeFile("log", "first, second")

	requireStatus(t, nfsv4.NFS4ERR_DELAY, send(low, highIndex, makeLockRequest(file)))
	content, err := file.ReadBytes(ctx, 0, 100)
	require.NoError(t, compareContent("first", content, err))
	require.NoError(t, send(low, lowIndex, makeLockRequest(file)))
	content, err = file.ReadBytes(ctx, 0, 100)
	require.NoError(t, compareContent("first, second", content, err))
}

func TestRefusedLockNeitherAdvancesNorPublishes(t *testing.T) {
	for name, lockFile := range map[string]func(*os.File) error{
		"flock": func(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX) },
		"fcntl": func(file *os.File) error { return setRangeLock(file, unix.F_WRLCK, 0, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writeFile("read", "old")
			f.writeFile("edited", "old")
			ctx, client := t.Context(), f.connectClient(f.cluster.Info.NFSAddresses[1])
			reader, editor := f.openRemoteFile(client, "read", ""), f.openRemoteFile(client, "edited", "")
			require.NoError(t, editor.WriteBytes(ctx, []byte("h"), 0))
			f.writeFile("read", "new")
			for name, file := range map[string]*nfsclient.File{"read": reader, "edited": editor} {
				require.NoError(t, lockFile(f.openFile(name)))
				_, err := file.LockFile(ctx)
				requireStatus(t, nfsv4.NFS4ERR_DENIED, err)
			}
			content, err := reader.ReadBytes(ctx, 0, 10)
			require.NoError(t, compareContent("old", content, err))
			f.requireContent("edited", "old")
		})
	}
}

// abandonLockRequest leaves the server a waiter, as flock -w does.
const abandonLockRequest = `
		def interrupt(*_): raise InterruptedError
		signal.signal(signal.SIGALRM, interrupt)
		lock = os.open("lock", os.O_RDWR)
		assert_equal(get_errno(fcntl.flock, lock, fcntl.LOCK_EX | fcntl.LOCK_NB), "EAGAIN")
		signal.setitimer(signal.ITIMER_REAL, 1)
		with contextlib.suppress(InterruptedError):
			fcntl.flock(lock, fcntl.LOCK_EX)`

func TestWaiterForAFlockLeavesItsHolderTheByteRanges(t *testing.T) {
	f := newFixture(t)
	f.writeFile("lock", "")
	holder := f.openFile("lock")
	require.NoError(t, unix.Flock(int(holder.Fd()), unix.LOCK_EX))
	f.mountHost(0).runSource(abandonLockRequest)
	require.NoError(t, setRangeLock(holder, unix.F_WRLCK, 0, 1))
}

func TestAbandonedWaiterDoesNotEndTheLockOfItsSuccessor(t *testing.T) {
	f := newFixture(t)
	f.writeFile("lock", "")
	local := f.openFile("lock")
	require.NoError(t, unix.Flock(int(local.Fd()), unix.LOCK_EX))
	h := f.mountHost(1)
	successor := h.startProcess()
	successor.runSource(`lock = os.open("lock", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)`)
	h.runSource(abandonLockRequest)
	isSent := h.PauseAt([]byte{0, 0, 0, byte(nfsv4.OP_LOCK), 0, 0, 0, byte(nfsv4.WRITEW_LT), 0, 0, 0, 0})
	// The sleep exceeds the time for which the server keeps a grant that no request claims.
	await := successor.startSource(`fcntl.flock(lock, fcntl.LOCK_EX); time.sleep(3)`)
	<-isSent
	h.Resume()
	h.runSource(`os.listdir()`)
	require.NoError(t, unix.Flock(int(local.Fd()), unix.LOCK_UN))
	await()
	require.ErrorIs(t, unix.Flock(int(local.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
}

func TestReleasePublishesAResizeAndFollowsADowngrade(t *testing.T) {
	f := newFixture(t)
	f.writeFile("lock", "")
	h := f.mountHost(2)
	for name, release := range map[string]string{"unlocked": "LOCK_UN", "downgraded": "LOCK_SH"} {
		f.writeFile(name, "count=1,")
		h.runSource(fmt.Sprintf(`
		lock, data = os.open("lock", os.O_RDWR), os.open(%q, os.O_RDWR)
		fcntl.lockf(lock, fcntl.LOCK_EX)
		os.write(data, b"count=2")
		os.ftruncate(data, 7)
		os.fsync(data)
		fcntl.lockf(lock, fcntl.%s)`, name, release))
		f.requireContent(name, "count=2")
	}
}
