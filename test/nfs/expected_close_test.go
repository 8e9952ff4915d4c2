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
