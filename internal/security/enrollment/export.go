package enrollment

import (
	"context"
	"log/slog"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// exportMethod gives an operator no further right, since one can create the token of a gateway, which stores the key.
var exportMethod = rpc.NewMethod[wire.Empty, authorityRecord](1322, "enrollment.export_authority")

// ExportAuthority returns the cluster's certificate authority with its key.
func ExportAuthority(ctx context.Context, router *membership.Router) (*pki.Authority, error) {
	record, err := membership.CallShard(ctx, router, statemachine.SystemShard, exportMethod, &wire.Empty{})
	if err != nil {
		return nil, err
	}
	return pki.ParseAuthority(record.Current)
}

func exportAuthority(_ context.Context, c call, _ *wire.Empty) (*authorityRecord, error) {
	if c.phase != PhaseStable {
		return nil, status.Errorf(status.InvalidArgument,
			"the certificate authority is being rotated: complete duplexfs certificate rotate-ca first")
	}
	slog.Warn("certificate authority exported", "audit", true, "by", c.conn.Identity().Name)
	encoded, err := c.current.Encode()
	return &authorityRecord{Current: encoded}, err
}
