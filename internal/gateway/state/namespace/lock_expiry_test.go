package namespace_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

func (s *simulation) makeDeadlines(uptime int64, shards ...statemachine.ShardID) (deadlines []model.ShardTime) {
	for _, shard := range shards {
		deadlines = append(deadlines, model.ShardTime{Shard: shard, Term: s.Term, Uptime: uptime})
	}
	return deadlines
}

func (h *host) getLockActivity(shard statemachine.ShardID) *namespace.LockActivity {
	for _, activity := range mustCall(h.simulation, namespace.ListLockActivity.Operation, shard,
		&wire.Empty{}).Activities {
		if activity.Lease.Epoch == h.epoch {
			return &activity
		}
	}
	return &namespace.LockActivity{}
}

func (s *simulation) expireLocks(shard statemachine.ShardID, activity *namespace.LockActivity) (isFenced bool) {
	return mustCall(s, namespace.ExpireLocks.Operation, shard, activity).Fenced
}

func TestSaveAppliesOnlyBeforeItsDeadlineInTheSameTerm(t *testing.T) {
	for name, advance := range map[string]func(*simulation){"uptime": func(s *simulation) {
		s.Uptime = 10
	}, "term": func(s *simulation) { s.Term++ }} {
		s := newSimulation(t)
		h := s.addHost("h0")
		request := h.newSave(h.createFile(scan, "old"), 0, "new")
		request.ID.Deadlines = s.makeDeadlines(10, root.Home())
		advance(s)
		require.Equal(t, protocol.OutcomeLate, h.saveFile(request).Outcome, name)
		require.Equal(t, "old", h.readFile(scan))

		request.ID.Deadlines = s.makeDeadlines(20, root.Home())
		applied := h.saveFile(request)
		require.Equal(t, "new", h.readFile(scan))
		s.Uptime = 20
		h.expireLease()
		s.DeliverAll()
		require.Equal(t, applied, h.saveFile(request), "the result outlives the deadline and the lease")
	}
}

func TestLateRenameLeavesSourceWithItsLocks(t *testing.T) {
	s := newSimulation(t)
	holder, other := s.addHost("h0"), s.addHost("h1")
	file, target := holder.createFile(scan, "source"), locate(holder.createDirectoryOn(2), "doc")
	holder.createFile(target, "target")
	require.NoError(t, holder.setLock(file, model.LockExclusive, 0, 1))
	request := protocol.RenameRequest{ID: holder.newID(), Source: scan, Target: target}
	request.ID.Deadlines = s.makeDeadlines(10, root.Home(), 2)
	require.Equal(t, namespace.StepInProgress, holder.beginRename(request).Step)
	require.False(t, s.expireLocks(root.Home(), holder.getLockActivity(root.Home())),
		"the host may be renewing on the target shard")

	s.Uptime = 10
	s.DeliverAll()
	require.Equal(t, protocol.OutcomeLate, holder.beginRename(request).Reply.Outcome)
	require.Equal(t, []string{"source", "target"}, []string{other.readFile(scan), other.readFile(target)})
	require.Equal(t, status.WouldBlock, status.GetCode(other.setLock(file, model.LockShared, 0, 1)))
	require.True(t, s.expireLocks(root.Home(), holder.getLockActivity(root.Home())))
}

func TestLocksExpireWithoutAnyMessageUnlessTheirHostWasActive(t *testing.T) {
	s := newSimulation(t)
	holder, next := s.addHost("h0"), s.addHost("h1")
	home := holder.epoch.Home()
	file := holder.createFile(locate(holder.createDirectoryOn(home), "f"), "x")
	require.NoError(t, holder.setLock(file, model.LockExclusive, 0, 1))
	outdated := holder.getLockActivity(home)
	require.NoError(t, holder.setLock(file, model.LockExclusive, 1, 2))
	isGranted := next.queueLock(file, model.LockExclusive)

	require.False(t, s.expireLocks(home, outdated) || isGranted())
	require.True(t, s.expireLocks(home, holder.getLockActivity(home)) && isGranted())
	_, err := holder.trySave(holder.newSave(file, 0, "late"))
	require.Equal(t, status.Fenced, status.GetCode(err))

	holder.expireLease()
	s.DeliverAll()
	for _, state := range s.States[1:] {
		require.Nil(t, namespace.GetLease(state, holder.epoch))
	}
}

// A renewal counts if it reaches the shard that has the lock, or if the lock's next shard starts afresh.
func TestLockIsExactAndRenewableUnderAnyOrderOfRenamesAndMessages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newSimulation(t)
		holder, other := s.addHost("h0"), s.addHost("h1")
		directories := []model.InodeID{root, holder.createDirectoryOn(2), holder.createDirectoryOn(3)}
		file := holder.createFile(scan, "x")
		locations, isHeld := []model.Location{scan}, false
		findLive := func() *protocol.FileReply {
			for _, location := range locations {
				query := &namespace.FileQuery{Origin: holder.origin, File: model.FileRef{Location: location}}
				if result, err := namespace.Lookup.Call(context.Background(), s, location.Directory.Home(), query); err == nil {
					return &result.Reply
				}
			}
			return nil
		}
		var isRenewed [shardCount + 1]bool
		var renewedCounts [shardCount + 1]uint64
		t.Repeat(map[string]func(*rapid.T){
			"deliver": func(t *rapid.T) {
				if links := s.ListLinks(); len(links) > 0 {
					s.DeliverNext(rapid.SampledFrom(links).Draw(t, "link"))
				}
			},
			"rename": func(t *rapid.T) {
				if live := findLive(); live != nil {
					target := locate(rapid.SampledFrom(directories).Draw(t, "directory"),
						rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "name"))
					locations = append(locations, target)
					holder.beginRename(protocol.RenameRequest{ID: holder.newID(), Source: live.Location, Target: target})
					if rapid.Bool().Draw(t, "arrives") {
						s.deliverLink(live.Location, target)
					}
				}
			},
			"lock": func(t *rapid.T) {
				if live := findLive(); live != nil {
					request := holder.newLock(live,
						rapid.SampledFrom([]model.LockMode{model.LockNone, model.LockExclusive}).Draw(t, "mode"), 0, 1)
					mustCall(s, namespace.SetLock.Operation, request.GetShard(), &namespace.LockCommand{
						Origin: holder.origin, Request: request,
					})
					file, isHeld = live, request.Lock.Mode != model.LockNone
				}
			},
			"renew": func(*rapid.T) {
				for shard := range statemachine.ShardID(shardCount + 1) {
					isRenewed[shard], renewedCounts[shard] = false, holder.getLockActivity(shard).Count
				}
				for ref := getRef(file); ref.Location.Directory != 0 && !isRenewed[ref.Location.Directory.Home()]; {
					shard := ref.Location.Directory.Home()
					isRenewed[shard], ref.Location.Directory = true, namespace.TraceFile(s.States[shard], ref).Directory
				}
			},
			"": func(t *rapid.T) {
				if live := findLive(); live != nil {
					command := &namespace.LockCommand{Origin: other.origin, Request: other.newLock(live, model.LockShared, 0, 1)}
					shard := command.Request.GetShard()
					require.Equal(t, isHeld, mustCall(s, namespace.TestLock.Operation, shard, command).Lock != nil)
					require.True(t, !isHeld || isRenewed[shard] || holder.getLockActivity(shard).Count > renewedCounts[shard])
				}
			},
		})
	})
}
