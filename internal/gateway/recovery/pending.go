package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The exports read only entries and key records. These steps first add what the other state.PendingTables have.

// maxDeliveryDelay is how long before a shard's last surviving command a message to it is assumed to have been sent.
const maxDeliveryDelay = time.Minute

// mailbox is the result of statemachine.GetMailboxSequences.
type mailbox struct{ received, trimmed []uint64 }

// collectPendingChanges follows the scan of the directories. It returns the notices that key records lack.
func (p *exportPlan) collectPendingChanges(ctx context.Context) ([]keytable.Notice, error) {
	// A cluster that acts in version 4 can have gateways without these steps.
	if p.Router.Topology().GetClusterVersion() < 5 {
		p.report.Exceptions = append(p.report.Exceptions, RecoveredSave{Key: "/", LossCause: "until duplexfs node finalize " +
			"has run, a recovery omits unpublished writes, and changes that were on their way to another shard"})
		return nil, nil
	}
	mailboxes := map[statemachine.ShardID]mailbox{}
	err := p.callShards(ctx, recoveryRequest{Step: stepKeepUnpublished, CounterFloor: p.getInodeFloor()},
		func(request *recoveryRequest, reply *recoveryReply) {
			mailboxes[request.Shard] = mailbox{reply.Received, reply.Trimmed}
		})
	if err != nil {
		return nil, err
	}
	var found namespace.Undelivered
	err = p.runOnShards(ctx, func(ctx context.Context, source statemachine.ShardID) error {
		request := recoveryRequest{Shard: source, Step: stepScanUndelivered}
		for target := range statemachine.ShardID(p.Router.ShardCount()) {
			request.Applied = append(request.Applied, mailboxes[target+1].received[source-1])
		}
		return p.callShard(ctx, request, func(_ *recoveryRequest, reply *recoveryReply) {
			found.Directories = append(found.Directories, reply.Undelivered.Directories...)
			found.Notices = append(found.Notices, reply.Undelivered.Notices...)
			found.Drafts = append(found.Drafts, reply.Undelivered.Drafts...)
			found.Resized = append(found.Resized, reply.Undelivered.Resized...)
			found.Created = append(found.Created, reply.Undelivered.Created...)
			found.Moved = append(found.Moved, reply.Undelivered.Moved...)
		})
	})
	if err != nil {
		return nil, err
	}
	for _, location := range found.Resized {
		p.report.Exceptions = append(p.report.Exceptions, RecoveredSave{
			Key: p.getKey(location), LossCause: "a truncation or extension that its host had not published",
		})
	}
	for _, location := range found.Created {
		p.report.Exceptions = append(p.report.Exceptions, RecoveredSave{
			Key: p.getKey(location), LossCause: "a new, empty file that its NFS host had not published",
		})
	}
	if p.hasLostPage {
		p.reportUnfinishedMoves(found.Moved)
	}
	p.findDependentShards(mailboxes)
	err = p.repairMarkers(ctx, found.Directories, mailboxes)
	if err != nil {
		return nil, err
	}
	return found.Notices, p.keepOrphanedDrafts(ctx, found.Drafts)
}

// reportUnfinishedMoves names the topmost directories whose walks have not ended, or not begun, as those of unstarted.
// The exports move only the files that have entries, and the names in a lost page are unknown.
func (p *exportPlan) reportUnfinishedMoves(unstarted []model.InodeID) {
	slices.Sort(unstarted)
	var prefixes []string
	for id, node := range p.tree {
		if _, isUnstarted := slices.BinarySearch(unstarted, id); isUnstarted || node.isMovePending {
			prefixes = append(prefixes, node.prefix)
		}
	}
	slices.Sort(prefixes)
	for index := 0; index < len(prefixes); {
		topmost := prefixes[index]
		p.report.Exceptions = append(p.report.Exceptions, RecoveredSave{
			Key: topmost, LossCause: "a rename to this directory met lost evicted state, so files can remain under the old name",
		})
		for index < len(prefixes) && strings.HasPrefix(prefixes[index], topmost) {
			index++
		}
	}
}

// getInodeFloor lies between the numbers that the lost majority can have used, and those after the recovery.
func (r *recovery) getInodeFloor() uint64 { return r.counterFloor - counterGap/2 }

func (p *exportPlan) getKey(location model.Location) string {
	return p.tree.getPrefix(location.Directory) + keymap.DecodeName(location.Name)
}

// hasLostMessages reports whether source kept its majority, and has deleted messages that only the lost replicas of
// target had applied.
func (r *recovery) hasLostMessages(
	mailboxes map[statemachine.ShardID]mailbox, source, target statemachine.ShardID,
) bool {
	_, isBehind := r.completeUntil[source]
	return !isBehind && mailboxes[source].trimmed[target-1] > mailboxes[target].received[source-1]
}

// findDependentShards sets Report.DependentShards.
func (p *exportPlan) findDependentShards(mailboxes map[statemachine.ShardID]mailbox) {
	for _, source := range slices.Sorted(maps.Keys(mailboxes)) {
		var limits []int64
		for target, completeUntil := range p.completeUntil {
			if p.hasLostMessages(mailboxes, source, target) {
				limits = append(limits, max(0, completeUntil-int64(maxDeliveryDelay)))
			}
		}
		if len(limits) > 0 {
			p.report.DependentShards = append(p.report.DependentShards, makeRecoveredShard(source, slices.Min(limits)))
		}
	}
}

// repairMarkers gives the attributes of their entries to the markers of changed, and to those that may have lost them.
func (p *exportPlan) repairMarkers(
	ctx context.Context, changed []model.InodeID, mailboxes map[statemachine.ShardID]mailbox,
) error {
	slices.Sort(changed)
	repairs := map[statemachine.ShardID][]namespace.MarkerRepair{}
	for id, node := range p.tree {
		if id == model.RootDirectory || node.stat == nil || !node.isResolved && !node.hasRecord {
			continue
		}
		_, isChanged := slices.BinarySearch(changed, id)
		if isChanged || node.stat.PermissionSource == model.PermissionsOwn &&
			p.hasLostMessages(mailboxes, node.location.Directory.Home(), id.Home()) {
			repairs[id.Home()] = append(repairs[id.Home()], namespace.MarkerRepair{
				Directory: namespace.Directory{
					ID: id, Location: node.location, Prefix: node.prefix, RenameCount: node.renameCount,
				},
				Attributes: node.stat.Attributes, IsSuspected: !isChanged,
			})
		}
	}
	return sendBatches(ctx, p.recovery, repairs, func(batch []namespace.MarkerRepair) recoveryRequest {
		return recoveryRequest{Step: stepRepairMarkers, MarkerRepairs: batch, CounterFloor: p.getInodeFloor()}
	}, nil)
}

func (p *exportPlan) keepOrphanedDrafts(ctx context.Context, drafts []namespace.StagedDraft) error {
	for _, draft := range drafts {
		request := recoveryRequest{
			Shard: model.RootDirectory.Home(), Step: stepKeepOrphanedDraft, Draft: &draft, CounterFloor: p.getInodeFloor(),
		}
		err := p.callShard(ctx, request, nil)
		if status.Is(err, status.DataLoss) {
			p.report.Exceptions = append(p.report.Exceptions, RecoveredSave{
				Key:       p.getKey(draft.Command.Request.File.Location),
				LossCause: fmt.Sprintf("unpublished writes of %s in a removed directory: %v", draft.Command.Origin.Host, err),
			})
		} else if err != nil {
			return err
		}
	}
	return nil
}

// applyNotices inspects the keys of notices as if they were marked, and releases the versions that they name.
func (p *exportPlan) applyNotices(ctx context.Context, notices []keytable.Notice) error {
	var names []string
	notices = slices.DeleteFunc(notices, func(notice keytable.Notice) bool {
		return keymap.IsRetainedKey(notice.Key) || notice.Corrected != nil
	})
	for _, notice := range notices {
		names = append(names, notice.Key)
	}
	err := p.inspectFurtherKeys(ctx, names)
	if err != nil {
		return err
	}
	for _, notice := range notices {
		if key := p.keys[notice.Key]; notice.Released != "" && notice.Released == key.Current.Version {
			key.IsReleased, key.IsUnlinked, key.Owner = true, notice.IsUnlinked, notice.Owner
		}
	}
	return nil
}

// keepUnpublished also returns the sequences of the mailboxes.
func keepUnpublished(
	ctx context.Context, caller shard.RecoveryCaller, request *recoveryRequest, reply *recoveryReply,
) error {
	batch, err := namespace.KeepUnpublished.Call(ctx, caller, request.Shard,
		&namespace.UnpublishedBatch{InodeFloor: request.CounterFloor})
	if err != nil {
		return err
	}
	if batch.HasMore {
		reply.Cursor = []byte{1}
	}
	return caller.Read(ctx, func(view *statemachine.View) {
		reply.Received, reply.Trimmed = statemachine.GetMailboxSequences(view)
	})
}

func (s *Server) repairMarkers(ctx context.Context, caller shard.RecoveryCaller, request *recoveryRequest) error {
	for index := range request.MarkerRepairs {
		request.MarkerRepairs[index].Directory.KeyLimit = keymap.MaxKeyBytes - len(s.Bucket.GetPrefix())
	}
	_, err := namespace.RepairMarkers.Call(ctx, caller, request.Shard,
		&namespace.MarkerRepairs{Repairs: request.MarkerRepairs, InodeFloor: request.CounterFloor})
	return err
}
