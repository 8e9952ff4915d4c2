package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"syscall"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/fusedev"
	"duplexfs.dev/duplexfs/internal/mount/takeover"
	"duplexfs.dev/duplexfs/internal/platform/debugserver"
	"duplexfs.dev/duplexfs/internal/platform/objectgraph"
)

// predecessorExitTimeout bounds the wait for the address of --debug-listen.
const predecessorExitTimeout = 30 * time.Second

// listFixedSettings returns the settings that the kernel's mount, the open files or the lease depend on.
func (p *mountProcess) listFixedSettings() map[string]string {
	options, identity := p.options, p.router.Credentials().Identity()
	return map[string]string{
		"--subdirectory":                options.subdirectory,
		"--read-only":                   strconv.FormatBool(options.kernel.ReadOnly),
		"--noexec":                      strconv.FormatBool(options.kernel.NoExec),
		"--allow-other":                 strconv.FormatBool(options.kernel.AllowOther),
		"--shared-opens":                strconv.FormatBool(options.client.SharesOpens),
		"--inode32":                     strconv.FormatBool(options.fileSystem.Has32BitNumbers),
		"the site":                      strconv.FormatUint(p.router.Topology().Site, 10),
		"the certificate's name":        identity.Name,
		"the certificate's prefix":      identity.Prefix,
		"the certificate's root squash": strconv.FormatBool(identity.RootSquash),
	}
}

func (p *mountProcess) makeOffer() takeover.Offer {
	return takeover.Offer{
		Settings: p.listFixedSettings(), AuthorityPEM: p.router.Credentials().AuthorityPEM(),
		LeaseEpoch: uint64(p.host.Remote().GetLease().Epoch()),
	}
}

// checkOffer fails unless this process can continue the mount of offer.
func (p *mountProcess) checkOffer(ctx context.Context, offer *takeover.Offer) error {
	settings := p.listFixedSettings()
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		running, isKnown := offer.Settings[name]
		if isKnown && running != settings[name] {
			return fmt.Errorf("%s is %q, and %q in the running mount: only an unmount can change that",
				name, settings[name], running)
		}
	}
	if !sharesCertificate(offer.AuthorityPEM, p.router.Credentials().AuthorityPEM()) {
		return fmt.Errorf("the certificate in %s is that of another cluster", p.options.tlsDirectory)
	}
	err := p.host.Remote().CheckLease(ctx, model.LeaseEpoch(offer.LeaseEpoch))
	if err != nil {
		return fmt.Errorf("renew the lease of the running mount: %w", err)
	}
	return nil
}

func sharesCertificate(firstPEM, secondPEM []byte) bool {
	for block, rest := pem.Decode(firstPEM); block != nil; block, rest = pem.Decode(rest) {
		if bytes.Contains(secondPEM, pem.EncodeToMemory(block)) {
			return true
		}
	}
	return false
}

// continueMount takes the mount on directory over, and serves it. onReady precedes the exit of the previous process.
func (p *mountProcess) continueMount(
	ctx context.Context, directory string, debugHandler http.Handler, onReady func(),
) error {
	predecessor, err := p.takeOver(ctx, directory)
	if err != nil {
		return fmt.Errorf("take over %s: %w", directory, err)
	}
	servingCtx, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	return p.serveMount(servingCtx, func() {
		onReady()
		// The sender of an earlier signal has meant to stop the takeover, which is too late, and not the mount.
		flushSignals()
		signaled, stop := signal.NotifyContext(servingCtx, syscall.SIGINT, syscall.SIGTERM)
		context.AfterFunc(signaled, func() {
			stopServing()
			stop()
		})
		if ctx.Err() != nil {
			slog.Warn("a signal came too late to stop the takeover: send another to end the mount")
		}
		predecessor.Dismiss()
		go p.serveDebugAddress(debugHandler) // ends at the latest after predecessorExitTimeout
	})
}

// flushSignals returns once package signal has passed on each signal that this process has received.
func flushSignals() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	signal.Stop(signals)
}

// serveDebugAddress starts a server that ends with this process. The previous process can still have the address.
func (p *mountProcess) serveDebugAddress(handler http.Handler) {
	startTime := time.Now()
	_, err := debugserver.Start(p.options.debugAddress, handler)
	for errors.Is(err, syscall.EADDRINUSE) && time.Since(startTime) < predecessorExitTimeout {
		time.Sleep(10 * time.Millisecond)
		_, err = debugserver.Start(p.options.debugAddress, handler)
	}
	if err != nil {
		slog.Warn("metrics and profiles are not served", "error", err)
	}
}

// takeOver returns once the previous process can no longer serve. Most failures precede the pause.
func (p *mountProcess) takeOver(ctx context.Context, directory string) (*takeover.Predecessor, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, p.options.client.Timeout,
		fmt.Errorf("the --timeout of %v has passed", p.options.client.Timeout))
	defer cancel()
	directory, device, err := fusedev.FindMount(directory)
	if err == nil {
		err = fusedev.LeaveMount(device, map[string]string{
			"--tls-dir": p.options.tlsDirectory, "--log-file": p.options.logPath,
			"--pid-file": filepath.Dir(cmp.Or(p.options.pidPath, "/")),
		})
	}
	if err != nil {
		return nil, err
	}
	err = p.router.Connect(ctx)
	if err != nil {
		return nil, fmt.Errorf("connect to the gateways: %w", err)
	}
	predecessor, err := takeover.Dial(device)
	if err != nil {
		return nil, err
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection would lengthen the pause.
	var resume func()
	checkOffer := func(offer *takeover.Offer) error { return p.checkOffer(ctx, offer) }
	err = predecessor.TakeOver(ctx, checkOffer, func(state objectgraph.Graph) (err error) {
		resume, err = p.mount.Restore(directory, p.options.kernel, state)
		if err == nil {
			p.prepareServing()
		}
		return err
	})
	if err != nil {
		if p.stopWatchdog != nil {
			p.stopWatchdog()
		}
		return nil, err
	}
	resume()
	slog.Info("took the mount over", "pid", predecessor.GetPID())
	return predecessor, nil
}

// writePIDFile replaces the file at path in one step, unless path is "".
func writePIDFile(path string) error {
	if path == "" {
		return nil
	}
	temporaryPath := fmt.Sprint(path, ".", os.Getpid())
	err := os.WriteFile(temporaryPath, fmt.Appendln(nil, os.Getpid()), 0o644)
	if err == nil {
		err = os.Rename(temporaryPath, path)
	}
	return err
}
