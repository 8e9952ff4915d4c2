package nfs

import (
	"fmt"
	"testing"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"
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

func TestOpenWaitsForACloseThatTheNetworkDelays(t *testing.T) {
	const networkDelay = time.Second
	f := newFixture(t)
	f.writeFile("report", "old")
	h := f.mountHost(0)
	h.runSource(`
		report = os.open("report", os.O_WRONLY)
		os.write(report, b"new")`)
	// The encoding is that of CLOSE with its unused sequence number, and the start of the stateid of a first open.
	isHeld := h.PauseAt([]byte{0, 0, 0, byte(nfsv4.OP_CLOSE), 0, 0, 0, 0, 0, 0, 0, 1})
	await := h.startSource(`os.close(report)`)
	<-isHeld
	defer time.AfterFunc(networkDelay, h.Resume).Stop()
	f.requireContent("report", "new")
	await()
}
