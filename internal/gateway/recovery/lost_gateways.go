package recovery

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// Gateways that an operator takes for lost can be running behind a partition. They serve only while they reach the
// bucket, so a recovery tells them of their removal through an object. A gateway looks for it at its start, and
// whenever the ownership record has a new version.

// removalDelay is how long a recovery lets the lost gateways find their objects, or lose their contact with the bucket.
const removalDelay = bucket.MaxContactAge

// formatRemovalKey includes the name of the certificate authority, because a later cluster on the bucket reuses node
// ids.
func formatRemovalKey(authorityName string, node membership.NodeID) string {
	return fmt.Sprintf("%sremoved/%s-%d", bucket.ReservedPrefix, strings.ReplaceAll(authorityName, " ", "-"), node)
}

// announceRemovals covers both authorities of a rotation.
func (s *Server) announceRemovals(ctx context.Context, nodes []membership.NodeID) error {
	for block, rest := pem.Decode(
		s.Node.Router().Credentials().AuthorityPEM()); block != nil; block, rest = pem.Decode(rest) {
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return err
		}
		for _, node := range nodes {
			_, err := s.Bucket.Put(ctx, formatRemovalKey(authority.Subject.CommonName, node), nil, bucket.Condition{})
			if engine.IgnoreStale(err) != nil {
				return err
			}
		}
	}
	err := s.Ownership.RewriteRecord(ctx)
	if err != nil {
		return err
	}
	return clock.Sleep(ctx, removalDelay)
}

// CheckRemoval returns shard.ErrRemoved if a recovery has declared this gateway lost. It confirms the HEAD with a
// listing, because a proxy can answer every HEAD with the headers of one object.
func (s *Server) CheckRemoval(ctx context.Context) error {
	key := formatRemovalKey(s.Node.Router().Credentials().Identity().Issuer, s.Node.ID())
	_, err := s.Bucket.Head(ctx, key, "")
	if status.Is(err, status.NotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	page, err := s.Bucket.List(ctx, bucket.ListRequest{Prefix: key})
	if err != nil {
		return err
	}
	if slices.ContainsFunc(page.Versions, func(version bucket.Version) bool { return version.Key == key }) {
		return shard.ErrRemoved
	}
	return status.Errorf(status.Unavailable, "a HEAD finds %q, but a listing does not", key)
}

// stopLostGateways includes those of an interrupted run.
func (r *recovery) stopLostGateways(ctx context.Context) error {
	request := recoveryRequest{Shard: model.RootDirectory.Home(), Step: stepAnnounceRemovals}
	for _, member := range r.Router.Topology().Members {
		if member.State == membership.StateRemoved {
			request.Removed = append(request.Removed, member.ID)
		}
	}
	if len(request.Removed) == 0 {
		return nil
	}
	return r.callShard(ctx, request, nil)
}
