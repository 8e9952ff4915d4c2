package main

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/mount/fusedev"
	"duplexfs.dev/duplexfs/internal/mount/fuseserver"
	"duplexfs.dev/duplexfs/internal/mount/takeover"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/security/enrollment"
)

// mountProcess is the client core and the FUSE server of one mount.
type mountProcess struct {
	options *mountFlags
	router  *membership.Router
	host    *session.Session
	mount   *fuseserver.Mount
	// prepareServing sets these. listener is nil if the mount cannot be taken over.
	stopWatchdog, stopSharing func()
	listener                  *takeover.Listener
}

func newMountProcess(router *membership.Router, mux *rpc.Mux, options *mountFlags) *mountProcess {
	processes := fuseserver.NewProcesses()
	host := session.NewSession(router, mux, options.client, processes)
	mount := fuseserver.NewMount(host, processes, options.fileSystem)
	return &mountProcess{options: options, router: router, host: host, mount: mount}
}

// mountDirectory mounts before it connects, so that calls wait for a gateway instead of reaching the local directory.
func (p *mountProcess) mountDirectory(ctx context.Context, directory string) error {
	device, err := fusedev.Mount(directory, p.options.kernel)
	if err != nil {
		return err
	}
	err = p.host.Remote().Connect(ctx)
	if err != nil {
		return errors.Join(err, device.Abandon())
	}
	p.mount.Attach(device)
	p.prepareServing()
	return nil
}

// prepareServing has no effect on a process that still serves the mount, so it precedes the commit of a takeover.
func (p *mountProcess) prepareServing() {
	device, credentials := p.mount.GetDevice(), p.router.Credentials()
	var err error
	p.stopWatchdog, err = device.StartWatchdog()
	if err != nil {
		slog.Warn("the watchdog did not start: if this mount is killed, it can need umount -f", "error", err)
	}
	identity := caller.Host{Name: credentials.Identity().Name, GetAuthorityPEM: credentials.AuthorityPEM}
	p.stopSharing, err = p.mount.ShareClaims(identity)
	if err != nil {
		slog.Warn("the host's other mounts will not fence the programs that lose a lock here", "error", err)
	}
	p.listener, err = takeover.Listen(device.GetNumber())
	if err != nil {
		slog.Warn("this mount cannot be taken over", "error", err)
	}
}

// serveMount returns once the mount is unmounted or taken over, or ctx ends. onReady precedes the first request.
func (p *mountProcess) serveMount(ctx context.Context, onReady func()) error {
	defer p.stopWatchdog()
	p.host.Start()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go enrollment.RunRenewal(ctx, p.router)
	go p.router.PollTopology(ctx)
	var takeovers sync.WaitGroup
	if p.listener != nil {
		takeovers.Go(func() { p.listener.Serve(ctx, p.mount, p.makeOffer) })
	}
	onReady()
	err := p.mount.Serve(ctx)
	if errors.Is(err, fusedev.ErrTakenOver) {
		takeovers.Wait()
		p.host.Remote().Leave()
		return nil
	}
	p.stopSharing()
	p.host.Close()
	return err
}
