package nfs

import (
	"testing"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/nfsclient"
)

// The known issues that need a stalled host or the failure of a gateway.

// The client stands for a kernel that has returned from close, and whose thread for the CLOSE does not run.
func TestOpenWaitsForTheCloseOfAStalledKernel(t *testing.T) {
	const stallDuration = 30 * time.Second
	f := newFixture(t)
	f.writeFile("report", "old")
	file := f.openRemoteFile(f.connectClient(f.cluster.Info.NFSAddresses[0]), "report", "")
	require.NoError(t, file.WriteBytes(t.Context(), []byte("new"), 0))
	defer time.AfterFunc(stallDuration, func() { _ = file.Close(t.Context()) }).Stop() // The read shows its result.
	devclustertest.ExpectViolation(t, "late CLOSE", f.checkContent("report", "new"))
}

// Linux first retransmits the request in its old session.
func TestMkdirThatIsRepeatedWithoutARetransmissionRunsOnce(t *testing.T) {
	f := newFixture(t)
	ctx, owner := t.Context(), nfsv4.ClientOwner4{CoOwnerid: []byte(f.name)}
	earlier := f.moveClient(nil, owner, 0)
	arguments := nfsv4.Create4args{Objtype: &nfsv4.Createtype4_NF4DIR{}, Objname: "directory"}
	request := []nfsv4.NfsArgop4{
		nfsclient.PutHandle(f.lookupPath(earlier, f.name)), &nfsv4.NfsArgop4_OP_CREATE{Opcreate: arguments},
	}
	_, err := earlier.Call(ctx, request...)
	require.NoError(t, err)
	later := f.moveClient(earlier, owner, 1)
	_, err = later.Call(ctx, &nfsv4.NfsArgop4_OP_RECLAIM_COMPLETE{})
	require.NoError(t, err)
	_, err = later.Call(ctx, request...)
	devclustertest.ExpectViolation(t, "repetition without a retransmission", err)
}

func TestNewOpenOfAReplacedFileSurvivesATakeover(t *testing.T) {
	first := newFixture(t)
	devclustertest.ExpectRepeatedViolation(t, "takeover before the snapshot is stored", func() error {
		h := addDirectory(t, first.cluster).addMovingHost()
		h.writeFile("data", "other")
		h.moveToNextGateway()
		content, err := h.data.ReadBytes(t.Context(), 0, 100)
		return compareContent("0000", content, err)
	})
}

func TestUnlinkedScratchFileSurvivesATakeover(t *testing.T) {
	f := newFixture(t)
	h := f.mountHost(0)
	h.runSource(defineOpens + `
		scratch = os.open("scratch", os.O_RDWR | os.O_CREAT)
		os.unlink("scratch")
		write_synced(scratch, b"a")`)
	h.SetTarget(f.cluster.Info.NFSAddresses[1])
	devclustertest.ExpectViolation(t, "scratch file after a takeover", h.checkSource(`write_synced(scratch, b"b")`))
}

func TestTruncationToAnOutdatedSizeIsNotDroppedByATakeover(t *testing.T) {
	f := newFixture(t)
	f.writeFile("state", "")
	h := f.mountHost(0)
	h.runSource(`state = os.open("state", os.O_RDWR)`)
	f.writeFile("state", "another host's")
	h.runSource(`fcntl.flock(state, fcntl.LOCK_EX)`)
	// This is the bitmap and the value of a SETATTR with only the server's time as the modification time.
	marker := encodeName("\x00\x00\x00\x00", 2, 0, 1<<(nfsv4.FATTR4_TIME_MODIFY_SET-32))
	h.interruptRequest(`error = get_errno(os.ftruncate, state, 0)`, marker, 1)
	devclustertest.ExpectViolation(t, "ftruncate during a takeover",
		h.checkSource(`assert error or os.fstat(state).st_size == 0`))
}

// The cluster cannot tell a dead host from one that waits for its gateway, and has a CLOSE to send. An attempt shows
// nothing if the first dropped reply is that of a lease renewal, because the kill then precedes the staging.
func TestFileOfADeadHostAndGatewayCanBeOpenedAfterItsLease(t *testing.T) {
	first := newClusterFixture(t,
		devcluster.Config{NFSExport: devcluster.LoopbackExport, GatewayArgs: []string{"--lease=5s"}})
	devclustertest.ExpectRepeatedViolation(t, "dead host and gateway", func() error {
		f := addDirectory(t, first.cluster)
		f.writeFile("report", "old")
		f.waitForHealthyNodes()
		gatewayIndex := (f.findLeaderIndex() + 1) % len(f.cluster.Gateways)
		h := f.mountHost(gatewayIndex)
		h.runSource(`report = os.open("report", os.O_WRONLY)`)
		isReplyDropped := h.DropRepliesAfter([]byte("last write"))
		h.startSource(`os.write(report, b"last write"); os.fsync(report)`)
		<-isReplyDropped
		f.cluster.Gateways[gatewayIndex].Kill()
		h.SetTarget("")
		violation := f.checkContent("report", "old")
		if violation == nil {
			require.NoError(t, f.cluster.Gateways[gatewayIndex].Restart(t.Context()))
		}
		return violation
	})
}
