package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// maxListedPageProblems bounds CheckReport.PageProblems.
const maxListedPageProblems = 100

var pageCheckMethod = rpc.NewMethod[pageCheckRequest, pageCheckReply](1264, "admin.check_pages")

func (s *Server) registerPageCheck() {
	rpc.Handle(s.Node.Mux(), pageCheckMethod, AllowedRoles, s.servePageCheck)
}

func describeState(leader *shard.Leader) *StateStatus {
	state := leader.GetStateStatus()
	described := &StateStatus{
		ResidentBytes: state.ResidentBytes, LimitBytes: state.LimitBytes, EvictedBytes: state.Evicted.ByteCount,
		PageCount: state.Evicted.PageCount, PinnedBytes: map[string]int64{},
		Failure: state.Failure, LostPage: state.LostPage, PageChange: state.PageChange,
	}
	if state.IsMeasured {
		described.MeasuredShardCount = 1
	}
	for reason, byteCount := range state.PinnedBytes {
		described.PinnedBytes[string(reason)] = byteCount
	}
	return described
}

func (s *StateStatus) addShards(other *StateStatus) {
	s.MeasuredShardCount += other.MeasuredShardCount
	s.ResidentBytes += other.ResidentBytes
	s.LimitBytes += other.LimitBytes
	s.EvictedBytes += other.EvictedBytes
	s.PageCount += other.PageCount
	s.Failure, s.LostPage = cmp.Or(s.Failure, other.Failure), cmp.Or(s.LostPage, other.LostPage)
	s.PageChange = cmp.Or(s.PageChange, other.PageChange)
	if s.PinnedBytes == nil {
		s.PinnedBytes = map[string]int64{}
	}
	for reason, byteCount := range other.PinnedBytes {
		s.PinnedBytes[reason] += byteCount
	}
}

func formatSize(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }

// FormatState returns the size of the state and its limit.
func (s *Status) FormatState() string {
	state, limit := &s.State, "no limit"
	if state.MeasuredShardCount < s.ShardCount-1 { // ShardCount includes the system shard.
		return "unknown"
	}
	if state.LimitBytes > 0 {
		limit = "limit " + formatSize(state.LimitBytes)
	}
	return fmt.Sprintf("%s, %s, %s evicted to the bucket", formatSize(state.ResidentBytes), limit,
		formatSize(state.EvictedBytes))
}

// formatPinned lists the largest reason first.
func (s *StateStatus) formatPinned() string {
	reasons := slices.SortedFunc(maps.Keys(s.PinnedBytes), func(left, right string) int {
		return cmp.Or(cmp.Compare(s.PinnedBytes[right], s.PinnedBytes[left]), cmp.Compare(left, right))
	})
	for index, reason := range reasons {
		reasons[index] = fmt.Sprintf("%s %s", reason, formatSize(s.PinnedBytes[reason]))
	}
	return cmp.Or(strings.Join(reasons, "; "), "nothing")
}

func (s *Status) addEvictionAdvice() {
	state := &s.State
	s.addAction(state.PageChange != "", "Exclude .duplexfs/ from mirrors and lifecycle rules: %s",
		QuoteText(state.PageChange))
	s.addAction(state.Failure != "", "The state cannot be evicted, so it can outgrow --state-limit: %s",
		QuoteText(state.Failure))
	var pinnedBytes int64
	for _, byteCount := range state.PinnedBytes {
		pinnedBytes += byteCount
	}
	s.addAction(state.LimitBytes > 0 && pinnedBytes > state.LimitBytes,
		"The state exceeds --state-limit, because %s of it cannot be evicted. Raise the limit if that lasts.",
		formatSize(pinnedBytes))
}

func (s *Server) servePageCheck(ctx context.Context, _ *rpc.Conn, request *pageCheckRequest) (*pageCheckReply, error) {
	if statemachine.ShardID(request.Shard) == statemachine.SystemShard {
		return nil, status.Errorf(status.InvalidArgument, "shard %d has no pages", request.Shard)
	}
	leader, err := s.Node.GetLeader(statemachine.ShardID(request.Shard))
	if err != nil {
		return nil, err
	}
	check, err := leader.CheckPages(ctx, request.After)
	if err != nil {
		return nil, err
	}
	return &pageCheckReply{check.PageCount, check.Problems, check.Next}, nil
}

// checkPages reads each page of the evicted state, and adds the outcome to report.
func (c *Client) checkPages(ctx context.Context, report *CheckReport) error {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(directoryConcurrency)
	for id := range statemachine.ShardID(c.Router.ShardCount()) {
		group.Go(func() error {
			for request := (&pageCheckRequest{Shard: uint32(id + 1)}); ; {
				reply, err := membership.CallShard(ctx, c.Router, id+1, pageCheckMethod, request)
				if err != nil {
					return err
				}
				mutex.Lock()
				report.PageCount += reply.PageCount
				problems := append(report.PageProblems, reply.Problems...)
				report.PageProblems = problems[:min(len(problems), maxListedPageProblems)]
				mutex.Unlock()
				request.After = reply.Next
				if len(reply.Next) == 0 {
					return nil
				}
			}
		})
	}
	return group.Wait()
}

// NeedsRecovery reports whether a cluster whose shards all have their majority may be recovered.
func (s *Status) NeedsRecovery() bool { return s.UnrecoveredCount > 0 || s.State.LostPage != "" }
