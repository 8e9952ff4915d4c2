package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

func (h *host) appendToFile(base *protocol.FileReply, data string) *protocol.FileReply {
	save := h.newSave(base, base.Snapshot.Stat.Size, data)
	save.Append = true
	return h.saveFile(save)
}

func TestAppendToARemovedLogIsKeptWithoutItsEarlierLines(t *testing.T) {
	s := newSimulation(t)
	writer, rotator := s.addHost("h1"), s.addHost("h2")
	directory := writer.createDirectory(root, "logs")
	log := writer.createFile(locate(directory, "log"), "read")
	writer.appendToFile(log, "unread")
	request := protocol.RemoveRequest{ID: rotator.newID(), Location: log.Location}
	_, err := runMutation(rotator, namespace.Remove, namespace.RemoveCommand{Request: request})
	require.NoError(t, err)
	require.Empty(t, writer.listDirectory(directory))
	require.Equal(t, "late", writer.readFile(writer.appendToFile(log, "late").Location))
	require.Equal(t, protocol.OutcomeUnlinked, rotator.appendToFile(log, "discarded").Outcome)
}

func TestWrittenBytesReplaceTruncationAlone(t *testing.T) {
	for _, size := range []uint64{0, 2} {
		h := newSimulation(t).addHost("h1")
		base := h.createFile(scan, "0000")
		h.saveFile(protocol.SaveRequest{ID: h.newID(), File: getRef(base), Base: 1, BaseSize: 4, Retained: size, Size: size})
		require.Equal(t, protocol.OutcomeApplied, h.saveFile(h.newSave(base, 1, "1")).Outcome)
		require.Equal(t, protocol.OutcomeConflict, h.saveFile(h.newSave(base, 2, "2")).Outcome)
		require.Equal(t, "0100", h.readFile(scan))
	}
}
