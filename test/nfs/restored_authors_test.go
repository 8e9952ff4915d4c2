package nfs

import (
	"fmt"
	"strings"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/nfsclient"
)

// startSharedEdit returns a host whose own process has synced an edit of "report" through its descriptor report, after
// prelude. The process idle of another user has opened the file first, so the view is not the editor's.
func (f *fixture) startSharedEdit(idleUID int, prelude string) (h *host, idle *process) {
	f.writeFile("lock", "")
	f.writeFile("report", "old content")
	h = f.mountHost(0)
	idle = h.startProcess()
	idle.runSource(fmt.Sprintf(`set_user(%d); report = os.open("report", os.O_RDWR)`, idleUID))
	h.runSource(`set_user(1000); lock, report = os.open("lock", os.O_RDWR), os.open("report", os.O_RDWR)`)
	h.runSource(prelude)
	h.runSource(`os.write(report, b"new"); os.ftruncate(report, 3); os.fsync(report)`)
	return h, idle
}

// runForEachReclaimOrder runs test with a uid below and one above 1000. Linux reclaims in the order of its users.
func runForEachReclaimOrder(t *testing.T, name string, test func(f *fixture, idleUID int)) {
	for _, idleUID := range []int{999, 1001} {
		t.Run(fmt.Sprint(name, " beside ", idleUID), func(t *testing.T) { test(newFixture(t), idleUID) })
	}
}

func TestEditBesideAnotherUsersOpenIsPublishedAfterATakeover(t *testing.T) {
	for name, test := range map[string]struct{ prelude, release string }{
		"unlock":              {`fcntl.flock(report, fcntl.LOCK_EX)`, `fcntl.flock(report, fcntl.LOCK_UN)`},
		"close of the holder": {`fcntl.flock(report, fcntl.LOCK_EX)`, `os.close(report)`},
		"lock file":           {`fcntl.flock(lock, fcntl.LOCK_EX)`, `fcntl.flock(lock, fcntl.LOCK_UN)`},
		"close":               {`pass`, `os.close(report)`},
	} {
		runForEachReclaimOrder(t, name, func(f *fixture, idleUID int) {
			h, _ := f.startSharedEdit(idleUID, test.prelude)
			h.SetTarget(f.cluster.Info.NFSAddresses[1])
			h.runSource(`os.stat("lock")`)
			f.requireContent("report", "old content")
			h.runSource(test.release + `; os.stat("lock")`)
			require.NoError(f, unix.Flock(int(f.openFile("report").Fd()), unix.LOCK_EX))
			f.requireContent("report", "new")
			require.Empty(f, f.listConflictCopies())
		})
	}
}

func TestCloseOfAnIdleOpenPublishesNoEditAfterATakeover(t *testing.T) {
	runForEachReclaimOrder(t, "close", func(f *fixture, idleUID int) {
		h, idle := f.startSharedEdit(idleUID, "pass")
		h.SetTarget(f.cluster.Info.NFSAddresses[1])
		idle.runSource(`os.stat("lock"); os.close(report)`)
		f.requireContent("report", "old content")
	})
}

// interruptRequest runs source, and moves h to the gateway with gatewayIndex instead of delivering the request that has
// marker.
func (h *host) interruptRequest(source string, marker []byte, gatewayIndex int) {
	isPaused := h.PauseAt(marker)
	await := h.startSource(source)
	<-isPaused
	h.SetTarget("")
	h.DropPausedBytes()
	h.SetTarget(h.fixture.cluster.Info.NFSAddresses[gatewayIndex])
	await()
}

func TestTakeoverFinishesACloseBesideAnotherUsersOpen(t *testing.T) {
	f := newFixture(t)
	h, _ := f.startSharedEdit(1001, "pass")
	marker := []byte{0, 0, 0, byte(nfsv4.OP_CLOSE), 0, 0, 0, 0, 0, 0, 0, 1}
	h.interruptRequest(`os.close(report); os.stat("lock")`, marker, 1)
	f.requireContent("report", "new")
}

// The user keeps a write-only descriptor, so the close is an OPEN_DOWNGRADE, which Linux does not repeat.
func TestTakeoverFinishesACloseBesideALogger(t *testing.T) {
	downgradeMarker := []byte{0, 0, 0, byte(nfsv4.OP_OPEN_DOWNGRADE), 0, 0, 0, 2} // with the stateid of two opens
	for _, test := range []struct{ edit, expected string }{
		{`os.ftruncate(editor, 0)`, ""}, {`write_synced(editor, b"OLD")`, "OLD,a,"},
	} {
		t.Run(test.edit, func(t *testing.T) {
			f, h := newLogFixture(t)
			h.runSource(`editor = os.open("log", os.O_RDWR); ` + test.edit)
			h.SetTarget(f.cluster.Info.NFSAddresses[1])
			h.runSource(`os.stat("log")`)
			f.requireContent("log", "old,a,")
			h.interruptRequest(`os.close(editor); os.stat("log")`, downgradeMarker, 2)
			f.requireContent("log", test.expected)
			h.runSource(`write_synced(log, b"b,")`)
			f.requireContent("log", test.expected+"b,")
		})
	}
}

// reclaimFile ends the takeover of client, which reclaims the open of file and no lock.
func (f *fixture) reclaimFile(client *nfsclient.Client, file *nfsclient.File) *nfsclient.File {
	f.Helper()
	reclaimed, err := client.OpenFile(f.Context(), file.Handle,
		nfsv4.Open4args{ShareAccess: nfsv4.OPEN4_SHARE_ACCESS_BOTH, Claim: &nfsv4.OpenClaim4_CLAIM_PREVIOUS{}})
	require.NoError(f, err)
	_, err = client.Call(f.Context(), &nfsv4.NfsArgop4_OP_RECLAIM_COMPLETE{})
	require.NoError(f, err)
	return reclaimed
}

// Gateway 1 refuses a LOCK, which the host repeats at gateway 2. Its unlock then falls into a move to gateway 1.
func TestInterruptedUnlockPublishesAtTheGatewayThatHasRefusedItsLock(t *testing.T) {
	for _, editedName := range []string{"lock", "report"} {
		t.Run(editedName, func(t *testing.T) {
			f := newFixture(t)
			f.writeFile("lock", "old")
			f.writeFile("report", "old")
			ctx, owner := t.Context(), nfsv4.ClientOwner4{CoOwnerid: []byte(f.name)}
			first := f.moveClient(nil, owner, 0)
			lock := f.openRemoteFile(first, "lock", "")
			_, err := f.connectClient(f.cluster.Info.NFSAddresses[1]).Send(ctx, first.TakeSlot(),
				nfsclient.PutHandle(lock.Handle), makeLockRequest(lock))
			requireStatus(t, nfsv4.NFS4ERR_BADSESSION, err)

			second := f.moveClient(first, owner, 2)
			_, err = f.reclaimFile(second, lock).LockFile(ctx)
			require.NoError(t, err)
			edited := f.openRemoteFile(second, editedName, "")
			require.NoError(t, edited.WriteBytes(ctx, []byte("new"), 0))

			f.reclaimFile(f.moveClient(second, owner, 1), edited)
			require.NoError(t, unix.Flock(int(f.openFile("lock").Fd()), unix.LOCK_EX))
			f.requireContent(editedName, "new")
		})
	}
}

// Linux reports no error of an unlock or a CLOSE.
func TestSyncFailsIfAHolderCannotKeepTheName(t *testing.T) {
	for name, edit := range map[string]string{
		"write":               `os.write(report, b"new"); error = None`,
		"write and ftruncate": `os.write(report, b"new"); error = get_errno(os.ftruncate, report, 3)`,
		"ftruncate and write": `error = get_errno(os.ftruncate, report, 0); os.write(report, b"new")`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writeFile("report", "old content")
			h := f.mountHost(2)
			h.runSource(`report = os.open("report", os.O_RDWR); fcntl.flock(report, fcntl.LOCK_EX)`)
			f.writeFile("report", "unlocked rewrite")
			h.runSource(fmt.Sprintf(`%s; assert_equal(error or get_errno(os.fsync, report), "EIO")`, edit))
			f.requireContent("report", "unlocked rewrite")
			require.Len(t, f.listConflictCopies(), 1)
		})
	}
}

// The logger has a view of its own, whose appends outdate that of the holder.
func TestLockedEditBesideALoggerSurvivesATakeover(t *testing.T) {
	unlockMarker := []byte{0, 0, 0, byte(nfsv4.OP_LOCKU), 0, 0, 0, byte(nfsv4.WRITE_LT), 0, 0, 0, 0}
	const edit, unlock = `write_synced(editor, b"OLD")`, `fcntl.flock(editor, fcntl.LOCK_UN); os.stat("log")`
	for name, finishEdit := range map[string]func(h *host){
		"before the edit": func(h *host) {
			h.SetTarget(h.fixture.cluster.Info.NFSAddresses[1])
			h.runSource(edit + "; " + unlock)
		},
		"during the unlock": func(h *host) {
			h.runSource(edit)
			h.interruptRequest(unlock, unlockMarker, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			saved := strings.Repeat("old,", 50_000)
			f.writeFile("log", saved)
			h := f.mountHost(0)
			h.runSource(defineOpens + `
		editor = os.open("log", os.O_RDWR)
		fcntl.flock(editor, fcntl.LOCK_EX)`)
			h.startProcess().runSource(defineOpens + `
		set_user(1000)
		write_synced(open_log("log"), b"a,")`)
			f.waitForObject("log", saved+"a,") // Every byte then looks changed.
			finishEdit(h)
			f.requireContent("log", "OLD"+saved[3:]+"a,")
			require.Empty(t, f.listConflictCopies())
		})
	}
}

func TestSyncFailsIfAHolderWritesBeyondWhatAnotherViewHasTruncated(t *testing.T) {
	f := newFixture(t)
	f.writeFile("table", "old content")
	ctx, client := t.Context(), f.connectClient(f.cluster.Info.NFSAddresses[0])
	holder := f.openRemoteFile(client, "table", "")
	_, err := holder.LockFile(ctx)
	require.NoError(t, err)
	truncator, err := client.OpenFile(ctx, f.lookupPath(client, f.name), makeOpen("table", nfsv4.OPEN4_SHARE_ACCESS_WRITE))
	require.NoError(t, err)
	size := nfsv4.Fattr4{Attrmask: []uint32{1 << nfsv4.FATTR4_SIZE}, AttrVals: []byte{0, 0, 0, 0, 0, 0, 0, 3}}
	_, err = truncator.Call(ctx, &nfsv4.NfsArgop4_OP_SETATTR{Opsetattr: nfsv4.Setattr4args{ObjAttributes: size}})
	require.NoError(t, err)
	requireStatus(t, nfsv4.NFS4ERR_IO, holder.WriteBytes(ctx, []byte("new"), 20))
	f.requireContent("table", "old")
}
