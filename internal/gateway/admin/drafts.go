package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// A draft has writes that an fsync has made durable. They count as saved, but only their host can publish them.

// publicationTimeout is how long drain and sync wait for the close or unlock that publishes a draft.
const publicationTimeout = 10 * time.Second

const connectionProbeTimeout = time.Second

// namedDraft is a draft with the current path of its file.
type namedDraft struct {
	namespace.DraftSummary
	path string
}

// getDraftAge is unbounded for a draft of cluster version 4, which has no time.
func getDraftAge(draft *namespace.DraftSummary) time.Duration {
	if draft.StageTime == 0 {
		return maxUnpublishedAge
	}
	return max(0, time.Since(time.Unix(0, draft.StageTime)))
}

func (d *namedDraft) describeFile() UnpublishedFile {
	return UnpublishedFile{d.path, d.Host, getDraftAge(&d.DraftSummary).Seconds()}
}

// findDraftPath follows the renames of the file. A removed file keeps its last path, or its name alone.
func findDraftPath(ctx context.Context, paths *pathUpdater, draft *namespace.DraftSummary) (string, error) {
	location := draft.File.Location
	query := &namespace.FileQuery{Origin: namespace.Origin{NamesChecked: true}, File: draft.File}
	result, err := namespace.FindFile(ctx, paths.caller, query)
	if err == nil {
		location = result.Reply.Location
	} else if !status.Is(err, status.NotFound) && !status.Is(err, status.Stale) {
		return "", err
	}
	path := location.Name
	err = paths.updatePath(ctx, location.Directory, &path)
	return EncodeEntryPath(path), err
}

// listStoppedShards returns the data shards most of whose voters are down. The topology knows that only while the
// system shard has a quorum, so a gateway that refuses a connection counts too. One that is slow does not.
func (c *Client) listStoppedShards(ctx context.Context) (stopped []statemachine.ShardID) {
	ctx, cancel := context.WithTimeout(ctx, connectionProbeTimeout)
	defer cancel()
	topology := c.Router.Topology()
	var refusingNodes sync.Map
	var probes sync.WaitGroup
	for _, node := range topology.ListNodes() {
		probes.Go(func() {
			_, err := c.Router.GetConn(ctx, node)
			if err != nil && ctx.Err() == nil {
				refusingNodes.Store(node, true)
			}
		})
	}
	probes.Wait()
	isUp := func(node membership.NodeID) bool {
		_, isRefusing := refusingNodes.Load(node)
		return topology.IsUp(node) && !isRefusing
	}
	for shard, placement := range topology.Shards {
		down := slices.DeleteFunc(slices.Clone(placement.Voters), isUp)
		if shard != int(statemachine.SystemShard) && 2*len(down) >= len(placement.Voters) {
			stopped = append(stopped, statemachine.ShardID(shard))
		}
	}
	return stopped
}

// listAllDrafts omits the shards in skipped, and returns none until the cluster acts in version 5.
func (c *Client) listAllDrafts(ctx context.Context, skipped []statemachine.ShardID) ([]namespace.DraftSummary, error) {
	if c.Router.Topology().GetClusterVersion() < 5 {
		return nil, nil
	}
	return collectFromShards(ctx, c.Caller,
		func(ctx context.Context, shard statemachine.ShardID) (drafts []namespace.DraftSummary, err error) {
			for page, hasMore := (&namespace.DraftPage{}), !slices.Contains(skipped, shard); hasMore; {
				page, err = namespace.ListDrafts.Call(ctx, c.Caller, shard, &namespace.DraftPage{Next: page.Next})
				if err != nil {
					return nil, err
				}
				drafts, hasMore = append(drafts, page.Drafts...), len(page.Next) > 0
			}
			return drafts, nil
		})
}

// listDrafts returns the drafts of the files at or below root.
func (c *Client) listDrafts(ctx context.Context, root string, skipped []statemachine.ShardID) ([]namedDraft, error) {
	names, err := parsePath(root)
	if err != nil {
		return nil, err
	}
	summaries, err := c.listAllDrafts(ctx, skipped)
	if err != nil {
		return nil, err
	}
	drafts, paths := make([]namedDraft, len(summaries)), &pathUpdater{caller: c.Caller}
	for index, summary := range summaries {
		drafts[index].DraftSummary = summary
	}
	err = RunConcurrently(ctx, drafts, func(ctx context.Context, draft *namedDraft) (err error) {
		draft.path, err = findDraftPath(ctx, paths, &draft.DraftSummary)
		return err
	})
	pathPrefix := strings.Join(append(names, ""), "/")
	return slices.DeleteFunc(drafts, func(draft namedDraft) bool {
		return !strings.HasPrefix(draft.path+"/", pathPrefix)
	}), err
}

// awaitPublication returns those of drafts that still exist at deadline.
func (c *Client) awaitPublication(
	ctx context.Context, drafts []namedDraft, deadline time.Duration, skipped []statemachine.ShardID,
) ([]namedDraft, error) {
	for len(drafts) > 0 {
		isFinal := clock.Now() >= deadline
		summaries, err := c.listAllDrafts(ctx, skipped)
		if err != nil {
			return nil, err
		}
		exists := map[[3]uint64]bool{}
		for _, summary := range summaries {
			exists[identifyDraft(&summary)] = true
		}
		drafts = slices.DeleteFunc(drafts, func(draft namedDraft) bool { return !exists[identifyDraft(&draft.DraftSummary)] })
		if isFinal || len(drafts) == 0 {
			break
		}
		err = clock.Sleep(ctx, drainPollInterval)
		if err != nil {
			return nil, err
		}
	}
	return drafts, nil
}

// identifyDraft includes the time, because a handle reuses its draft id after a save.
func identifyDraft(draft *namespace.DraftSummary) [3]uint64 {
	return [3]uint64{uint64(draft.Epoch), draft.DraftID, uint64(draft.StageTime)}
}

// newUnpublishedError names the first of files.
func newUnpublishedError(files []UnpublishedFile) error {
	var names []string
	for _, file := range files[:min(len(files), maxUnpublishedFileCount)] {
		names = append(names, fmt.Sprintf("%q on %s", file.Path, QuoteText(file.Host)))
	}
	return fmt.Errorf("the bucket lacks durable writes until their writers close or unlock these files: %s",
		strings.Join(names, ", "))
}

// describeOldestDrafts is bounded in time, because it asks other shards, which can lack a quorum.
func (s *Server) describeOldestDrafts(ctx context.Context, drafts []namespace.DraftSummary) (files []UnpublishedFile) {
	slices.SortFunc(drafts, func(a, b namespace.DraftSummary) int { return cmp.Compare(a.StageTime, b.StageTime) })
	ctx, cancel := context.WithTimeout(ctx, unpublishedPathTimeout)
	defer cancel()
	paths := &pathUpdater{caller: s.Node}
	for _, summary := range drafts[:min(len(drafts), maxUnpublishedFileCount)] {
		path, err := findDraftPath(ctx, paths, &summary)
		if err != nil {
			path = ".../" + summary.File.Location.Name
		}
		draft := namedDraft{summary, path}
		files = append(files, draft.describeFile())
	}
	return files
}

// KeepDrafts makes a conflict copy of each draft on the shards that this gateway leads. It is for a former owner, whose
// hosts can no longer publish them.
func (s *Server) KeepDrafts(ctx context.Context) error {
	for _, leader := range s.Node.ListLeaders() {
		if version.GetActive() < 5 || leader.Shard == statemachine.SystemShard || leader.IsSuspended() {
			continue
		}
		batch := &namespace.UnpublishedBatch{}
		err := leader.ReadLocal(func(view *statemachine.View) {
			batch.HasMore = state.FindPendingKinds(view, state.PendingDraft) != 0
		})
		for err == nil && batch.HasMore {
			batch, err = namespace.KeepUnpublished.Call(ctx, leader, leader.Shard, batch)
		}
		if err != nil {
			return fmt.Errorf("copy the drafts of shard %d: %w", leader.Shard, err)
		}
	}
	return nil
}
