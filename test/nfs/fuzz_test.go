package nfs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/nfsclient"
)

func encodeAll(t *testing.T, parts ...io.WriterTo) []byte {
	var encoded bytes.Buffer
	for _, part := range parts {
		_, err := part.WriteTo(&encoded)
		require.NoError(t, err)
	}
	return encoded.Bytes()
}

// listValidOperations returns one operation of most kinds, for file or for a directory.
func listValidOperations(file *nfsclient.File) []nfsv4.NfsArgop4 {
	size := nfsv4.Fattr4{Attrmask: []uint32{1 << nfsv4.FATTR4_SIZE, 1 << (nfsv4.FATTR4_MODE - 32)},
		AttrVals: make([]byte, 12)}
	allAttributes := []uint32{0xffffffff, 0xffbeffff, 0xffffffff}
	creation := makeOpen("created", nfsv4.OPEN4_SHARE_ACCESS_BOTH)
	creation.Openhow = &nfsv4.Openflag4_OPEN4_CREATE{How: &nfsv4.Createhow4_UNCHECKED4{Createattrs: size}}
	symlink := &nfsv4.Createtype4_NF4LNK{Linkdata: []byte("x")}
	locker := &nfsv4.Locker4_TRUE{OpenOwner: nfsv4.OpenToLockOwner4{OpenStateid: file.StateID}}
	return []nfsv4.NfsArgop4{
		&nfsv4.NfsArgop4_OP_GETATTR{Opgetattr: nfsv4.Getattr4args{AttrRequest: allAttributes}},
		&nfsv4.NfsArgop4_OP_READDIR{Opreaddir: nfsv4.Readdir4args{Maxcount: 4096, AttrRequest: allAttributes}},
		&nfsv4.NfsArgop4_OP_SETATTR{Opsetattr: nfsv4.Setattr4args{Stateid: file.StateID, ObjAttributes: size}},
		&nfsv4.NfsArgop4_OP_VERIFY{Opverify: nfsv4.Verify4args{ObjAttributes: size}},
		&nfsv4.NfsArgop4_OP_READ{Opread: nfsv4.Read4args{Stateid: file.StateID, Count: 100}},
		&nfsv4.NfsArgop4_OP_WRITE{Opwrite: nfsv4.Write4args{Stateid: file.StateID, Data: []byte("data")}},
		&nfsv4.NfsArgop4_OP_LOCK{Oplock: nfsv4.Lock4args{Locktype: nfsv4.WRITEW_LT, Length: 5, Locker: locker}},
		&nfsv4.NfsArgop4_OP_LOCKT{Oplockt: nfsv4.Lockt4args{Locktype: nfsv4.READ_LT, Length: 5}},
		&nfsv4.NfsArgop4_OP_LOCKU{Oplocku: nfsv4.Locku4args{Locktype: nfsv4.READ_LT,
			LockStateid: nfsv4.Stateid4{Seqid: 1}, Length: 5}},
		&nfsv4.NfsArgop4_OP_OPEN{Opopen: creation},
		&nfsv4.NfsArgop4_OP_CLOSE{Opclose: nfsv4.Close4args{OpenStateid: nfsv4.Stateid4{Seqid: 1}}},
		&nfsv4.NfsArgop4_OP_CREATE{Opcreate: nfsv4.Create4args{Objtype: symlink, Objname: "link"}},
		&nfsv4.NfsArgop4_OP_RENAME{Oprename: nfsv4.Rename4args{Oldname: "link", Newname: "created"}},
		&nfsv4.NfsArgop4_OP_LINK{Oplink: nfsv4.Link4args{Newname: "link"}},
		&nfsv4.NfsArgop4_OP_LOOKUP{Oplookup: nfsv4.Lookup4args{Objname: "created"}},
		&nfsv4.NfsArgop4_OP_ACCESS{}, &nfsv4.NfsArgop4_OP_COMMIT{}, &nfsv4.NfsArgop4_OP_READLINK{},
		&nfsv4.NfsArgop4_OP_LOOKUPP{}, &nfsv4.NfsArgop4_OP_RESTOREFH{}, &nfsv4.NfsArgop4_OP_FREE_STATEID{},
		&nfsv4.NfsArgop4_OP_SECINFO_NO_NAME{}, makeRemoval("created"),
	}
}

// The fuzz test of package nfs covers the parser. This one reaches the operations, which need a cluster.
func TestDamagedRequestsGetWellFormedReplies(t *testing.T) {
	f := newClusterFixture(t, devcluster.Config{Gateways: 1, NFSExport: devcluster.LoopbackExport})
	f.writeFile("file", "content")
	ctx, client := t.Context(), f.connectClient(f.cluster.Info.NFSAddresses[0])
	directory := f.lookupPath(client, f.name)
	file, err := client.OpenFile(ctx, directory, makeOpen("file", nfsv4.OPEN4_SHARE_ACCESS_BOTH))
	require.NoError(t, err)
	random, valid, sequence := rand.New(rand.NewPCG(1, 1)), listValidOperations(file), client.TakeSlot()
	handles := [][]byte{directory, file.Handle}
	pickHandle := func() nfsv4.NfsArgop4 { return nfsclient.PutHandle(handles[random.IntN(len(handles))]) }
	for range 2000 {
		body := encodeAll(t, pickHandle(), &nfsv4.NfsArgop4_OP_SAVEFH{}, pickHandle(),
			valid[random.IntN(len(valid))], valid[random.IntN(len(valid))])
		for range random.IntN(3) {
			body[random.IntN(len(body))] = []byte{0, 1, 0x7f, 0xff, byte(random.Uint32())}[random.IntN(5)]
		}
		if random.IntN(10) == 0 {
			body = body[:random.IntN(len(body))]
		}
		header := binary.BigEndian.AppendUint32([]byte{0, 0, 0, 0, 0, 0, 0, 1}, 6)
		results, err := client.SendEncoded(ctx, bytes.NewReader(slices.Concat(header, encodeAll(t, sequence), body)))
		require.True(t, err == nil || errors.As(err, new(nfsclient.StatusError)), "request %x: %v", body, err)
		require.GreaterOrEqual(t, len(results), 2, "request %x", body)
		sequence.Opsequence.SaSequenceid++
	}
}
