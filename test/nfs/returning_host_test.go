package nfs

import (
	"os"
	"syscall"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"
)

// The second gateway tells the host that its state is gone, but the host leaves before its takeover there.
func TestHostThatReturnsBeforeItsTakeoverKeepsItsOpensAndLocks(t *testing.T) {
	f, h := newLogFixture(t)
	h.runSource(`fcntl.flock(log, fcntl.LOCK_EX)`)
	h.Pause()
	h.SetTarget(f.cluster.Info.NFSAddresses[1])
	isExchangingID := h.PauseAt([]byte("Linux NFSv4.1 "))
	h.Resume()
	awaitAppend := h.startSource(`write_synced(log, b"b,")`)
	<-isExchangingID
	h.SetTarget(f.cluster.Info.NFSAddresses[0])
	h.Resume()
	awaitAppend()
	f.requireContent("log", "old,a,b,")
	log, err := os.Open(f.getPath("log"))
	require.NoError(t, err)
	defer log.Close()
	require.ErrorIs(t, syscall.Flock(int(log.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK)
	h.runSource(`fcntl.flock(log, fcntl.LOCK_UN)`)
	require.NoError(t, syscall.Flock(int(log.Fd()), syscall.LOCK_SH|syscall.LOCK_NB))
}

// The first gateway can have refused the O_TRUNC of that open, and Linux then makes only one more attempt.
func TestOpenWithoutCreateDoesNotJoinAReclaimedLog(t *testing.T) {
	f := newFixture(t)
	f.writeFile("log", "old,")
	ctx, owner := t.Context(), nfsv4.ClientOwner4{CoOwnerid: []byte(f.name)}
	earlier, arguments := f.moveClient(nil, owner, 0), makeOpen("log", nfsv4.OPEN4_SHARE_ACCESS_WRITE)
	directory := f.lookupPath(earlier, f.name)
	log, err := earlier.OpenFile(ctx, directory, arguments)
	require.NoError(t, err)
	require.NoError(t, log.WriteBytes(ctx, []byte("a,"), 4))
	later := f.moveClient(earlier, owner, 1)
	_, err = later.OpenFile(ctx, log.Handle,
		nfsv4.Open4args{ShareAccess: nfsv4.OPEN4_SHARE_ACCESS_WRITE, Claim: &nfsv4.OpenClaim4_CLAIM_PREVIOUS{}})
	require.NoError(t, err)
	_, err = later.Call(ctx, &nfsv4.NfsArgop4_OP_RECLAIM_COMPLETE{})
	require.NoError(t, err)
	truncator, err := later.OpenFile(ctx, directory, arguments)
	require.NoError(t, err)
	require.NotEqual(t, log.Handle, truncator.Handle)
}
