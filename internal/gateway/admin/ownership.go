package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const ownershipPollInterval = 100 * time.Millisecond

var ownershipMethod = rpc.NewMethod[ownershipRequest, ownershipReply](1040, "admin.ownership")

func (s *Server) serveOwnership(
	ctx context.Context, conn *rpc.Conn, request *ownershipRequest,
) (*ownershipReply, error) {
	if request.IsTransfer {
		err := s.Bucket.CheckVersionIDs(ctx)
		if err == nil {
			err = s.Ownership.Transfer(ctx, request.SkipsWait, request.AcceptsOtherPrefix)
		}
		if err != nil {
			return nil, err
		}
		slog.Warn("ownership transferred", "audit", true, "prefix", s.Bucket.GetPrefix(),
			"no_wait", request.SkipsWait, "operator", conn.Identity().Name)
	}
	owners, err := s.Ownership.ListOwners(ctx)
	reply := &ownershipReply{}
	for _, owner := range owners {
		reply.Owners = append(reply.Owners, Owner(owner))
	}
	return reply, err
}

// ListOwners returns the cluster that serves each prefix of the bucket.
func (c *Client) ListOwners(ctx context.Context) ([]Owner, error) {
	reply, err := CallGateway(ctx, c, "", ownershipMethod, &ownershipRequest{})
	if err != nil {
		return nil, err
	}
	return append([]Owner{}, reply.Owners...), nil
}

// TransferOwnership makes this cluster the owner of its prefix, and returns once every gateway that answers serves.
// reportWait receives the length of the wait for the former owners, unless there is none.
func (c *Client) TransferOwnership(
	ctx context.Context, skipsWait, acceptsOtherPrefix bool, reportWait func(time.Duration),
) error {
	request := &ownershipRequest{IsTransfer: true, SkipsWait: skipsWait, AcceptsOtherPrefix: acceptsOtherPrefix}
	reply, err := CallGateway(ctx, c, "", ownershipMethod, request)
	if err != nil {
		return err
	}
	for _, owner := range reply.Owners {
		if owner.IsThisCluster && owner.WaitSeconds > 0 {
			reportWait(time.Duration(owner.WaitSeconds) * time.Second)
		}
	}
	for {
		var states []bucket.OwnershipState
		nodes := c.Router.Topology().ListNodes()
		for _, reply := range membership.CallNodes(ctx, c.Router, nodes, nodeTimeout, nodeStatusMethod, &wire.Empty{}) {
			if reply.Err == nil && reply.Response.Sync.IsBucketReachable {
				states = append(states, bucket.OwnershipState(reply.Response.OwnershipState))
			}
		}
		if slices.Contains(states, bucket.OwnershipLost) {
			return errors.New("another transfer has taken the prefix from this cluster")
		}
		if slices.Equal(slices.Compact(states), []bucket.OwnershipState{bucket.OwnershipHeld}) {
			return nil
		}
		err := clock.Sleep(ctx, ownershipPollInterval)
		if err != nil {
			return fmt.Errorf("the transfer is recorded, but has not ended; see duplexfs status: %w", err)
		}
	}
}

// assessOwnership returns the answer and the action for a cluster that may not serve, or a zero Answer.
func assessOwnership(replies []membership.Reply[nodeStatus]) (serving Answer, action string) {
	for _, reply := range replies {
		switch bucket.OwnershipState(reply.Response.OwnershipState) {
		case bucket.OwnershipRefused:
			return Answer{"no", "Another cluster owns the prefix."},
				"Serve another prefix, or run duplexfs ownership transfer to replace the other cluster."
		case bucket.OwnershipPending:
			return Answer{"no", "The former owner of the prefix can still act."},
				"Wait until the transfer of the prefix has ended."
		case bucket.OwnershipOutdated:
			return Answer{"no", "The disk of the gateway is from before other gateways joined."},
				"Empty its data and TLS directories and join again. If the others are gone for good, create a new cluster."
		case bucket.OwnershipDuplicated:
			return Answer{"no", "Gateways that these cannot reach serve the prefix as the same cluster."},
				"One of the two runs on copies of the other's disks. Stop the copies, and then restart the originals."
		case bucket.OwnershipLost:
			return Answer{"no", "The prefix was transferred to another cluster."},
				"Stop this cluster once its export backlog is 0 and it lists no unpublished file. " +
					"Its unexported saves become conflict copies."
		}
	}
	return Answer{}, ""
}

// PrintOwners writes owners as a table.
func PrintOwners(output io.Writer, owners []Owner) {
	fmt.Fprintln(output, "PREFIX\tCLUSTER\tGATEWAY\tSTATE")
	for _, owner := range owners {
		cluster, state := QuoteText(owner.Cluster), "serving"
		if owner.IsThisCluster {
			cluster += " (this one)"
		}
		if owner.WaitSeconds > 0 {
			state = "waiting for the former owner"
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\n", QuoteText("/"+owner.Prefix), cluster, QuoteText(owner.Gateway), state)
	}
}
