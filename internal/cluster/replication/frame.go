package replication

import (
	"encoding/binary"
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A frame is: length u32 | send time u64 | echo u64 | support epoch u64 | log sequence u64 | latency echo u64 |
// flags u8 | messages. Messages consist of varints. The codec is specific to this package because protobuf allocates
// once for each field of a Raft message.
const (
	lengthBytes      = 4
	frameHeaderBytes = lengthBytes + 41
	maxFrameBytes    = 2 * MaxCommandBytes

	flagNeedsReply = 1 << 0
	flagSlowDisk   = 1 << 1
	// flagNeedsPromptReply is flagNeedsReply without replyInterval.
	flagNeedsPromptReply = 1 << 2
)

var errMalformedFrame = errors.New("malformed replication frame")

type frameHeader struct {
	// sendTime is on the sender's clock. echo is the last sendTime that the sender has received from the receiver.
	sendTime, echo time.Duration
	supportEpoch   uint64
	logSequence    uint64
	// latencyEcho is the result of latencyMeter.takeEcho.
	latencyEcho time.Duration
	flags       byte
}

type groupMessage struct {
	group   GroupID
	message *raftpb.Message
}

// encodeInto fills the first frameHeaderBytes of a complete frame.
func (rt frameHeader) encodeInto(frame []byte) {
	header := binary.LittleEndian.AppendUint32(frame[:0], uint32(len(frame)-lengthBytes))
	for _, field := range [...]uint64{
		uint64(rt.sendTime), uint64(rt.echo), rt.supportEpoch, rt.logSequence, uint64(rt.latencyEcho),
	} {
		header = binary.LittleEndian.AppendUint64(header, field)
	}
	frame[len(header)] = rt.flags
}

func appendMessage(frame []byte, group GroupID, message *raftpb.Message) []byte {
	kind := uint64(message.GetType()) << 1
	if message.GetReject() {
		kind |= 1
	}
	for _, field := range [...]uint64{
		uint64(group), kind, getSerial(message.GetFrom()), getSerial(message.GetTo()), message.GetTerm(),
		message.GetLogTerm(),
		message.GetIndex(), message.GetCommit(), message.GetRejectHint(), uint64(len(message.Entries)),
	} {
		frame = binary.AppendUvarint(frame, field)
	}
	frame = appendBytes(frame, message.Context)
	for _, entry := range message.Entries {
		frame = binary.AppendUvarint(binary.AppendUvarint(frame, entry.GetTerm()), uint64(entry.GetType()))
		frame = appendBytes(frame, entry.Data)
	}
	return frame
}

func appendBytes(frame, data []byte) []byte {
	return append(binary.AppendUvarint(frame, uint64(len(data))), data...)
}

// decodeFrame decodes a frame without its length. The messages alias body.
func decodeFrame(body []byte, sender, receiver NodeID) (frameHeader, []groupMessage, error) {
	if len(body) < frameHeaderBytes-lengthBytes {
		return frameHeader{}, nil, errMalformedFrame
	}
	header := frameHeader{
		sendTime:     time.Duration(binary.LittleEndian.Uint64(body)),
		echo:         time.Duration(binary.LittleEndian.Uint64(body[8:])),
		supportEpoch: binary.LittleEndian.Uint64(body[16:]),
		logSequence:  binary.LittleEndian.Uint64(body[24:]),
		latencyEcho:  time.Duration(binary.LittleEndian.Uint64(body[32:])),
		flags:        body[40],
	}
	decoder := frameDecoder{data: body[frameHeaderBytes-lengthBytes:]}
	var messages []groupMessage
	for len(decoder.data) > 0 {
		messages = append(messages, decoder.readMessage(sender, receiver))
	}
	return header, messages, decoder.err
}

// frameDecoder returns zero values after its first error.
type frameDecoder struct {
	data []byte
	err  error
}

func (d *frameDecoder) readNumber() uint64 {
	number, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.data, d.err = nil, errMalformedFrame
		return 0
	}
	d.data = d.data[size:]
	return number
}

func (d *frameDecoder) readBytes() (data []byte) {
	if size := d.readNumber(); size > uint64(len(d.data)) {
		d.data, d.err = nil, errMalformedFrame
	} else if size > 0 {
		data, d.data = d.data[:size:size], d.data[size:]
	}
	return data
}

func (d *frameDecoder) readMessage(sender, receiver NodeID) groupMessage {
	// One allocation holds the message and the targets of its pointer fields.
	var m struct {
		message                                            raftpb.Message
		from, to, term, logTerm, index, commit, rejectHint uint64
		kind                                               raftpb.MessageType
		reject                                             bool
	}
	group, kind := GroupID(d.readNumber()), d.readNumber()
	m.kind, m.reject = raftpb.MessageType(kind>>1), kind&1 != 0
	m.from, m.to = makeReplicaID(d.readNumber(), sender), makeReplicaID(d.readNumber(), receiver)
	m.term, m.logTerm, m.index, m.commit, m.rejectHint = d.readNumber(), d.readNumber(), d.readNumber(), d.readNumber(),
		d.readNumber()
	entryCount := d.readNumber()
	m.message = raftpb.Message{
		Type: &m.kind, From: &m.from, To: &m.to, Term: &m.term, LogTerm: &m.logTerm, Index: &m.index,
		Commit: &m.commit, Reject: &m.reject, RejectHint: &m.rejectHint, Context: d.readBytes(),
	}
	for offset := uint64(1); offset <= entryCount && d.err == nil; offset++ {
		entry := newEntry(m.index+offset, d.readNumber(), raftpb.EntryType(d.readNumber()), d.readBytes())
		m.message.Entries = append(m.message.Entries, entry)
	}
	return groupMessage{group, &m.message}
}

// newEntry makes one allocation for the entry and the targets of its pointer fields.
func newEntry(index, term uint64, kind raftpb.EntryType, data []byte) *raftpb.Entry {
	e := &struct {
		entry       raftpb.Entry
		index, term uint64
		kind        raftpb.EntryType
	}{index: index, term: term, kind: kind}
	e.entry = raftpb.Entry{Index: &e.index, Term: &e.term, Type: &e.kind, Data: data}
	return &e.entry
}
