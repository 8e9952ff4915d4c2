package nfs

import (
	"os"
	"sync"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/nfsclient"
)

func makeReservingOpen(name string, access, deny uint32) nfsv4.Open4args {
	arguments := makeOpen(name, access)
	arguments.ShareDeny = deny
	return arguments
}

func TestShareReservationsExcludeOpensOnEveryGateway(t *testing.T) {
	const read, write = nfsv4.OPEN4_SHARE_ACCESS_READ, nfsv4.OPEN4_SHARE_ACCESS_WRITE
	f := newFixture(t)
	f.writeFile("report", "content")
	h, ctx := f.mountHost(0), t.Context()
	h.runSource(`report = os.open("report", os.O_WRONLY)`)
	holder := f.connectClient(f.cluster.Info.NFSAddresses[1])
	directory := f.lookupPath(holder, f.name)
	_, err := holder.OpenFile(ctx, directory, makeReservingOpen("report", read, nfsv4.OPEN4_SHARE_DENY_WRITE))
	requireStatus(t, nfsv4.NFS4ERR_SHARE_DENIED, err)
	h.runSource(`os.close(report); os.close(os.open("report", os.O_RDWR))`)

	// A client that sends nothing while the guest runs can lose its lease.
	holder, other := f.connectClient(f.cluster.Info.NFSAddresses[1]), f.connectClient(f.cluster.Info.NFSAddresses[2])
	var held *nfsclient.File
	f.waitUntil(func() error { // Linux can send its CLOSE late.
		held, err = holder.OpenFile(ctx, directory, makeReservingOpen("report", read, nfsv4.OPEN4_SHARE_DENY_BOTH))
		return err
	})
	require.NoError(t, os.Rename(f.getPath("report"), f.getPath("renamed")))
	_, err = other.OpenFile(ctx, directory, makeOpen("renamed", read))
	requireStatus(t, nfsv4.NFS4ERR_SHARE_DENIED, err)
	anonymous := &nfsclient.File{Client: other, Handle: f.lookupPath(other, f.name+"/renamed")}
	requireStatus(t, nfsv4.NFS4ERR_LOCKED, anonymous.WriteBytes(ctx, []byte("x"), 0))

	_, err = held.Call(ctx, &nfsv4.NfsArgop4_OP_OPEN_DOWNGRADE{OpopenDowngrade: nfsv4.OpenDowngrade4args{
		OpenStateid: held.StateID, ShareAccess: read, ShareDeny: nfsv4.OPEN4_SHARE_DENY_WRITE,
	}})
	require.NoError(t, err)
	held.StateID.Seqid = 0
	_, err = other.OpenFile(ctx, directory, makeOpen("renamed", read))
	require.NoError(t, err)
	_, err = other.OpenFile(ctx, directory, makeOpen("renamed", write))
	requireStatus(t, nfsv4.NFS4ERR_SHARE_DENIED, err)
	require.NoError(t, held.Close(ctx))
	h.runSource(`write_file("renamed", "new")`)
}

func TestShareReservationLastsAcrossATakeoverOnlyIfReclaimed(t *testing.T) {
	const read = nfsv4.OPEN4_SHARE_ACCESS_READ
	f := newFixture(t)
	ctx, owner := t.Context(), nfsv4.ClientOwner4{CoOwnerid: []byte(f.name)}
	handles := map[string][]byte{}
	f.writeFile("reclaimed", "content")
	f.writeFile("closed", "content")
	earlier, other := f.moveClient(nil, owner, 0), f.connectClient(f.cluster.Info.NFSAddresses[2])
	directory := f.lookupPath(earlier, f.name)
	for _, name := range []string{"reclaimed", "closed"} {
		file, err := earlier.OpenFile(ctx, directory, makeReservingOpen(name, read, nfsv4.OPEN4_SHARE_DENY_WRITE))
		require.NoError(t, err)
		handles[name] = file.Handle
	}
	later := f.moveClient(earlier, owner, 1)
	reclaim := makeReservingOpen("", read, nfsv4.OPEN4_SHARE_DENY_WRITE)
	reclaim.Claim = &nfsv4.OpenClaim4_CLAIM_PREVIOUS{}
	_, err := later.OpenFile(ctx, handles["reclaimed"], reclaim)
	require.NoError(t, err)
	_, err = other.OpenFile(ctx, directory, makeOpen("closed", nfsv4.OPEN4_SHARE_ACCESS_WRITE))
	requireStatus(t, nfsv4.NFS4ERR_SHARE_DENIED, err)
	_, err = later.Call(ctx, &nfsv4.NfsArgop4_OP_RECLAIM_COMPLETE{})
	require.NoError(t, err)
	_, err = other.OpenFile(ctx, directory, makeOpen("closed", nfsv4.OPEN4_SHARE_ACCESS_WRITE))
	require.NoError(t, err)
	_, err = other.OpenFile(ctx, directory, makeOpen("reclaimed", nfsv4.OPEN4_SHARE_ACCESS_WRITE))
	requireStatus(t, nfsv4.NFS4ERR_SHARE_DENIED, err)
}

func TestExactlyOneOfConflictingShareReservationsIsGranted(t *testing.T) {
	const roundCount = 40
	f := newFixture(t)
	f.writeFile("report", "content")
	var clients []*nfsclient.Client
	for _, address := range f.cluster.Info.NFSAddresses {
		client := f.connectClient(address)
		clients = append(clients, client, client)
	}
	directory := f.lookupPath(clients[0], f.name)
	for round := range roundCount {
		files, errs := make([]*nfsclient.File, len(clients)), make([]error, len(clients))
		var opens sync.WaitGroup
		for index, client := range clients {
			arguments := makeReservingOpen("report", nfsv4.OPEN4_SHARE_ACCESS_READ, nfsv4.OPEN4_SHARE_DENY_BOTH)
			arguments.Owner.Owner = []byte{byte(index)}
			if index == round%(2*len(clients)) { // Half of the rounds also have an open without a reservation.
				arguments.ShareDeny = nfsv4.OPEN4_SHARE_DENY_NONE
			}
			opens.Go(func() { files[index], errs[index] = client.OpenFile(t.Context(), directory, arguments) })
		}
		opens.Wait()
		grantCount := 0
		for index, err := range errs {
			if err != nil {
				requireStatus(t, nfsv4.NFS4ERR_SHARE_DENIED, err)
				continue
			}
			grantCount++
			require.NoError(t, files[index].Close(t.Context()))
		}
		require.Equal(t, 1, grantCount, "round %d", round)
	}
}
