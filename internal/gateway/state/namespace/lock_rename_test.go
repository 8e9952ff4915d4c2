package namespace_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// createDirectoryOn returns a new subdirectory of the root whose home is shard.
func (h *host) createDirectoryOn(shard statemachine.ShardID) model.InodeID {
	for index := 0; ; index++ {
		if name := fmt.Sprint("d", h.sequence, "-", index); model.GetPrefixShard(name+"/", shardCount) == shard {
			return h.createDirectory(root, name)
		}
	}
}

// beginRename applies a rename on its source shard, and delivers no message.
func (h *host) beginRename(request protocol.RenameRequest) *namespace.Result {
	return mustCall(h.simulation, namespace.Rename.Operation, request.Source.Directory.Home(),
		&namespace.RenameCommand{Origin: h.origin, Request: request})
}

// deliverLink delivers the messages from the shard of source to that of target.
func (s *simulation) deliverLink(source, target model.Location) {
	for isDelivering := true; isDelivering; {
		isDelivering = false
		for _, link := range s.ListLinks() {
			if link.Source == source.Directory.Home() && link.Target == target.Directory.Home() {
				s.DeliverNext(link)
				isDelivering = true
			}
		}
	}
}

// moveUnconfirmed completes a rename on its target shard. Its source shard does not learn that.
func (h *host) moveUnconfirmed(source, target model.Location) {
	h.beginRename(protocol.RenameRequest{ID: h.newID(), Source: source, Target: target})
	h.deliverLink(source, target)
}

func TestReleasedLockStaysReleasedWhenFileReturnsToItsFirstShard(t *testing.T) {
	s := newSimulation(t)
	holder, other := s.addHost("h0"), s.addHost("h1")
	second := locate(holder.createDirectoryOn(2), "f")
	third := locate(holder.createDirectoryOn(3), "f")
	back := locate(root, "back")
	require.NoError(t, holder.setLock(holder.createFile(scan, "x"), model.LockExclusive, 0, 1))
	holder.moveUnconfirmed(scan, second)
	mustCall(s, namespace.SetLock.Operation, 2, &namespace.LockCommand{
		Origin: holder.origin, Request: holder.newLock(holder.openFile(second), model.LockNone, 0, 1),
	})
	holder.moveUnconfirmed(second, third)
	holder.moveUnconfirmed(third, back)
	require.NoError(t, other.setLock(other.openFile(back), model.LockExclusive, 0, 1))
	require.Equal(t, status.WouldBlock, status.GetCode(holder.setLock(holder.openFile(back), model.LockExclusive, 0, 1)))
}

func TestLockFollowsRenameOfInodeThatOutlivedItsCreator(t *testing.T) {
	s := newSimulation(t)
	creator, holder, other := s.addHost("h0"), s.addHost("h1"), s.addHost("h2")
	file, err := creator.tryCreate(scan, model.KindFile)
	require.NoError(t, err)
	require.NoError(t, holder.setLock(file, model.LockExclusive, 0, 1))
	creator.expireLease()
	s.DeliverAll()
	require.Equal(t, getRef(file), getRef(holder.createFile(scan, "x")))
	require.NoError(t, holder.renameEntry(scan, locate(holder.createRemoteDirectory(), "moved")))
	require.Equal(t, status.WouldBlock, status.GetCode(other.setLock(file, model.LockExclusive, 0, 1)))
}

func TestRequestThatWasNeverQueuedIsNotGranted(t *testing.T) {
	s := newSimulation(t)
	holder, other := s.addHost("h0"), s.addHost("h1")
	file := holder.createFile(scan, "x")
	require.NoError(t, holder.setLock(file, model.LockExclusive, 0, 1))
	command := namespace.LockCommand{Origin: other.origin, Request: other.newLock(file, model.LockExclusive, 0, 1)}
	command.Request.WaiterID, command.Request.Cancel = 1, true
	_, err := namespace.AwaitLock.Call(t.Context(), s, root.Home(), &command)
	require.Equal(t, status.WouldBlock, status.GetCode(err))
	require.Equal(t, protocol.OutcomeQueued, mustCall(s, namespace.SetLock.Operation, root.Home(), &command).Reply.Outcome)
}

func (s *simulation) importSubdirectory(name string) error {
	batch := &bucketsync.SubdirectoryBatch{Subdirectories: []bucketsync.Subdirectory{{Parent: root, Prefix: name + "/"}}}
	_, err := bucketsync.AddSubdirectories.Call(context.Background(), s, root.Home(), batch)
	return err
}

func TestImportedDirectoryWaitsForBusyAlias(t *testing.T) {
	s := newSimulation(t)
	h := s.addHost("h0")
	name, alias, moved := locate(root, "x"), locate(root, keymap.EncodeAlias("x")), locate(h.createDirectoryOn(2), "moved")
	for model.GetPrefixShard(name.Name+"/", shardCount) != root.Home() {
		name.Name += "x"
		alias.Name = keymap.EncodeAlias(name.Name)
	}
	h.createFile(name, "first")
	require.NoError(t, s.importSubdirectory(name.Name))
	h.createFile(scan, "second")

	h.beginRename(protocol.RenameRequest{ID: h.newID(), Source: alias, Target: moved})
	h.origin.PreparedDirectory = h.openFile(name).Snapshot.Stat.Inode
	h.beginRename(protocol.RenameRequest{ID: h.newID(), Source: name, Target: locate(root, "directory")})
	h.beginRename(protocol.RenameRequest{ID: h.newID(), Source: scan, Target: name})
	require.Equal(t, status.Pending, status.GetCode(s.importSubdirectory(name.Name)))
	s.DeliverAll()
	require.NoError(t, s.importSubdirectory(name.Name))
	require.Equal(t, []string{"first", "second"}, []string{h.readFile(moved), h.readFile(alias)})
}
