package recovery_test

import (
	"context"
	"encoding/binary"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/testing/nfsclient"
)

type nfsOperation func(ctx context.Context, client *nfsclient.Client, directory []byte) error

// nfsOperations are claimOperations for an NFS host.
var nfsOperations = []struct {
	run   nfsOperation
	check string
}{
	{callInDirectory(&nfsv4.NfsArgop4_OP_REMOVE{Opremove: nfsv4.Remove4args{Target: "scan"}}), "test ! -e scan"},
	{callInDirectory(&nfsv4.NfsArgop4_OP_REMOVE{Opremove: nfsv4.Remove4args{Target: "notes"}}), "test ! -e notes"},
	{changeMode("notes", 0o700), `test "$(stat -c %a notes)" = 700`},
	{changeMode("scan", 0o600), `test "$(stat -c %a scan)" = 600`},
	{callInDirectory(&nfsv4.NfsArgop4_OP_CREATE{Opcreate: nfsv4.Create4args{
		Objtype: &nfsv4.Createtype4_NF4DIR{}, Objname: "created", Createattrs: encodeMode(0o700),
	}}), `test "$(stat -c %a created)" = 700`},
	{callInDirectory(&nfsv4.NfsArgop4_OP_SAVEFH{},
		&nfsv4.NfsArgop4_OP_RENAME{Oprename: nfsv4.Rename4args{Oldname: "scan", Newname: "moved"}},
	), "test ! -e scan && grep -q saved moved"},
	{writeWithoutClose, "grep -q durable scan*"},
}

func encodeMode(mode uint32) nfsv4.Fattr4 {
	return nfsv4.Fattr4{
		Attrmask: []uint32{0, 1 << (nfsv4.FATTR4_MODE - 32)}, AttrVals: binary.BigEndian.AppendUint32(nil, mode),
	}
}

func callInDirectory(operations ...nfsv4.NfsArgop4) nfsOperation {
	return func(ctx context.Context, client *nfsclient.Client, directory []byte) error {
		_, err := client.Call(ctx, append([]nfsv4.NfsArgop4{nfsclient.PutHandle(directory)}, operations...)...)
		return err
	}
}

func changeMode(name string, mode uint32) nfsOperation {
	return callInDirectory(&nfsv4.NfsArgop4_OP_LOOKUP{Oplookup: nfsv4.Lookup4args{Objname: name}},
		&nfsv4.NfsArgop4_OP_SETATTR{Opsetattr: nfsv4.Setattr4args{ObjAttributes: encodeMode(mode)}})
}

func writeWithoutClose(ctx context.Context, client *nfsclient.Client, directory []byte) error {
	file, err := client.OpenFile(ctx, directory, nfsv4.Open4args{
		ShareAccess: nfsv4.OPEN4_SHARE_ACCESS_BOTH, Claim: &nfsv4.OpenClaim4_CLAIM_NULL{File: "scan"},
	})
	if err != nil {
		return err
	}
	return file.WriteBytes(ctx, []byte("durable"), 0)
}

// runNFSOperation runs operation as a new host of the gateway at address, which then falls silent.
func runNFSOperation(ctx context.Context, address, directory string, operation nfsOperation) error {
	client, err := nfsclient.Connect(ctx, address)
	if err != nil {
		return err
	}
	defer client.Close()
	handle, err := client.LookupPath(ctx, nil, directory)
	if err != nil {
		return err
	}
	return operation(ctx, client, handle)
}
