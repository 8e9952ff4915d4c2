package nfs

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/nfsclient"
)

func TestTakeoverKeepsLocksAndDrafts(t *testing.T) {
	f := newClusterFixture(t, devcluster.Config{NFSExport: devcluster.LoopbackExport})
	for _, name := range []string{"lock", "rewritten", "truncated", "log"} {
		f.writeFile(name, "old content")
	}
	f.importObject("edited", strings.Repeat("a", 1<<20))
	writer := f.mountHost(0)
	writer.runSource(`
		set_user(1000)
		lock = os.open("lock", os.O_RDWR)
		fcntl.flock(lock, fcntl.LOCK_EX)
		rewritten, truncated = (os.open(name, os.O_WRONLY | os.O_TRUNC) for name in ("rewritten", "truncated"))
		created, bare = (os.open(name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o444) for name in ("created", "bare"))
		log = os.open("log", os.O_WRONLY | os.O_APPEND)
		os.write(rewritten, b"r" * 500000)`)
	require.NoError(t, os.Chmod(f.getPath("edited"), 0o666))
	writer.runSource(`
		edited = os.open("edited", os.O_RDWR)
		fcntl.lockf(edited, fcntl.LOCK_EX, 100, 0)
		def write_all(text):
			for descriptor in rewritten, created, edited, log:
				os.write(descriptor, text + b" committed,")
				os.fsync(descriptor)
				os.write(descriptor, b"cached,")`)
	localLock, localEdited := f.openFile("lock"), f.openFile("edited")

	var expected string
	for _, move := range []struct {
		fault       string
		targetIndex int
	}{{"killed", 1}, {"running", 2}, {"left", 1}, {"stopped", 0}} {
		writer.runSource(fmt.Sprintf(`write_all(b%q)`, move.fault))
		expected += move.fault + " committed,cached,"
		switch move.fault {
		case "killed":
			f.cluster.Gateways[0].Kill()
		case "stopped":
			require.NoError(t, f.cluster.Gateways[0].Restart(t.Context()))
			f.waitForHealthyNodes() // A restarted replica votes only once it is proven current.
			f.cluster.Gateways[1].Stop()
		}
		writer.SetTarget(f.cluster.Info.NFSAddresses[move.targetIndex])
		writer.runSource(`os.stat("lock")`)
		require.ErrorIs(t, unix.Flock(int(localLock.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EAGAIN)
		require.ErrorIs(t, setRangeLock(localEdited, unix.F_RDLCK, 99, 1), unix.EAGAIN)
		f.requireContent("rewritten", "old content")
	}

	writer.runSource(`
		os.write(truncated, b"new")
		os.write(bare, b"new")
		for descriptor in rewritten, truncated, created, bare, edited, log, lock:
			os.fsync(descriptor)
			os.close(descriptor)`)
	f.requireContent("rewritten", strings.Repeat("r", 500_000)+expected)
	f.requireContent("truncated", "new")
	f.requireContent("created", expected)
	f.requireContent("bare", "new")
	f.requireContent("edited", expected+strings.Repeat("a", 1<<20-len(expected)))
	f.requireContent("log", "old content"+expected)
	require.NoError(t, unix.Flock(int(localLock.Fd()), unix.LOCK_EX|unix.LOCK_NB))
	require.NoError(t, setRangeLock(localEdited, unix.F_WRLCK, 0, 0))
	require.Empty(t, f.listConflictCopies())
}

func TestLockHolderContinuesAfterItsOwnEdits(t *testing.T) {
	f := newFixture(t)
	f.writeFile("records", "aaaa")
	holder := f.mountHost(0)
	holder.runSource(`
		records = os.open("records", os.O_RDWR)
		for offset in range(3):
			fcntl.lockf(records, fcntl.LOCK_UN)
			fcntl.lockf(records, fcntl.LOCK_EX)
			os.pwrite(records, b"b", offset)`)
	holder.SetTarget(f.cluster.Info.NFSAddresses[1])
	holder.runSource(`fcntl.lockf(records, fcntl.LOCK_UN)`)
	f.requireContent("records", "bbba")
}

func TestChangedFileContinuesOnlyUnderALock(t *testing.T) { checkUnstoredView(t, checkChangedFile) }

func checkChangedFile(f *fixture) (wasStored bool) {
	f.writeFile("records", "aaaa")
	idle := f.mountHost(0)
	idle.runSource(`
		records = os.open("records", os.O_RDWR)
		assert_equal(os.read(records, 4), b"aaaa")`)
	f.writeFile("records", "bb")
	idle.SetTarget(f.cluster.Info.NFSAddresses[1])
	result := idle.runSource(`
		os.stat(".")
		os.pwrite(records, b"c", 0)
		print(get_errno(os.fsync, records))`)
	if result == "None" { // The machine was so slow that the first gateway has stored the snapshot.
		idle.runSource(`get_errno(os.close, records)`)
		f.waitForConflictCopy("caaa")
		f.requireContent("records", "bb")
		return true
	}
	require.Equal(f, "EIO", result)
	idle.runSource(`
		fcntl.lockf(records, fcntl.LOCK_EX)
		assert_equal(os.pread(records, 4, 0), b"bb")
		os.pwrite(records, b"d", 0)
		fcntl.lockf(records, fcntl.LOCK_UN)`)
	f.requireContent("records", "db")
	return false
}

func TestTakeoverFinishesAnInterruptedCloseAndFencesTheEarlierGateway(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "previous")
	f.writeFile("kept", "content")
	ctx, owner := t.Context(), nfsv4.ClientOwner4{CoOwnerid: []byte(f.name)}
	earlier := f.moveClient(nil, owner, 0)
	directory := f.lookupPath(earlier, f.name)
	file, err := earlier.OpenFile(ctx, directory, makeOpen("report", nfsv4.OPEN4_SHARE_ACCESS_BOTH))
	require.NoError(t, err)
	locker := &nfsv4.Locker4_TRUE{OpenOwner: nfsv4.OpenToLockOwner4{OpenStateid: file.StateID}}
	lock := nfsv4.Lock4args{Locktype: nfsv4.WRITE_LT, Length: 8, Locker: locker}
	_, err = file.Call(ctx, &nfsv4.NfsArgop4_OP_LOCK{Oplock: lock})
	require.NoError(t, err)
	require.NoError(t, file.WriteBytes(ctx, []byte("PREV"), 0))

	later := f.moveClient(earlier, owner, 1)
	local := f.openFile("report")
	require.ErrorIs(t, setRangeLock(local, unix.F_WRLCK, 0, 0), unix.EAGAIN)

	// These requests stand for those that a paused gateway runs late.
	require.Error(t, file.WriteBytes(ctx, []byte("late"), 4))
	_, err = earlier.Call(ctx, nfsclient.PutHandle(directory), makeRemoval("kept"))
	require.Error(t, err)

	_, err = later.Call(ctx, &nfsv4.NfsArgop4_OP_RECLAIM_COMPLETE{})
	require.NoError(t, err)
	require.NoError(t, setRangeLock(local, unix.F_WRLCK, 0, 0))
	f.requireContent("report", "PREVious")
	f.requireContent("kept", "content")
	require.Empty(t, f.listConflictCopies())
}

func TestRemovalAndRenameWhoseReplyWasLostSucceedOnce(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, os.Mkdir(f.getPath("target"), 0o777))
	ctx, owner := t.Context(), nfsv4.ClientOwner4{CoOwnerid: []byte(f.name)}
	client := f.moveClient(nil, owner, 0)
	directory, target := f.lookupPath(client, f.name), f.lookupPath(client, f.name+"/target")
	rename := &nfsv4.NfsArgop4_OP_RENAME{Oprename: nfsv4.Rename4args{Oldname: "source", Newname: "renamed"}}
	for index, request := range [][]nfsv4.NfsArgop4{
		{nfsclient.PutHandle(directory), makeRemoval("source")},
		{nfsclient.PutHandle(directory), &nfsv4.NfsArgop4_OP_SAVEFH{}, nfsclient.PutHandle(target), rename},
	} {
		f.writeFile("source", "content")
		f.writeFile("later", "content")
		unanswered := append([]nfsv4.NfsArgop4{client.TakeSlot()}, request...)
		_, err := client.Send(ctx, unanswered...)
		require.NoError(t, err)
		_, err = client.Call(ctx, nfsclient.PutHandle(directory), makeRemoval("later"))
		require.NoError(t, err)
		// The gateway that gets the retransmission fails before the repetition.
		_, err = f.connectClient(f.cluster.Info.NFSAddresses[(index+2)%3]).Send(ctx, unanswered...)
		requireStatus(t, nfsv4.NFS4ERR_BADSESSION, err)
		client = f.moveClient(client, owner, index+1)
		_, err = client.Call(ctx, &nfsv4.NfsArgop4_OP_RECLAIM_COMPLETE{})
		require.NoError(t, err)
		_, err = client.Call(ctx, nfsclient.PutHandle(directory), makeRemoval("absent"))
		requireStatus(t, nfsv4.NFS4ERR_NOENT, err)
		_, err = client.Call(ctx, request...)
		require.NoError(t, err)
		_, err = client.Call(ctx, request...)
		requireStatus(t, nfsv4.NFS4ERR_NOENT, err)
	}
	f.requireContent("target/renamed", "content")
}

// moveClient connects owner to a gateway as Linux does, which first tries the session of earlier, unless that is nil.
func (f *fixture) moveClient(earlier *nfsclient.Client, owner nfsv4.ClientOwner4, gatewayIndex int) *nfsclient.Client {
	f.Helper()
	conn, err := nfsclient.Dial(f.Context(), f.cluster.Info.NFSAddresses[gatewayIndex])
	require.NoError(f, err)
	f.Cleanup(conn.Close)
	if earlier != nil {
		_, err = conn.Send(f.Context(), earlier.TakeSlot())
		requireStatus(f, nfsv4.NFS4ERR_BADSESSION, err)
	}
	client, err := conn.CreateSession(f.Context(), owner)
	if errors.Is(err, nfsclient.StatusError(nfsv4.NFS4ERR_STALE_CLIENTID)) { // The gateway has served owner before.
		client, err = conn.CreateSession(f.Context(), owner)
	}
	require.NoError(f, err)
	return client
}

func (f *fixture) waitForHealthyNodes() {
	f.Helper()
	command := exec.CommandContext(f.Context(), f.cluster.Config.Binary, "node", "wait", "--cluster",
		f.cluster.InfoPath())
	output, err := command.CombinedOutput()
	require.NoError(f, err, "%s", output)
}

func TestLateClaimOfAnotherGatewayCostsTheHostNothing(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "previous")
	ctx, owner := t.Context(), nfsv4.ClientOwner4{CoOwnerid: []byte(f.name)}
	current := f.moveClient(nil, owner, 0)
	directory := f.lookupPath(current, f.name)
	file, err := current.OpenFile(ctx, directory, makeOpen("report", nfsv4.OPEN4_SHARE_ACCESS_BOTH))
	require.NoError(t, err)
	require.NoError(t, file.WriteBytes(ctx, []byte("PREV"), 0))

	// The host has sent this CREATE_SESSION earlier, and has given it up.
	f.moveClient(current, owner, 1)
	requireStatus(t, nfsv4.NFS4ERR_BADSESSION, file.WriteBytes(ctx, []byte("PREV"), 0))
	f.moveClient(current, owner, 0)

	// Nor does a gateway continue its earlier state for a host that returns without showing a session.
	conn, err := nfsclient.Dial(ctx, f.cluster.Info.NFSAddresses[1])
	require.NoError(t, err)
	defer conn.Close()
	returned, err := conn.CreateSession(ctx, owner)
	if errors.Is(err, nfsclient.StatusError(nfsv4.NFS4ERR_STALE_CLIENTID)) {
		returned, err = conn.CreateSession(ctx, owner)
	}
	require.NoError(t, err)
	file, err = returned.OpenFile(ctx, file.Handle,
		nfsv4.Open4args{ShareAccess: nfsv4.OPEN4_SHARE_ACCESS_BOTH, Claim: &nfsv4.OpenClaim4_CLAIM_PREVIOUS{}})
	require.NoError(t, err)
	require.NoError(t, file.WriteBytes(ctx, []byte("IOUS"), 4))
	require.NoError(t, file.Close(ctx))
	f.requireContent("report", "PREVIOUS")
}

// Linux answers NFS4ERR_SEQ_MISORDERED by discarding its opens and locks.
func TestMoveBetweenExchangeIDAndCreateSessionRestartsTheTakeover(t *testing.T) {
	f := newFixture(t)
	ctx, owner := t.Context(), nfsv4.ClientOwner4{CoOwnerid: []byte(f.name)}
	exchangeID := func(conn *nfsclient.Conn) nfsv4.ExchangeId4resok {
		arguments := nfsv4.ExchangeId4args{EiaClientowner: owner, EiaStateProtect: &nfsv4.StateProtect4A_SP4_NONE{}}
		results, err := conn.Send(ctx, &nfsv4.NfsArgop4_OP_EXCHANGE_ID{OpexchangeId: arguments})
		require.NoError(t, err)
		return results[0].(*nfsv4.NfsResop4_OP_EXCHANGE_ID).OpexchangeId.(*nfsv4.ExchangeId4res_NFS4_OK).EirResok4
	}
	identity := exchangeID(f.moveClient(nil, owner, 0).Conn)
	conn, err := nfsclient.Dial(ctx, f.cluster.Info.NFSAddresses[1])
	require.NoError(t, err)
	defer conn.Close()
	exchangeID(conn)
	_, err = conn.Send(ctx, &nfsv4.NfsArgop4_OP_CREATE_SESSION{OpcreateSession: nfsv4.CreateSession4args{
		CsaClientid: identity.EirClientid, CsaSequence: identity.EirSequenceid,
	}})
	requireStatus(t, nfsv4.NFS4ERR_STALE_CLIENTID, err)
}
