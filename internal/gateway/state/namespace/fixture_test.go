package namespace_test

import (
	"context"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

const (
	shardCount = 4
	root       = model.RootDirectory
)

type simulation struct {
	*statemachine.Simulator
	t require.TestingT
}

type host struct {
	*simulation
	origin   namespace.Origin
	epoch    model.LeaseEpoch
	sequence uint64
}

func newSimulation(t require.TestingT) *simulation {
	registry := statemachine.NewRegistry()
	state.Register(registry)
	s := &simulation{statemachine.NewSimulator(registry, shardCount), t}
	mustCall(s, namespace.CreateRoot.Operation, root.Home(), &namespace.RootSettings{KeyLimit: 1024})
	return s
}

func mustCall[Request, Response any](
	s *simulation, operation statemachine.Operation[Request, Response], shard statemachine.ShardID, request *Request,
) *Response {
	response, err := operation.Call(context.Background(), s, shard, request)
	require.NoError(s.t, err)
	return response
}

func (s *simulation) addHost(name string) *host {
	lease := mustCall(s, namespace.AcquireLease.Operation, statemachine.HashShard(name, shardCount),
		&namespace.LeaseRecord{Host: name, HasDeadlines: true})
	s.DeliverAll()
	return &host{simulation: s, origin: namespace.Origin{Host: name, NamesChecked: true}, epoch: lease.Epoch}
}

func (h *host) newID() model.RequestID {
	h.sequence++
	return model.RequestID{Epoch: h.epoch, Slot: uint16(h.sequence % model.SlotCount), Sequence: h.sequence}
}

func (h *host) expireLease() {
	mustCall(h.simulation, namespace.ExpireLease.Operation, h.epoch.Home(), &protocol.LeaseRequest{Epoch: h.epoch})
}

// runMutation takes a mutation through its steps, delivering every message at once.
func runMutation[Request any](
	h *host, operation statemachine.Command[Request, namespace.Result], command Request,
) (*protocol.FileReply, error) {
	origin, id, location := any(&command).(namespace.Mutation).GetHeader()
	*origin = h.origin
	for {
		result, err := operation.Call(context.Background(), h, location.Directory.Home(), &command)
		if err != nil {
			return nil, err
		}
		h.DeliverAll()
		if result.Step == namespace.StepInProgress {
			result = mustCall(h.simulation, namespace.AwaitResult.Operation, location.Directory.Home(), &id)
		}
		switch {
		case result.Step == namespace.StepPrepare:
			origin.PreparedDirectory = result.Reply.Snapshot.Stat.Inode
		case result.Step == namespace.StepRetry && result.Reply.Outcome != protocol.OutcomeLate:
			require.NoError(h.t, result.GetError())
			origin.Attempt, *location = result.NextAttempt, result.Reply.Location
		default:
			return &result.Reply, result.GetError()
		}
	}
}

func locate(directory model.InodeID, name string) model.Location {
	return model.Location{Directory: directory, Name: name}
}

func (h *host) tryCreate(location model.Location, kind model.Kind) (*protocol.FileReply, error) {
	request := protocol.CreateRequest{ID: h.newID(), Location: location, Kind: kind, Exclusive: true}
	return runMutation(h, namespace.Create, namespace.CreateCommand{Request: request})
}

func (h *host) createDirectory(parent model.InodeID, name string) model.InodeID {
	reply, err := h.tryCreate(locate(parent, name), model.KindDirectory)
	require.NoError(h.t, err)
	return reply.Snapshot.Stat.Inode
}

// createRemoteDirectory returns a directory whose home is not the root's.
func (h *host) createRemoteDirectory() model.InodeID {
	for name := "d"; ; name += "d" {
		if model.GetPrefixShard(name+"/", shardCount) != root.Home() {
			return h.createDirectory(root, name)
		}
	}
}

func (h *host) createFile(location model.Location, content string) *protocol.FileReply {
	created, err := h.tryCreate(location, model.KindFile)
	require.NoError(h.t, err)
	h.saveFile(h.newSave(created, 0, content))
	return h.openFile(location)
}

func (h *host) openFile(location model.Location) *protocol.FileReply {
	query := &namespace.FileQuery{Origin: h.origin, File: model.FileRef{Location: location}}
	return &mustCall(h.simulation, namespace.Lookup.Operation, location.Directory.Home(), query).Reply
}

func (h *host) readFile(location model.Location) string {
	snapshot := h.openFile(location).Snapshot
	content := make([]byte, snapshot.Stat.Size)
	for _, extent := range snapshot.Extents {
		copy(content[extent.Offset:], extent.Data)
	}
	return string(content)
}

func (h *host) listDirectory(directory model.InodeID) []protocol.DirectoryEntry {
	query := &namespace.DirectoryQuery{Request: protocol.ReadDirectoryRequest{Directory: directory, Limit: 1000}}
	return mustCall(h.simulation, namespace.ScanDirectory.Operation, directory.Home(), query).Entries
}

func getRef(file *protocol.FileReply) model.FileRef {
	return model.FileRef{Location: file.Location, Inode: file.Snapshot.Stat.Inode}
}

func (h *host) newSave(base *protocol.FileReply, offset uint64, data string) protocol.SaveRequest {
	stat := base.Snapshot.Stat
	return protocol.SaveRequest{
		ID: h.newID(), File: getRef(base), Base: stat.Revision, BaseSize: stat.Size, Retained: stat.Size,
		BaseSnapshot: &base.Snapshot,
		Size:         max(stat.Size, offset+uint64(len(data))),
		Writes:       model.Extents{{Offset: offset, Length: uint64(len(data)), Data: []byte(data)}},
	}
}

func (h *host) trySave(request protocol.SaveRequest) (*protocol.FileReply, error) {
	return runMutation(h, namespace.Save, namespace.SaveCommand{Request: request})
}

func (h *host) saveFile(request protocol.SaveRequest) *protocol.FileReply {
	reply, err := h.trySave(request)
	require.NoError(h.t, err)
	return reply
}

func (h *host) renameEntry(source, target model.Location) error {
	request := protocol.RenameRequest{ID: h.newID(), Source: source, Target: target}
	_, err := runMutation(h, namespace.Rename, namespace.RenameCommand{Request: request})
	return err
}

func (h *host) newLock(file *protocol.FileReply, mode model.LockMode, start, end uint64) protocol.LockRequest {
	return protocol.LockRequest{
		ID: h.newID(), File: getRef(file), Lock: model.Lock{Epoch: h.epoch, Mode: mode, Start: start, End: end},
	}
}

func (h *host) setLock(file *protocol.FileReply, mode model.LockMode, start, end uint64) error {
	_, err := runMutation(h, namespace.SetLock, namespace.LockCommand{Request: h.newLock(file, mode, start, end)})
	return err
}

// queueLock queues a whole-file request and returns a function that reports whether it is granted.
func (h *host) queueLock(file *protocol.FileReply, mode model.LockMode) func() bool {
	command := namespace.LockCommand{Origin: h.origin, Request: h.newLock(file, mode, 0, model.LockEnd)}
	command.Request.WaiterID = h.sequence
	reply, err := runMutation(h, namespace.SetLock, command)
	require.NoError(h.t, err)
	require.Equal(h.t, protocol.OutcomeQueued, reply.Outcome)
	return func() bool {
		_, err := namespace.AwaitLock.Call(context.Background(), h, file.Location.Directory.Home(), &command)
		return err == nil
	}
}
