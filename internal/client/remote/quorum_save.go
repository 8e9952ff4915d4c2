package remote

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// findCommittedResult returns the leader's result if a majority of its voters has stored the same entry, or nil.
func findCommittedResult(reports []*protocol.StoredSave) *protocol.FileReply {
	for _, leader := range reports {
		storedCount := 0
		for _, voter := range leader.Voters {
			if slices.ContainsFunc(reports, func(report *protocol.StoredSave) bool {
				return report.Replica == voter && report.Term == leader.Term && report.Index == leader.Index
			}) {
				storedCount++
			}
		}
		if storedCount > len(leader.Voters)/2 {
			return leader.Result
		}
	}
	return nil
}

// SendSave is SendMutation that, unless planned is nil, also asks every replica. It then learns of the
// commit half a round trip earlier.
func (c *Client) SendSave(
	ctx context.Context, held *Lease, request protocol.SaveRequest, planned *Handover,
) (*protocol.FileReply, error) {
	if planned == nil {
		return SendMutation(ctx, c, held, mountrpc.Save, &request, &request.ID)
	}
	var reply *protocol.FileReply
	var err error
	answered, sendTime := make(chan struct{}), clock.Now()
	request.Writes = slices.Clone(request.Writes)
	request.Handover, request.GrantedWaiterID = &planned.plan, planned.grantedWaiterID
	watch := &protocol.WatchRequest{Shard: request.GetShard(), Secret: planned.secret}
	go func() { // These calls can outlast the function, but not ctx.
		defer close(answered)
		reply, err = SendMutation(ctx, c, held, mountrpc.Save, &request, &request.ID)
	}()
	replicas := c.router.Topology().Shards[watch.Shard].ListHolders()
	received := make(chan *protocol.StoredSave, len(replicas))
	for _, node := range replicas {
		go func() {
			if report, err := membership.CallNode(ctx, c.router, node, mountrpc.WatchSave, watch); err == nil {
				received <- report
			}
		}()
	}
	for reports := []*protocol.StoredSave{}; ; {
		select {
		case <-answered:
			if err != nil || reply.Outcome != protocol.OutcomeApplied {
				planned.leaderReport.Store(nil) // The offer has a revision that may not exist.
			}
			return reply, err
		case report := <-received:
			reports = append(reports, report)
			if len(report.Voters) > 0 {
				c.roundTrip.addSample(clock.Now() - sendTime)
				planned.leaderReport.Store(report)
			}
			if result := findCommittedResult(reports); result != nil {
				shortcutCounter.WithLabelValues("quorum_save").Inc()
				return result, nil
			}
		}
	}
}
