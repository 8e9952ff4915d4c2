package nfs

import (
	"os"
	"slices"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/nfsclient"
)

// restartWithExport gives the second gateway export, and returns its address.
func (f *fixture) restartWithExport(export string) string {
	gateway := f.cluster.Gateways[1]
	gateway.Stop()
	gateway.Args[slices.Index(gateway.Args, "--nfs-export")+1] = export
	require.NoError(f, gateway.Restart(f.Context()))
	return f.cluster.Info.NFSAddresses[1]
}

func TestExportLimitsItsClients(t *testing.T) {
	f := newClusterFixture(t, devcluster.Config{NFSExport: devcluster.LoopbackExport})
	ctx, prefix := t.Context(), f.name+"/exported"
	for _, directory := range []string{"exported", "exported/moved", "outside"} {
		require.NoError(t, os.Mkdir(f.getPath(directory), 0o777))
		require.NoError(t, os.Chmod(f.getPath(directory), 0o777))
		f.writeFile(directory+"/file", directory)
	}
	f.writeFile("file", "in an ancestor")
	f.writeFile("exported/private", "secret")
	require.NoError(t, os.Chmod(f.getPath("exported/private"), 0o600))
	readOpen, writeOpen := makeOpen("file", nfsv4.OPEN4_SHARE_ACCESS_READ),
		makeOpen("file", nfsv4.OPEN4_SHARE_ACCESS_BOTH)

	client := f.connectClient(f.restartWithExport("127.0.0.1 any-port prefix=" + prefix))
	file, err := client.OpenFile(ctx, nil, readOpen)
	require.NoError(t, err)
	content, err := file.ReadBytes(ctx, 0, 100)
	require.NoError(t, compareContent("exported", content, err))
	_, err = client.OpenFile(ctx, nil, makeOpen("private", nfsv4.OPEN4_SHARE_ACCESS_READ))
	requireStatus(t, nfsv4.NFS4ERR_ACCESS, err)
	_, err = client.Call(ctx, nfsclient.PutHandle(nil), &nfsv4.NfsArgop4_OP_LOOKUPP{})
	requireStatus(t, nfsv4.NFS4ERR_NOENT, err)

	// These handles are real ones, from a gateway that exports everything.
	unlimited := f.connectClient(f.cluster.Info.NFSAddresses[0])
	handles := [][]byte{f.lookupPath(client, "moved"), f.lookupPath(client, "moved/file")}
	require.NoError(t, os.Rename(f.getPath("exported/moved"), f.getPath("outside/moved")))
	for _, path := range []string{"", "/file", "/outside", "/outside/file"} {
		handles = append(handles, f.lookupPath(unlimited, f.name+path))
	}
	getSize := &nfsv4.NfsArgop4_OP_GETATTR{Opgetattr: nfsv4.Getattr4args{AttrRequest: []uint32{1 << nfsv4.FATTR4_SIZE}}}
	for _, handle := range handles {
		_, err = client.Call(ctx, nfsclient.PutHandle(handle), getSize)
		requireStatus(t, nfsv4.NFS4ERR_STALE, err)
		for _, operation := range []nfsv4.NfsArgop4{
			&nfsv4.NfsArgop4_OP_READ{Opread: nfsv4.Read4args{Count: 100}},
			&nfsv4.NfsArgop4_OP_WRITE{Opwrite: nfsv4.Write4args{Data: []byte("x")}},
			&nfsv4.NfsArgop4_OP_READDIR{Opreaddir: nfsv4.Readdir4args{Maxcount: 4096}},
			&nfsv4.NfsArgop4_OP_LOOKUPP{}, makeRemoval("file"),
		} {
			_, err = client.Call(ctx, nfsclient.PutHandle(handle), operation)
			require.ErrorAs(t, err, new(nfsclient.StatusError))
		}
	}

	client = f.connectClient(f.restartWithExport("127.0.0.1 any-port read-only no-root-squash prefix=" + prefix))
	_, err = client.OpenFile(ctx, nil, makeOpen("private", nfsv4.OPEN4_SHARE_ACCESS_READ))
	require.NoError(t, err)
	_, err = client.OpenFile(ctx, nil, writeOpen)
	requireStatus(t, nfsv4.NFS4ERR_ROFS, err)
	_, err = client.Call(ctx, nfsclient.PutHandle(nil), makeRemoval("file"))
	requireStatus(t, nfsv4.NFS4ERR_ROFS, err)

	_, err = nfsclient.Connect(ctx, f.restartWithExport("127.0.0.2 any-port"))
	require.ErrorContains(t, err, "the call was denied")
	require.Contains(t, f.cluster.Gateways[1].ReadLogTail(100), "no --nfs-export lists address 127.0.0.1")
}

func TestTakeoverSucceedsWhileThePrefixHasNoKey(t *testing.T) {
	f := newClusterFixture(t, devcluster.Config{NFSExport: devcluster.LoopbackExport})
	ctx, owner := t.Context(), nfsv4.ClientOwner4{CoOwnerid: []byte(f.name)}
	earlier := f.moveClient(nil, owner, 0)
	address := f.restartWithExport("127.0.0.1 any-port no-root-squash prefix=" + f.name + "/inbox")
	_, err := nfsclient.Connect(ctx, address)
	requireStatus(t, nfsv4.NFS4ERR_SERVERFAULT, err)

	later := f.moveClient(earlier, owner, 1)
	creation := nfsv4.Create4args{Objtype: &nfsv4.Createtype4_NF4DIR{}, Objname: "result"}
	_, err = later.Call(ctx, nfsclient.PutHandle(nil), &nfsv4.NfsArgop4_OP_CREATE{Opcreate: creation})
	require.NoError(t, err)
	f.waitUntil(func() error {
		_, err := os.Stat(f.getPath("inbox/result"))
		return err
	})
}
