package nfs

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/testing/nfsclient"
)

func requireStatus(t testing.TB, expected nfsv4.Nfsstat4, err error) {
	t.Helper()
	require.ErrorIs(t, err, nfsclient.StatusError(expected))
}

func (f *fixture) connectClient(address string) *nfsclient.Client {
	f.Helper()
	client, err := nfsclient.Connect(f.Context(), address)
	require.NoError(f, err)
	f.Cleanup(client.Close)
	return client
}

func (f *fixture) lookupPath(client *nfsclient.Client, path string) []byte {
	f.Helper()
	handle, err := client.LookupPath(f.Context(), nil, path)
	require.NoError(f, err)
	return handle
}

func makeOpen(name string, access uint32) nfsv4.Open4args {
	return nfsv4.Open4args{ShareAccess: access, Claim: &nfsv4.OpenClaim4_CLAIM_NULL{File: name}}
}

func makeRemoval(name string) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_REMOVE{Opremove: nfsv4.Remove4args{Target: name}}
}

func TestRepeatedRequestRunsOnce(t *testing.T) {
	f := newFixture(t)
	ctx, client := t.Context(), f.connectClient(f.cluster.Info.NFSAddresses[0])
	f.writeFile("removed", "first")
	f.writeFile("large", string(make([]byte, 100_000)))
	directory, sequence := f.lookupPath(client, f.name), client.TakeSlot()
	request := []nfsv4.NfsArgop4{sequence, nfsclient.PutHandle(directory), makeRemoval("removed")}
	first, err := client.Send(ctx, request...)
	require.NoError(t, err)

	f.writeFile("removed", "second")
	reconnected, err := nfsclient.Dial(ctx, f.cluster.Info.NFSAddresses[0])
	require.NoError(t, err)
	defer reconnected.Close()
	repeated, err := reconnected.Send(ctx, request...)
	require.NoError(t, err)
	require.Equal(t, first, repeated)
	f.requireContent("removed", "second")

	_, err = client.Send(ctx, sequence, nfsclient.PutHandle(directory), makeRemoval("large"))
	requireStatus(t, nfsv4.NFS4ERR_SEQ_FALSE_RETRY, err)
	sequence.Opsequence.SaSequenceid += 2
	_, err = client.Send(ctx, sequence)
	requireStatus(t, nfsv4.NFS4ERR_SEQ_MISORDERED, err)

	read := &nfsv4.NfsArgop4_OP_READ{Opread: nfsv4.Read4args{Count: 100_000}}
	request = []nfsv4.NfsArgop4{client.TakeSlot(), nfsclient.PutHandle(f.lookupPath(client, f.name+"/large")), read}
	_, err = client.Send(ctx, request...)
	require.NoError(t, err)
	_, err = client.Send(ctx, request...)
	requireStatus(t, nfsv4.NFS4ERR_RETRY_UNCACHED_REP, err)
}

func TestRebootOfAClientKeepsItsCommittedWritesAsACopy(t *testing.T) {
	f := newFixture(t)
	f.writeFile("report", "previous")
	ctx, owner := t.Context(), nfsv4.ClientOwner4{CoOwnerid: []byte(f.name)}
	conn, err := nfsclient.Dial(ctx, f.cluster.Info.NFSAddresses[1])
	require.NoError(t, err)
	defer conn.Close()
	client, err := conn.CreateSession(ctx, owner)
	require.NoError(t, err)
	file, err := client.OpenFile(ctx, f.lookupPath(client, f.name), makeOpen("report", nfsv4.OPEN4_SHARE_ACCESS_BOTH))
	require.NoError(t, err)
	require.NoError(t, file.WriteBytes(ctx, []byte("half"), 0))

	owner.CoVerifier[0]++
	_, err = conn.CreateSession(ctx, owner)
	require.NoError(t, err)
	requireStatus(t, nfsv4.NFS4ERR_BADSESSION, file.Close(ctx))
	f.waitForConflictCopy("halfious")
	f.requireContent("report", "previous")
}

func TestInvalidRequestsGetTheirStatus(t *testing.T) {
	f := newFixture(t)
	f.writeFile("file", "content")
	ctx, client := t.Context(), f.connectClient(f.cluster.Info.NFSAddresses[2])
	root, directory := nfsclient.PutHandle(nil), f.lookupPath(client, f.name)
	for expected, operations := range map[nfsv4.Nfsstat4][]nfsv4.NfsArgop4{
		nfsv4.NFS4ERR_NOFILEHANDLE: {&nfsv4.NfsArgop4_OP_GETFH{}},
		nfsv4.NFS4ERR_BADHANDLE:    {nfsclient.PutHandle([]byte("no handle"))},
		nfsv4.NFS4ERR_BADNAME:      {root, makeRemoval("..")},
		nfsv4.NFS4ERR_NOENT:        {root, &nfsv4.NfsArgop4_OP_LOOKUPP{}},
		nfsv4.NFS4ERR_ISDIR:        {root, &nfsv4.NfsArgop4_OP_READ{}},
		nfsv4.NFS4ERR_NOTSUPP:      {root, &nfsv4.NfsArgop4_OP_OPENATTR{}},
		nfsv4.NFS4ERR_OP_ILLEGAL:   {root, &nfsv4.NfsArgop4_OP_ALLOCATE{}},
		nfsv4.NFS4ERR_SEQUENCE_POS: {client.TakeSlot()},
	} {
		_, err := client.Call(ctx, operations...)
		requireStatus(t, expected, err)
	}
	_, err := client.Send(ctx, root)
	requireStatus(t, nfsv4.NFS4ERR_OP_NOT_IN_SESSION, err)
	_, err = client.Send(ctx,
		append([]nfsv4.NfsArgop4{client.TakeSlot()}, slices.Repeat([]nfsv4.NfsArgop4{root}, 100)...)...)
	requireStatus(t, nfsv4.NFS4ERR_TOO_MANY_OPS, err)
	_, err = client.SendEncoded(ctx, &nfsv4.Compound4args{Minorversion: 2})
	requireStatus(t, nfsv4.NFS4ERR_MINOR_VERS_MISMATCH, err)
	_, err = client.SendEncoded(ctx, bytes.NewReader([]byte{0, 0, 0, 9}))
	require.ErrorContains(t, err, "accept_stat 4")

	file, err := client.OpenFile(ctx, directory, makeOpen("file", nfsv4.OPEN4_SHARE_ACCESS_READ))
	require.NoError(t, err)
	requireStatus(t, nfsv4.NFS4ERR_OPENMODE, file.WriteBytes(ctx, []byte("x"), 0))
	require.NoError(t, file.Close(ctx))
	_, err = file.ReadBytes(ctx, 0, 1)
	requireStatus(t, nfsv4.NFS4ERR_BAD_STATEID, err)
}

func TestOversizedRecordEndsItsConnectionBeforeItsBody(t *testing.T) {
	f := newFixture(t)
	socket, err := net.Dial("tcp", f.cluster.Info.NFSAddresses[0])
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(timeout)))
	require.NoError(t, binary.Write(socket, binary.BigEndian, uint32(1<<31|2<<20)))
	_, err = io.ReadAll(socket)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestHandleOfADirectoryThatNeverExistedIsStale(t *testing.T) {
	f := newFixture(t)
	f.writeFile("file", "content")
	client := f.connectClient(f.cluster.Info.NFSAddresses[0])
	// The offset is that of the directory's id in each kind of handle.
	for path, offset := range map[string]int{f.name: 2, f.name + "/file": 10} {
		handle := f.lookupPath(client, path)
		fields, checksum := handle[:len(handle)-4], handle[len(handle)-4:]
		clusterPart := binary.BigEndian.Uint32(checksum) ^ uint32(xxhash.Sum64(fields))
		id := model.InodeID(binary.BigEndian.Uint64(fields[offset:]))
		binary.BigEndian.PutUint64(fields[offset:], uint64(model.MakeInodeID(id.Home(), id.Allocator(), 1<<30)))
		binary.BigEndian.PutUint32(checksum, clusterPart^uint32(xxhash.Sum64(fields)))
		_, err := client.Call(t.Context(), nfsclient.PutHandle(handle), &nfsv4.NfsArgop4_OP_ACCESS{})
		requireStatus(t, nfsv4.NFS4ERR_STALE, err)
	}
}
