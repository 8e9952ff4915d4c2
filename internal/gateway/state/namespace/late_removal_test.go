package namespace_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

func TestRemovalThatReachesTheHomeOfItsDirectoryLateHasNoEffect(t *testing.T) {
	for name, removeDirectory := range map[string]func(
		*host, model.RequestID, model.Location,
	) (*protocol.FileReply, error){
		"rmdir": func(h *host, id model.RequestID, location model.Location) (*protocol.FileReply, error) {
			return runMutation(h, namespace.Remove, namespace.RemoveCommand{
				Request: protocol.RemoveRequest{ID: id, Location: location, IsDirectory: true},
			})
		},
		"rename": func(h *host, id model.RequestID, location model.Location) (*protocol.FileReply, error) {
			return runMutation(h, namespace.Rename, namespace.RenameCommand{
				Request: protocol.RenameRequest{ID: id, Source: locate(root, "source"), Target: location},
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newSimulation(t).addHost("h0")
			directory := h.createRemoteDirectory()
			h.createDirectory(root, "source")
			query := &namespace.DirectoryQuery{Request: protocol.ReadDirectoryRequest{Directory: directory}}
			location := mustCall(h.simulation, namespace.GetDirectory.Operation, directory.Home(), query).Location
			deadlines := []model.ShardTime{{}} // It has passed on every shard.
			tryRemoval := func() *protocol.FileReply {
				id := h.newID()
				id.Deadlines = deadlines
				reply, err := removeDirectory(h, id, location)
				require.NoError(t, err)
				return reply
			}
			for _, owner := range []model.InodeID{root, directory} {
				reply := tryRemoval()
				require.Equal(t, protocol.OutcomeLate, reply.Outcome)
				require.Equal(t, owner.Home(), reply.Clock.Shard)
				require.Empty(t, h.listDirectory(h.openFile(location).Snapshot.Stat.Inode))
				deadlines = append(deadlines, model.ShardTime{
					Shard: reply.Clock.Shard, Term: reply.Clock.Term, Uptime: math.MaxInt64,
				})
			}
			require.Equal(t, protocol.OutcomeApplied, tryRemoval().Outcome)
		})
	}
}
