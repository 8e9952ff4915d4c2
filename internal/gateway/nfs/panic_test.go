package nfs

import (
	"bytes"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/buildbarn/go-xdr/pkg/protocols/rpcv2"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/nfs/oncrpc"
)

// The client of this server has no core, so a lookup dereferences nil.
func TestPanicFailsOnlyItsRequest(t *testing.T) {
	registerMetrics()
	program := newProgramWithSession(t.Context())
	sendRequest := func(sequenceID uint32, operations ...nfsv4.NfsArgop4) nfsv4.Nfsstat4 {
		sequence := &nfsv4.NfsArgop4_OP_SEQUENCE{Opsequence: nfsv4.Sequence4args{SaSequenceid: sequenceID}}
		var reply oncrpc.Buffer
		program.AnswerRecord(encodeRecord(t, append([]nfsv4.NfsArgop4{sequence}, operations...)...)[4:], &reply)
		reader := bytes.NewReader(reply.Bytes[4:])
		_, err := new(rpcv2.RpcMsg).ReadFrom(reader)
		require.NoError(t, err)
		var results nfsv4.Compound4res
		_, err = results.ReadFrom(reader)
		require.NoError(t, err)
		return results.Status
	}
	for range 2 { // The second is a retransmission.
		result := sendRequest(1, &nfsv4.NfsArgop4_OP_PUTROOTFH{}, &nfsv4.NfsArgop4_OP_ACCESS{})
		require.Equal(t, nfsv4.NFS4ERR_SERVERFAULT, result)
	}
	require.Equal(t, nfsv4.NFS4_OK, sendRequest(2))
}
