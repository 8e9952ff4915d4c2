package nfs

import (
	"bytes"
	"testing"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"
)

// The requests are those of Linux for one open, whose process stalls before its last attempt. Another process looks the
// name up meanwhile.
func TestLastAttemptOfAnOpenSucceedsHoweverLateItComes(t *testing.T) {
	const stallDuration = 1500 * time.Millisecond
	byHandle := nfsv4.Open4args{ShareAccess: nfsv4.OPEN4_SHARE_ACCESS_READ, Claim: &nfsv4.OpenClaim4_CLAIM_FH{}}
	for name, hasWriter := range map[string]bool{"under PUTs": false, "beside a writer": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.importObject("scan", "first")
			ctx, client := t.Context(), f.connectClient(f.cluster.Info.NFSAddresses[0])
			directory, path := f.lookupPath(client, f.name), f.name+"/scan"
			replaceFile := func(body string) {
				if !hasWriter {
					f.importObject("scan", body)
				}
			}
			if hasWriter {
				_, err := client.OpenFile(ctx, directory, makeOpen("scan", nfsv4.OPEN4_SHARE_ACCESS_WRITE))
				require.NoError(t, err)
			}
			cached := f.lookupPath(client, path)
			replaceFile("second")
			_, err := client.OpenFile(ctx, cached, byHandle)
			requireStatus(t, nfsv4.NFS4ERR_STALE, err)
			if !hasWriter { // The open of a third process looks like the last attempt.
				_, err = client.OpenFile(ctx, directory, makeOpen("scan", nfsv4.OPEN4_SHARE_ACCESS_READ))
				require.NoError(t, err)
			}

			time.Sleep(stallDuration)
			cached = f.lookupPath(client, path)
			isRevalidated := bytes.Equal(cached, f.lookupPath(client, path))
			replaceFile("third")
			if isRevalidated {
				_, err = client.OpenFile(ctx, cached, byHandle)
			} else {
				_, err = client.OpenFile(ctx, directory, makeOpen("scan", nfsv4.OPEN4_SHARE_ACCESS_READ))
			}
			require.NoError(t, err)
		})
	}
}

// Linux flushes a writer's cached pages for a stat of the name only if the name has that writer's handle.
func TestStatShowsTheCachedWritesOfAFileThatAReaderHasOpened(t *testing.T) {
	f := newFixture(t)
	f.writeFile("log", "start")
	f.mountHost(0).runSource(`
		log, expected_size = os.open("log", os.O_WRONLY | os.O_APPEND), 5
		assert_equal(read_file("log"), "start")
		while True:
			expected_size += os.write(log, b"line")
			if os.stat("log").st_size == expected_size:
				break
			time.sleep(0.1)`)
}
