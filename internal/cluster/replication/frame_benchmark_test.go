package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// BenchmarkCodec encodes and decodes an append with one small entry.
func BenchmarkCodec(b *testing.B) {
	number := uint64(100_000)
	message := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: &number, To: &number, Term: &number, LogTerm: &number, Index: &number,
		Commit:  &number,
		Entries: []*raftpb.Entry{newEntry(number+1, number, raftpb.EntryNormal, make([]byte, 200))},
	}
	buffer := make([]byte, frameHeaderBytes, 1024)
	var err error
	b.Run("frame", func(b *testing.B) {
		for b.Loop() && err == nil {
			_, _, err = decodeFrame(appendMessage(buffer, 1, message)[lengthBytes:], 1, 2)
		}
	})
	b.Run("protobuf", func(b *testing.B) {
		for b.Loop() && err == nil {
			encoded, _ := proto.MarshalOptions{}.MarshalAppend(buffer[:0], message)
			err = proto.Unmarshal(encoded, &raftpb.Message{})
		}
	})
	require.NoError(b, err)
}
