package nfs

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/nfsclient"
)

func TestRenameOntoAnOpenFileIsAtomic(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "version")
	h := f.mountHost(0)
	done, readResult := make(chan struct{}), make(chan error, 1)
	go func() {
		for {
			select {
			case <-done:
				readResult <- nil
				return
			default:
			}
			_, err := os.Stat(f.getPath("report"))
			if err != nil {
				readResult <- err
				return
			}
		}
	}()
	_, err := h.trySource(`
		for _ in range(10):
			with open("report") as reader:
				write_file("report.new", "version")
				os.rename("report.new", "report")
				assert_equal(reader.read(), "version")`)
	close(done)
	require.NoError(t, <-readResult)
	require.NoError(t, err)
	h.runSource(`
		reader = open("report")
		os.unlink("report")`)
	require.NoFileExists(t, f.getPath("report"))
}

func TestSillyRenameWithoutAReplacementRemovesTheFile(t *testing.T) {
	f := newFixture(t)
	ctx := t.Context()
	for _, kernel := range []string{"Linux 5.10.0", "Linux 6.1.0"} {
		f.writeFile("report", "content")
		info, err := os.Stat(f.getPath("report"))
		require.NoError(t, err)
		conn, err := nfsclient.Dial(ctx, f.cluster.Info.NFSAddresses[0])
		require.NoError(t, err)
		t.Cleanup(conn.Close)
		conn.Implementation = kernel
		client, err := conn.CreateSession(ctx, nfsv4.ClientOwner4{CoOwnerid: []byte(f.name + kernel)})
		require.NoError(t, err)
		directory := f.lookupPath(client, f.name)
		_, err = client.OpenFile(ctx, directory, makeOpen("report", nfsv4.OPEN4_SHARE_ACCESS_READ))
		require.NoError(t, err)
		sillyName := fmt.Sprintf(".nfs%016x00000001", info.Sys().(*syscall.Stat_t).Ino)
		_, err = client.Call(ctx, nfsclient.PutHandle(directory), &nfsv4.NfsArgop4_OP_SAVEFH{},
			&nfsv4.NfsArgop4_OP_RENAME{Oprename: nfsv4.Rename4args{Oldname: "report", Newname: sillyName}})
		require.NoError(t, err)
		if kernel == "Linux 6.1.0" { // Its own lookup waits for the removal.
			_, err = client.LookupPath(ctx, directory, "report")
			requireStatus(t, nfsv4.NFS4ERR_NOENT, err)
		}
		entries, err := os.ReadDir(f.fusePath)
		require.NoError(t, err)
		require.Empty(t, entries)
	}
}
