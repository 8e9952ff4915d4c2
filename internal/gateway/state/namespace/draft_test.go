package namespace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const draftID = 7

func (h *host) stageDraft(base *protocol.FileReply, data string) {
	request := h.newSave(base, 0, data)
	request.DraftID, request.Stage = draftID, true
	h.saveFile(request)
}

// readConflictCopies returns the content of each conflict copy.
func (h *host) readConflictCopies() (contents []string) {
	for shard := range statemachine.ShardID(shardCount) {
		list := mustCall(h.simulation, namespace.ListConflicts.Operation, shard+1, &model.Location{})
		for _, conflict := range list.Conflicts {
			contents = append(contents, h.readFile(conflict.File.Location))
		}
	}
	return contents
}

func TestStagedDraftIsKeptUnlessItsHandleSavesOrWithdrawsIt(t *testing.T) {
	endings := map[string]struct {
		change          func(*protocol.SaveRequest)
		content         string
		copies          []string
		isCopyImmediate bool
	}{
		"lease end": {nil, "base", []string{"22se"}, false},
		"new draft": {func(request *protocol.SaveRequest) { request.Stage = true }, "base", []string{"333e"}, false},
		"save":      {func(*protocol.SaveRequest) {}, "333e", nil, false},
		"withdraw":  {func(request *protocol.SaveRequest) { request.Withdraw = true }, "base", nil, false},
		"abandon":   {func(request *protocol.SaveRequest) { request.Abandon = true }, "base", []string{"22se"}, true},
	}
	for name, ending := range endings {
		for _, isRenamed := range []bool{false, true} {
			s := newSimulation(t)
			writer, reader := s.addHost("writer"), s.addHost("reader")
			location, remote := locate(root, "file"), writer.createRemoteDirectory()
			writer.createFile(location, "base")
			file := writer.openFile(location)
			writer.stageDraft(file, "1")
			writer.stageDraft(file, "22")
			require.Equal(t, "base", reader.readFile(location))
			if isRenamed {
				require.NoError(t, reader.renameEntry(location, locate(remote, "file")))
				location = locate(remote, "file")
			}
			if ending.change != nil {
				request := writer.newSave(writer.openFile(location), 0, "333")
				request.DraftID = draftID
				ending.change(&request)
				writer.saveFile(request)
			}
			require.Equal(t, ending.isCopyImmediate, reader.readConflictCopies() != nil, name)
			writer.expireLease()
			s.DeliverAll()
			require.Equal(t, ending.content, reader.readFile(location), name)
			require.Equal(t, ending.copies, reader.readConflictCopies(), "%s, renamed: %t", name, isRenamed)
		}
	}
}

func TestStagedDraftOutlivesItsDirectory(t *testing.T) {
	s := newSimulation(t)
	writer, remover := s.addHost("writer"), s.addHost("remover")
	directory := writer.createDirectory(root, "directory")
	writer.createFile(locate(directory, "file"), "base")
	writer.stageDraft(writer.openFile(locate(directory, "file")), "22")
	removeName := func(location model.Location, isDirectory bool) {
		request := protocol.RemoveRequest{ID: remover.newID(), Location: location, IsDirectory: isDirectory}
		_, err := runMutation(remover, namespace.Remove, namespace.RemoveCommand{Request: request})
		require.NoError(t, err)
	}
	removeName(locate(directory, "file"), false)
	removeName(locate(root, "directory"), true)
	writer.expireLease()
	s.DeliverAll()
	require.Equal(t, []string{"22se"}, remover.readConflictCopies())
}

func TestFailedSaveKeepsItsStagedDraft(t *testing.T) {
	s := newSimulation(t)
	writer, winner := s.addHost("writer"), s.addHost("winner")
	location := locate(root, "file")
	writer.createFile(location, "base")
	file := writer.openFile(location)
	writer.stageDraft(file, "22")
	require.False(t, winner.saveFile(winner.newSave(file, 0, "w")).HasLostToFileSave)

	request := writer.newSave(file, 0, "333")
	request.DraftID, request.BaseSnapshot = draftID, nil
	_, err := writer.trySave(request) // The handler deletes the draft before it finds that it needs the base.
	require.Equal(t, status.BaseRequired, status.GetCode(err))
	require.True(t, writer.saveFile(writer.newSave(file, 0, "4")).HasLostToFileSave)
	writer.expireLease()
	s.DeliverAll()
	require.ElementsMatch(t, []string{"22se", "4ase"}, winner.readConflictCopies())
}
