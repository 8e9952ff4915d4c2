package recovery

import (
	"context"
	"fmt"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/security/enrollment"
)

// revocationPrefix has an empty object for each revoked serial, which outlives a majority of the system shard.
const revocationPrefix = bucket.ReservedPrefix + "revoked/"

// StoreRevocations records serials in the bucket, so that Run revokes them again.
func StoreRevocations(ctx context.Context, c *admin.Client, serials []string) error {
	request := recoveryRequest{Shard: model.RootDirectory.Home(), Step: stepStoreRevocations, Keys: serials}
	return (&recovery{Client: c}).callShard(ctx, request, nil)
}

func (s *Server) storeRevocations(ctx context.Context, serials []string) error {
	return admin.RunConcurrently(ctx, serials, func(ctx context.Context, serial *string) error {
		_, err := s.Bucket.Put(ctx, revocationPrefix+*serial, nil, bucket.Condition{})
		return engine.IgnoreStale(err)
	})
}

// listReservedNames returns a page of the keys below prefix, without that prefix.
func (s *Server) listReservedNames(
	ctx context.Context, prefix string, cursor []byte,
) (names []string, next []byte, err error) {
	page, err := s.Bucket.List(ctx, bucket.ListRequest{Prefix: prefix, ContinuationToken: string(cursor)})
	if err != nil {
		return nil, nil, err
	}
	for _, version := range page.Versions {
		names = append(names, strings.TrimPrefix(version.Key, prefix))
	}
	if page.IsTruncated {
		next = []byte(page.NextContinuationToken)
	}
	return names, next, nil
}

// repeatRevocations skips the certificate of a surviving gateway, which the system shard refuses to revoke.
func (r *recovery) repeatRevocations(ctx context.Context) error {
	var serials []string
	request := recoveryRequest{Shard: model.RootDirectory.Home(), Step: stepListRevocations}
	if err := r.callShard(ctx, request, func(_ *recoveryRequest, reply *recoveryReply) {
		serials = append(serials, reply.Serials...)
	}); err != nil {
		return err
	}
	for _, serial := range serials {
		if serial == "" || r.Router.Topology().IsRevoked(serial) {
			continue
		}
		_, err := enrollment.Revoke.Call(ctx, r.Caller, statemachine.SystemShard, &enrollment.RevokeRequest{Serial: serial})
		if err != nil && !status.Is(err, status.InvalidArgument) {
			return err
		}
	}
	return nil
}

// RepeatEarlierRevocations precedes a transfer of ownership, because the certificates that an earlier site has revoked
// are valid at a later one.
func RepeatEarlierRevocations(ctx context.Context, c *admin.Client) error {
	if c.Router.Topology().Site == 0 {
		return nil
	}
	err := (&recovery{Client: c}).repeatRevocations(ctx)
	if err != nil {
		return fmt.Errorf("repeat the revocations of the earlier site: %w", err)
	}
	return nil
}
