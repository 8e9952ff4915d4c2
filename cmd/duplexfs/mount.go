package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/mount/fstab"
	"duplexfs.dev/duplexfs/internal/mount/fusedev"
	"duplexfs.dev/duplexfs/internal/mount/fuseserver"
	"duplexfs.dev/duplexfs/internal/platform/config"
	"duplexfs.dev/duplexfs/internal/platform/debugserver"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

type mountFlags struct {
	gateways       []string
	tlsDirectory   string
	consistency    string
	debugAddress   string
	faultInjection bool
	fileSystem     fuseserver.Config
	logPath        string
	pidPath        string
	notifiesParent bool
	takesOver      bool
	// subdirectory is the mounted path, from the root of the namespace.
	subdirectory string
	client       session.Config
	kernel       fusedev.Options
}

func init() {
	var options mountFlags
	command := &cobra.Command{
		Use:   "mount DIRECTORY",
		Short: "Mount the bucket on this host",
		Long: "Mount the bucket on DIRECTORY and stay in the foreground. SIGINT, SIGTERM or umount ends the mount.\n" +
			"To mount in the background or from /etc/fstab, use mount -t duplexfs.",
		Example: "  duplexfs mount /mnt/claims --gateways gw1:7400,gw2:7400,gw3:7400 --tls-dir /etc/duplexfs/tls",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runMount(command.Context(), arguments[0], &options)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.gateways, "gateways", nil, "addresses of one or more gateways")
	flags.StringVar(&options.tlsDirectory, "tls-dir", "", "directory with this host's ca.crt, tls.crt and tls.key")
	flags.StringVar(&options.client.Subdirectory, "subdirectory", "",
		"mount only this directory (default: the prefix of the certificate)")
	flags.BoolVar(&options.kernel.ReadOnly, "read-only", false, "refuse every change")
	flags.BoolVar(&options.kernel.NoExec, "noexec", false, "refuse to run programs from the mount")
	flags.BoolVar(&options.kernel.AllowOther, "allow-other", os.Geteuid() == 0,
		"let every user access the mount, subject to permissions")
	flags.StringVar(&options.consistency, "consistency", "standard",
		"standard, or strict: lookups, listings and locks check the bucket, and opens and changes wait for their export")
	// Shared opens let databases and overlayfs work. They are off because unlocked readers and writers of the mount
	// can then mix two writes. See journal/decisions/shared-opens.md.
	flags.BoolVar(&options.client.SharesOpens, "shared-opens", false,
		"let the opens of a file share its unsaved writes, as on a local disk: for databases and overlayfs")
	// This spares 32-bit programs EOVERFLOW. It is off because two files of a large bucket can then have one number.
	// See journal/decisions/host-inode-numbers.md.
	flags.BoolVar(&options.fileSystem.Has32BitNumbers, "inode32", false,
		"report inode numbers and a capacity that fit 32 bits, for programs without large-file support")
	flags.DurationVar(&options.client.Timeout, "timeout", time.Minute,
		"how long an operation waits for the gateways before it fails with EIO")
	config.BytesVar(flags, &options.client.CacheBytes, "cache-size", 32<<20,
		"memory for read-ahead and file content, besides the kernel's page cache")
	flags.BoolVar(&options.client.DirectHandover, "direct-handover", true,
		"pass contended locks straight to other hosts; opens a UDP port at the first wait for a lock")
	flags.DurationVar(&options.client.SimulatedRoundTrip, "simulated-round-trip", 0,
		"delay datagrams to other hosts by half of this (for tests)")
	_ = flags.MarkHidden("simulated-round-trip")
	flags.StringVar(&options.debugAddress, "debug-listen", "", "address that serves metrics and profiles")
	flags.BoolVar(&options.fileSystem.LogsRequests, "log-requests", false, "log every FUSE request")
	flags.BoolVar(&options.faultInjection, "fault-injection", false, "accept partitions on --debug-listen (for tests)")
	flags.StringVar(&options.logPath, "log-file", "",
		"once mounted, append the log to this file instead of standard error")
	flags.StringVar(&options.pidPath, "pid-file", "", "once mounted, write the process id to this file")
	flags.BoolVar(&options.takesOver, "takeover", false,
		"replace the process of the mount on DIRECTORY, whose programs keep their files and locks")
	flags.BoolVar(&options.notifiesParent, "notify-parent", false, "report readiness to "+fstab.HelperName)
	_ = flags.MarkHidden("notify-parent")
	flags.BoolVar(&options.kernel.EmulatesOldKernel, "emulate-old-kernel", false,
		"do not use the FUSE capabilities of Linux 6.6 (for tests)")
	_ = flags.MarkHidden("emulate-old-kernel")
	flags.BoolVar(&options.kernel.EmulatesRingDefect, "emulate-ring-defect", false,
		"make the kernel repeat the offsets of io_uring (for tests)")
	_ = flags.MarkHidden("emulate-ring-defect")
	rootCommand.AddCommand(command)
}

func (f *mountFlags) validate() error {
	switch {
	case len(f.gateways) == 0 || f.tlsDirectory == "":
		return errors.New("--gateways and --tls-dir are required")
	case f.consistency != "standard" && f.consistency != "strict":
		return fmt.Errorf("--consistency is %q, expected standard or strict", f.consistency)
	case f.client.Timeout <= 0:
		return fmt.Errorf("--timeout is %v, expected a positive duration", f.client.Timeout)
	case f.kernel.AllowOther:
		return caller.CheckTracing()
	}
	return nil
}

func runMount(ctx context.Context, directory string, options *mountFlags) error {
	if err := options.validate(); err != nil {
		return err
	}
	if err := caller.CheckNamespace(); err != nil {
		return err
	}
	credentials, err := pki.LoadCredentials(options.tlsDirectory)
	if err != nil {
		return err
	}
	// Gateways answer a node's lookups without asking the bucket, which would hide unimported objects.
	if credentials.Identity().Role == pki.RoleNode {
		return fmt.Errorf("%s has a gateway's certificate: to mount on this machine, join it as a host with another --config",
			options.tlsDirectory)
	}
	redirectLog := func() error { return nil }
	if options.logPath != "" {
		if redirectLog, err = fstab.OpenLog(options.logPath); err != nil {
			return err
		}
	}
	mux := rpc.NewMux()
	router := membership.NewRouter(options.gateways, credentials, mux)
	defer router.Close()
	options.deriveSettings(credentials.Identity())
	process := newMountProcess(router, mux, options)
	debugHandler := debugserver.NewHandler(mux, options.faultInjection)
	announceMount := func() {
		err := errors.Join(writePIDFile(options.pidPath), redirectLog())
		if options.notifiesParent {
			err = errors.Join(err, fstab.NotifyParent())
		}
		if err != nil {
			slog.Warn("the mount could not write its --pid-file or leave its terminal", "error", err)
		}
		slog.Info("mounted", "source", options.kernel.Source, "directory", directory)
	}
	if options.takesOver {
		return process.continueMount(ctx, directory, debugHandler, announceMount)
	}
	stopDebugServer, err := debugserver.Start(options.debugAddress, debugHandler)
	if err != nil {
		return err
	}
	defer stopDebugServer()
	err = process.mountDirectory(ctx, directory)
	if err != nil {
		return err
	}
	return process.serveMount(ctx, announceMount)
}

// deriveSettings completes f with what follows from its flags and from identity.
func (f *mountFlags) deriveSettings(identity pki.Identity) {
	f.client.Strict = f.consistency == "strict"
	f.fileSystem.SharesOpens = f.client.SharesOpens
	prefixPath := strings.Join(keymap.EncodePrefix(identity.Prefix), "/")
	f.subdirectory = cmp.Or(path.Clean("/" + f.client.Subdirectory)[1:], prefixPath)
	f.kernel.Source = fstab.FormatSource(f.gateways, f.subdirectory)
	f.kernel.ReadOnly = f.kernel.ReadOnly || identity.ReadOnly
}
