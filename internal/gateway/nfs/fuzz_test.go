package nfs

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/buildbarn/go-xdr/pkg/protocols/rpcv2"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/gateway/nfs/oncrpc"
)

func encodeRecord(f testing.TB, operations ...nfsv4.NfsArgop4) []byte {
	header := rpcv2.CallBody{
		Rpcvers: 2, Prog: programNumber, Vers: programVersion, Proc: procedureCompound,
		Cred: oncrpc.EncodeSystemAuth(&rpcv2.AuthsysParms{Machinename: "host", Gids: []uint32{1, 2}}),
	}
	record := &oncrpc.Buffer{Bytes: make([]byte, 12)}
	for _, part := range []io.WriterTo{&header,
		&nfsv4.Compound4args{Minorversion: minorVersion, Argarray: operations}} {
		_, err := part.WriteTo(record)
		require.NoError(f, err)
	}
	record.SetUint32(0, 1<<31|uint32(len(record.Bytes)-4))
	return record.Bytes
}

// FuzzRequest sends bytes to a server that has one session and no gateways. So it covers the records, the headers, the
// arguments of every operation, and the operations that need no file.
func FuzzRequest(f *testing.F) {
	sequence := &nfsv4.NfsArgop4_OP_SEQUENCE{Opsequence: nfsv4.Sequence4args{SaSequenceid: 1}}
	f.Add(encodeRecord(f, &nfsv4.NfsArgop4_OP_EXCHANGE_ID{
		OpexchangeId: nfsv4.ExchangeId4args{EiaStateProtect: &nfsv4.StateProtect4A_SP4_NONE{}},
	}))
	f.Add(encodeRecord(f, &nfsv4.NfsArgop4_OP_CREATE_SESSION{}))
	f.Add(encodeRecord(f, sequence, &nfsv4.NfsArgop4_OP_WRITE{Opwrite: nfsv4.Write4args{Data: []byte("data")}}))
	f.Add(encodeRecord(f, sequence, &nfsv4.NfsArgop4_OP_SETATTR{}))
	f.Add(encodeRecord(f, sequence, &nfsv4.NfsArgop4_OP_TEST_STATEID{}, &nfsv4.NfsArgop4_OP_DESTROY_SESSION{}))
	f.Add(bytes.Repeat(encodeRecord(f, sequence, &nfsv4.NfsArgop4_OP_RECLAIM_COMPLETE{}), 2))
	registerMetrics()
	f.Fuzz(func(t *testing.T, stream []byte) {
		program, reader := newProgramWithSession(t.Context()), bytes.NewReader(stream)
		for {
			var record, reply oncrpc.Buffer
			if oncrpc.ReadRecord(reader, &record) != nil || hasFileHandle(record.Bytes) {
				return
			}
			program.AnswerRecord(record.Bytes, &reply)
			requireWellFormed(t, record.Bytes, reply.Bytes[4:])
		}
	})
}

func newProgramWithSession(ctx context.Context) *oncrpc.Program {
	s := &Server{Gateway: Gateway{Router: membership.NewRouter(nil, nil, nil)},
		sessions: map[sessionID]*protocolSession{}}
	s.AwaitClusterID = func(context.Context) (uint64, error) { return 1, nil }
	conn := &connection{Conn: oncrpc.NewConn(nil), export: &export{}}
	owner := &client{server: s, export: conn.export, openTable: newOpenTable()}
	owner.takeover.Store(&takeover{})
	limits := nfsv4.ChannelAttrs4{CaMaxrequestsize: 4096, CaMaxresponsesize: 512, CaMaxoperations: 8, CaMaxrequests: 2}
	added := newSession(owner, &limits)
	added.id = sessionID{}
	s.clients, s.sessions[added.id] = map[uint64]*client{0: owner}, added
	return s.newProgram(ctx, conn)
}

// hasFileHandle reports whether record can have an operation that sets the root as the current file handle.
func hasFileHandle(record []byte) bool {
	return bytes.Contains(record, binary.BigEndian.AppendUint32(nil, uint32(nfsv4.OP_PUTROOTFH))) ||
		bytes.Contains(record, binary.BigEndian.AppendUint32(nil, uint32(nfsv4.OP_PUTPUBFH)))
}

func requireWellFormed(t *testing.T, request, reply []byte) {
	require.LessOrEqual(t, len(reply), 2*len(request)+1024)
	reader := bytes.NewReader(reply)
	_, err := new(rpcv2.RpcMsg).ReadFrom(reader)
	require.NoError(t, err)
	if reader.Len() > 0 {
		_, err = new(nfsv4.Compound4res).ReadFrom(reader)
		require.NoError(t, err)
		require.Zero(t, reader.Len())
	}
}
