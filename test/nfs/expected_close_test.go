package nfs

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// A kernel with several processors can send the CLOSE after its close has returned.
func TestOpenAfterACommitWaitsForTheClose(t *testing.T) {
	const closeWait = 200 * time.Millisecond
	f := newFixture(t)
	f.writeFile("report", "0000")
	ctx, client := t.Context(), f.connectClient(f.cluster.Info.NFSAddresses[0])
	directory := f.lookupPath(client, f.name)
	// A round proves nothing if the machine delays its CLOSE beyond closeWait.
	for round, timelyCount := 1, 0; round <= 100 && timelyCount < 3; round++ {
		file, err := client.OpenFile(ctx, directory, makeOpen("report", nfsv4.OPEN4_SHARE_ACCESS_WRITE))
		require.NoError(t, err)
		content, startTime, readResult := fmt.Sprintf("%04d", round), time.Now(), make(chan error)
		require.NoError(t, file.WriteBytes(ctx, []byte(content), 0))
		go func() { readResult <- f.checkContent("report", content) }()
		time.Sleep(closeWait / 10)
		require.NoError(t, file.Close(ctx))
		isTimely := time.Since(startTime) < closeWait
		err = <-readResult
		if isTimely {
			require.NoError(t, err)
			timelyCount++
		}
	}
}

const networkDelay = time.Second

func TestOpenWaitsForACloseThatTheNetworkDelays(t *testing.T) {
	for _, openedName := range []string{"report", "link"} {
		t.Run(openedName, func(t *testing.T) {
			f := newFixture(t)
			f.writeFile("report", "old")
			if openedName == "link" {
				require.NoError(t, os.Link(f.getPath("report"), f.getPath("link")))
			}
			h := f.mountHost(0)
			awaitClose := h.holdClose("report")
			defer time.AfterFunc(networkDelay, h.Resume).Stop()
			if openedName == "link" {
				client := f.connectClient(f.cluster.Info.NFSAddresses[1])
				arguments := makeOpen("link", nfsv4.OPEN4_SHARE_ACCESS_READ)
				file, err := client.OpenFile(t.Context(), f.lookupPath(client, f.name), arguments)
				require.NoError(t, err)
				content, err := file.ReadBytes(t.Context(), 0, 10)
				require.NoError(t, compareContent("new", content, err))
			}
			f.requireContent(openedName, "new")
			awaitClose()
		})
	}
}

// holdClose writes "new" to name, which has "old", and returns once the link of h holds the CLOSE. It starts again if
// the host can have answered the callback that follows the commit by a quarter of the lease, which ends the wait.
func (h *host) holdClose(name string) (awaitClose func() string) {
	const minCallbackDelay = 5 * time.Second / 4
	for deadline := time.Now().Add(timeout); ; h.fixture.writeFile(name, "old") {
		h.runSource(fmt.Sprintf(`report = os.open(%q, os.O_WRONLY); os.write(report, b"new")`, name))
		startTime := time.Now()
		h.runSource(`os.fsync(report)`)
		// The encoding is that of CLOSE with its unused sequence number, and the start of the stateid of a first open.
		// A file handle can have the same bytes, so the commit precedes the marker.
		isHeld := h.PauseAt([]byte{0, 0, 0, byte(nfsv4.OP_CLOSE), 0, 0, 0, 0, 0, 0, 0, 1})
		awaitClose = h.startSource(`os.close(report)`)
		<-isHeld
		if time.Since(startTime) < minCallbackDelay {
			return awaitClose
		}
		require.True(h.fixture, time.Now().Before(deadline), "no CLOSE has followed its commit within %v", minCallbackDelay)
		h.Resume()
		awaitClose()
	}
}

// findLeaderIndex returns the index of the gateway that leads the shard of the directory of f.
func (f *fixture) findLeaderIndex() int {
	credentials, err := pki.LoadCredentials(f.cluster.Hosts[0].TLSDirectory)
	require.NoError(f, err)
	router := membership.NewRouter(f.cluster.Info.GetGatewayAddresses(), credentials, nil)
	defer router.Close()
	require.NoError(f, router.RefreshTopology(f.Context()))
	handle := f.lookupPath(f.connectClient(f.cluster.Info.NFSAddresses[0]), f.name)
	leader := router.Topology().Shards[model.InodeID(binary.BigEndian.Uint64(handle[2:])).Home()].Leader
	return slices.IndexFunc(f.cluster.Info.Gateways, func(node devcluster.NodeInfo) bool { return node.ID == int(leader) })
}

func TestOpenAtANewLeaderWaitsForADelayedClose(t *testing.T) {
	f := newClusterFixture(t, devcluster.Config{NFSExport: devcluster.LoopbackExport})
	f.writeFile("report", "old")
	f.writeFile("synced", "old")
	f.waitForHealthyNodes()
	leaderIndex := f.findLeaderIndex()
	h := f.mountHost((leaderIndex + 1) % len(f.cluster.Gateways))
	h.runSource(`
		synced = os.open("synced", os.O_WRONLY)
		os.write(synced, b"new")
		os.fsync(synced)`)
	awaitClose := h.holdClose("report")
	f.cluster.Gateways[leaderIndex].Kill()
	f.writeFile("other", "The shard has a leader again.")
	defer time.AfterFunc(networkDelay, h.Resume).Stop()
	f.requireContent("report", "new")
	awaitClose()
	f.requireContent("synced", "old")
}

// Linux flushes nothing at either call. The link holds the close, so that the open precedes it.
func TestOpenWaitsForTheCloseAfterAnUnlockOrARename(t *testing.T) {
	for name, source := range map[string]string{
		"unlock": `
		lock = open_rewrite("lock")
		fcntl.flock(lock, fcntl.LOCK_EX)
		report = open_rewrite("report")
		os.write(report, b"new")
		fcntl.flock(lock, fcntl.LOCK_UN)`,
		"rename": `
		report = open_rewrite("temporary")
		os.write(report, b"new")
		os.rename("temporary", "report")`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writeFile("report", "old")
			h, startTime := f.mountHost(0), time.Now()
			isHeld := h.PauseAt([]byte{0, 0, 0, 3, 'n', 'e', 'w', 0})
			awaitClose := h.startSource(defineOpens + source + "\n\t\tos.close(report)")
			<-isHeld
			defer time.AfterFunc(networkDelay, h.Resume).Stop()
			err := f.checkContent("report", "new")
			awaitClose()
			if time.Since(startTime) < 5*time.Second { // A round proves nothing if the machine delays its CLOSE further.
				require.NoError(t, err)
			}
		})
	}
}
