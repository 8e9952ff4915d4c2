package devcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/pflag"

	"duplexfs.dev/duplexfs/internal/cluster/replication"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
)

const (
	defaultNodeCount = 3
	maxProcessCount  = 1000
)

// LoopbackExport is the Config.NFSExport that gives every user of this machine the whole bucket.
const LoopbackExport = "127.0.0.0/8 no-root-squash any-port"

// Config describes the cluster that Start runs.
type Config struct {
	// Directory holds all data, logs, certificates and mount points.
	Directory string
	// Binary is the duplexfs executable. The default is the running one.
	Binary string
	// RunsOwnStore starts the simulated store from the running executable instead of Binary.
	RunsOwnStore bool

	// Gateways, Stores and BaseLayer are fixed when Directory is first used. Their zero values
	// select what Directory has or, in a new one, 3 nodes and an empty bucket.
	Gateways  int
	Stores    int
	BaseLayer simdata.Layer
	Hosts     int

	// StoreProfile is "local" (the default) or "s3".
	StoreProfile string
	// RoundTrip is added to all traffic between mounts and gateways, and among gateways.
	RoundTrip time.Duration
	// ExternalStore replaces the simulated store.
	ExternalStore *ExternalStore
	// Transfer applies if another cluster owns the prefix of ExternalStore.
	Transfer Transfer
	// FaultInjection enables disk and network faults, and makes Process.Kill lose unsynced writes.
	FaultInjection bool
	// WriteCheck is the replication.Config.WriteCheck of each gateway but the second, which copies writes as usual.
	WriteCheck replication.Comparison
	// Profiling gives each mount a DebugAddress that serves pprof.
	Profiling bool
	// NFSExport, unless empty, is the --nfs-export of each gateway. Info.NFSAddresses then lists them.
	NFSExport string

	// Env is added to the environment of every process, and each list of arguments to the command
	// line of every process of its kind.
	Env         []string
	GatewayArgs []string
	StoreArgs   []string
	MountArgs   []string
	// DefaultArgsByGateway has arguments by gateway id, which GatewayArgs override.
	DefaultArgsByGateway map[int][]string
}

// ExternalStore names an existing versioned bucket.
type ExternalStore struct {
	Endpoint, Region, Bucket, Prefix string
	AccessKey, SecretKey             string
	// QueueURL is the bucket's SQS change feed, if it has one.
	QueueURL string
}

// GetMountTimeout returns the --timeout that MountArgs select.
func (c *Config) GetMountTimeout() time.Duration {
	flags := pflag.NewFlagSet("mount", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	timeout := flags.Duration("timeout", time.Minute, "")
	_ = flags.Parse(c.MountArgs) // A mount refuses an invalid value.
	return *timeout
}

func (c *Config) validate() error {
	if c.RoundTrip < 0 {
		return fmt.Errorf("the round trip is %v, expected at least 0", c.RoundTrip)
	}
	for name, count := range map[string]int{"gateways": c.Gateways, "stores": c.Stores, "hosts": c.Hosts} {
		if count < 0 || count > maxProcessCount {
			return fmt.Errorf("the number of %s is %d, expected 0 to %d", name, count, maxProcessCount)
		}
	}
	if c.Directory == "" {
		return errors.New("the cluster directory is not set")
	}
	if _, err := control.GetProfile(c.StoreProfile); err != nil {
		return err
	}
	if c.Hosts > 0 {
		if err := CheckFUSE(); err != nil {
			return err
		}
	}
	return c.BaseLayer.Validate()
}

// CheckFUSE returns an error that names the missing prerequisite if this user cannot mount.
func CheckFUSE() error {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		return fmt.Errorf(
			"FUSE is not available (run `modprobe fuse`; a container needs --device /dev/fuse --cap-add SYS_ADMIN): %w", err)
	}
	defer device.Close()
	if _, err := exec.LookPath(fusermountProgram); err != nil && os.Geteuid() != 0 {
		return fmt.Errorf("FUSE is not available (install the fuse3 package): %w", err)
	}
	return nil
}
