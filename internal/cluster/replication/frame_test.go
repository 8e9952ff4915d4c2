package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func encodeSampleFrame() (frameHeader, *raftpb.Message, []byte) {
	header := frameHeader{sendTime: 1, echo: 2, supportEpoch: 3, logSequence: 4, flags: flagSlowDisk}
	message := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(makeReplicaID(5, 1)), To: new(makeReplicaID(6, 2)), Term: new(uint64(7)),
		LogTerm: new(uint64(6)), Index: new(uint64(1 << 40)), Commit: new(uint64(9)), Reject: new(true),
		RejectHint: new(uint64(8)),
		Context:    []byte("context"),
		Entries: []*raftpb.Entry{
			newEntry(1<<40+1, 6, raftpb.EntryNormal, nil), newEntry(1<<40+2, 7, raftpb.EntryConfChange, []byte("data")),
		},
	}
	frame := appendMessage(make([]byte, frameHeaderBytes), 300, message)
	header.encodeInto(frame)
	return header, message, frame[lengthBytes:]
}

func TestFrameRoundTrip(t *testing.T) {
	expectedHeader, expected, body := encodeSampleFrame()
	header, messages, err := decodeFrame(body, 1, 2)
	require.NoError(t, err)
	require.Equal(t, expectedHeader, header)
	require.Len(t, messages, 1)
	require.Equal(t, GroupID(300), messages[0].group)
	require.True(t, proto.Equal(expected, messages[0].message), "decoded %v", messages[0].message)

	for length := range len(body) {
		if _, _, err := decodeFrame(body[:length], 1, 2); length != frameHeaderBytes-lengthBytes {
			require.ErrorIs(t, err, errMalformedFrame, "length %d", length)
		}
	}
}

func FuzzDecodeFrame(f *testing.F) {
	_, _, body := encodeSampleFrame()
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		_, messages, err := decodeFrame(body, 1, 2)
		if err != nil {
			return
		}
		for _, expected := range messages {
			_, actual, err := decodeFrame(appendMessage(make([]byte, frameHeaderBytes-lengthBytes), expected.group,
				expected.message), 1, 2)
			require.NoError(t, err)
			require.True(t, proto.Equal(expected.message, actual[0].message))
		}
	})
}
