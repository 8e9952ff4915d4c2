package main

import (
	"context"
	"errors"
	"log/slog"

	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/mount/fusedev"
	"duplexfs.dev/duplexfs/internal/mount/fuseserver"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/security/enrollment"
)

// serveSession serves device with the client core until it is unmounted or ctx ends.
// onReady precedes the first request.
func serveSession(
	ctx context.Context, device *fusedev.Device, router *membership.Router, mux *rpc.Mux, options *mountFlags,
	onReady func(),
) error {
	host, err := session.Connect(ctx, router, mux, options.client, fuseserver.NewProcesses())
	if err != nil {
		return errors.Join(err, device.Abandon())
	}
	defer host.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go enrollment.RunRenewal(ctx, router)
	go router.PollTopology(ctx)

	stopWatchdog, err := device.StartWatchdog()
	defer stopWatchdog()
	if err != nil {
		slog.Warn("the watchdog did not start: if this mount is killed, it can need umount -f", "error", err)
	}
	credentials := router.Credentials()
	identity := caller.Host{Name: credentials.Identity().Name, GetAuthorityPEM: credentials.AuthorityPEM}
	stopSharing, err := fuseserver.ShareClaims(host, identity, device.GetNumber())
	defer stopSharing()
	if err != nil {
		slog.Warn("the host's other mounts will not fence the programs that lose a lock here", "error", err)
	}
	onReady()
	return fuseserver.Serve(ctx, device, host, options.fileSystem)
}
