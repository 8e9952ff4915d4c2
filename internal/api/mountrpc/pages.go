package mountrpc

import (
	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// Calls that spare lookups their round trips.
var (
	// RenewDirectories goes to one gateway, and renews the directory leases of those shards that it leads.
	RenewDirectories = rpc.NewMethod[dirlease.RenewalRequest, dirlease.RenewalReply](750, "mount.renew_directories")
	// LeasePage never waits for the bucket or for a rename.
	LeasePage = rpc.NewMethod[protocol.PageRequest, protocol.Page](751, "mount.lease_page")
	// ReleasePage keeps a lease from delaying its holder's own change.
	ReleasePage = rpc.NewMethod[protocol.ReadLease, wire.Empty](752, "mount.release_page")
	// MutateWithPage spares the next change of a sequence its lookup.
	MutateWithPage = rpc.NewMethod[protocol.MutationWithPage, protocol.FileReply](1300, "mount.mutate_with_page")
	// CheckEarly overlaps the bucket request of an open or a rename with the lookup that precedes it.
	CheckEarly = rpc.NewMethod[protocol.EarlyCheckRequest, wire.Empty](1140, "mount.check_early")
	// ReportUsedNames may go to any gateway. It schedules the checks that heal lost events, as Lookup
	// and ReadDirectory do.
	ReportUsedNames = rpc.NewMethod[protocol.UsedNames, wire.Empty](753, "mount.report_used_names")
)
