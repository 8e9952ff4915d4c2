package nfsclient

import (
	"bytes"
	"context"
	"io"
	"math"
	"strings"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/gateway/nfs/oncrpc"
)

// PutHandle returns the operation that makes handle the current one. nil stands for the root.
func PutHandle(handle []byte) nfsv4.NfsArgop4 {
	if handle == nil {
		return &nfsv4.NfsArgop4_OP_PUTROOTFH{}
	}
	return &nfsv4.NfsArgop4_OP_PUTFH{Opputfh: nfsv4.Putfh4args{Object: handle}}
}

func getHandle(result nfsv4.NfsResop4) []byte {
	return result.(*nfsv4.NfsResop4_OP_GETFH).Opgetfh.(*nfsv4.Getfh4res_NFS4_OK).Resok4.Object
}

// LookupPath returns the handle of path, which starts at directory.
func (c *Client) LookupPath(ctx context.Context, directory []byte, path string) ([]byte, error) {
	operations := []nfsv4.NfsArgop4{PutHandle(directory)}
	for name := range strings.SplitSeq(path, "/") {
		operations = append(operations, &nfsv4.NfsArgop4_OP_LOOKUP{Oplookup: nfsv4.Lookup4args{Objname: name}})
	}
	results, err := c.Call(ctx, append(operations, &nfsv4.NfsArgop4_OP_GETFH{})...)
	if err != nil {
		return nil, err
	}
	return getHandle(results[len(results)-1]), nil
}

// File is an open.
type File struct {
	Client  *Client
	Handle  []byte
	StateID nfsv4.Stateid4
}

// OpenFile sends OPEN with handle as the current one. arguments needs no Openhow for an existing file.
func (c *Client) OpenFile(ctx context.Context, handle []byte, arguments nfsv4.Open4args) (*File, error) {
	if arguments.Openhow == nil {
		arguments.Openhow = &nfsv4.Openflag4_default{}
	}
	results, err := c.Call(ctx, PutHandle(handle), &nfsv4.NfsArgop4_OP_OPEN{Opopen: arguments},
		&nfsv4.NfsArgop4_OP_GETFH{})
	if err != nil {
		return nil, err
	}
	opened := results[1].(*nfsv4.NfsResop4_OP_OPEN).Opopen.(*nfsv4.Open4res_NFS4_OK).Resok4
	return &File{c, getHandle(results[2]), opened.Stateid}, nil
}

// Call sends operation with the handle of f, and returns its result.
func (f *File) Call(ctx context.Context, operation nfsv4.NfsArgop4) (nfsv4.NfsResop4, error) {
	results, err := f.Client.Call(ctx, PutHandle(f.Handle), operation)
	if err != nil {
		return nil, err
	}
	return results[1], nil
}

// ReadBytes returns up to byteCount bytes from offset.
func (f *File) ReadBytes(ctx context.Context, offset uint64, byteCount uint32) (content []byte, err error) {
	err = f.VisitBytes(ctx, offset, byteCount, func(data []byte) { content = bytes.Clone(data) })
	return content, err
}

// VisitBytes is ReadBytes without a copy: data is valid during visit. The generated decoder would take more CPU than a
// server needs for the whole request.
func (f *File) VisitBytes(ctx context.Context, offset uint64, byteCount uint32, visit func(data []byte)) error {
	sequence := f.Client.TakeSlot()
	defer func() { f.Client.slots <- sequence.Opsequence }()
	read := &nfsv4.NfsArgop4_OP_READ{Opread: nfsv4.Read4args{Stateid: f.StateID, Offset: offset, Count: byteCount}}
	arguments := &nfsv4.Compound4args{Minorversion: 1, Argarray: []nfsv4.NfsArgop4{sequence, PutHandle(f.Handle), read}}
	return f.Client.rpc.Call(ctx, f.Client.header, arguments, readVisitor(visit))
}

// readVisitor decodes the reply to SEQUENCE, PUTFH and READ.
type readVisitor func(data []byte)

// ReadFrom implements io.ReaderFrom for the reader of oncrpc.Conn.Call.
func (visit readVisitor) ReadFrom(reader io.Reader) (int64, error) {
	// These precede the data: the results of SEQUENCE, those of PUTFH, and the header and the end flag of READ.
	const resultBytes = 44 + 8 + 12
	input := reader.(*oncrpc.Decoder)
	result := nfsv4.Nfsstat4(input.ReadUint32())
	if result != nfsv4.NFS4_OK {
		return 0, StatusError(result)
	}
	input.ReadOpaque(oncrpc.MaxRecordBytes) // the tag
	input.ReadUint32()                      // the number of results
	input.ReadFixed(resultBytes)
	data := input.ReadOpaque(oncrpc.MaxRecordBytes)
	if input.HasFailed || len(input.Bytes) > 0 {
		return 0, oncrpc.ErrMalformed
	}
	visit(data)
	return 0, nil
}

// WriteBytes makes data durable at offset.
func (f *File) WriteBytes(ctx context.Context, data []byte, offset uint64) error {
	arguments := nfsv4.Write4args{Stateid: f.StateID, Offset: offset, Stable: nfsv4.FILE_SYNC4, Data: data}
	_, err := f.Call(ctx, &nfsv4.NfsArgop4_OP_WRITE{Opwrite: arguments})
	return err
}

// LockFile takes the first lock of f, which is exclusive and covers every byte, and returns its stateid.
func (f *File) LockFile(ctx context.Context) (nfsv4.Stateid4, error) {
	locker := &nfsv4.Locker4_TRUE{OpenOwner: nfsv4.OpenToLockOwner4{OpenStateid: f.StateID}}
	arguments := nfsv4.Lock4args{Locktype: nfsv4.WRITE_LT, Length: math.MaxUint64, Locker: locker}
	result, err := f.Call(ctx, &nfsv4.NfsArgop4_OP_LOCK{Oplock: arguments})
	if err != nil {
		return nfsv4.Stateid4{}, err
	}
	return result.(*nfsv4.NfsResop4_OP_LOCK).Oplock.(*nfsv4.Lock4res_NFS4_OK).Resok4.LockStateid, nil
}

// Close ends the open.
func (f *File) Close(ctx context.Context) error {
	_, err := f.Call(ctx, &nfsv4.NfsArgop4_OP_CLOSE{Opclose: nfsv4.Close4args{OpenStateid: f.StateID}})
	return err
}
