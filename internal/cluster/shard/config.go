package shard

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/placement"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/config"
	"duplexfs.dev/duplexfs/internal/platform/pki"
)

const (
	// DefaultReplicaCount is the number of replicas of each shard, given enough nodes.
	DefaultReplicaCount = membership.DefaultReplicaCount

	defaultCacheBytes = 256 << 20
	// maxOverlayBytes is about what a busy node writes between two checkpoints, which flush everything. The longer an
	// overlay lasts, the fewer short-lived rows and unexported bodies reach the database.
	maxOverlayBytes    = 128 << 20
	defaultRepairDelay = time.Minute
)

// Config describes one node. AddFlags documents the fields, and sets their defaults.
type Config struct {
	ID             membership.NodeID
	DataDirectory  string
	Listen         string
	Advertise      string
	Peers          []string
	Join           []string
	Zone           string
	ShardCount     int
	ReplicaCount   int
	RepairDelay    time.Duration
	TLSDirectory   string
	CacheBytes     int64
	DebugListen    string
	FaultInjection bool

	// OverlayBytes is that of replication.Config. The default is 3/8 of CacheBytes, up to maxOverlayBytes.
	OverlayBytes int64
	// IsShortOfCPU is that of replication.Config.
	IsShortOfCPU func() bool
	// PageStore is needed if Registry has paged tables. StateLimit, unless it is 0, then bounds the resident bytes of
	// all data shards together.
	PageStore  PageStore
	StateLimit int64
	// Scope is the membership.Topology.Scope that this node is configured for.
	Scope string
	// Registry holds the state machines. NewNode adds its own operations, so each node needs its
	// own Registry. Others may be added until Run.
	Registry *statemachine.Registry
}

// AddFlags binds the flags that every kind of node shares.
func AddFlags(flags *pflag.FlagSet, c *Config) {
	flags.Uint64Var(&c.ID, "id", 0, "node id (default: the id in the certificate)")
	flags.StringVar(&c.DataDirectory, "data-dir", "", "`directory` for this node's replicas (required)")
	flags.StringVar(&c.TLSDirectory, "tls-dir", "", "`directory` with ca.crt, tls.crt and tls.key (required)")
	flags.StringVar(&c.Listen, "listen", "", "`host:port` for nodes, mounts and tools (required)")
	flags.StringVar(&c.Advertise, "advertise", "",
		"`host:port` at which others reach this node (default: its entry in --peers, or --listen)")
	flags.StringSliceVar(&c.Peers, "peers", nil,
		"found a cluster of these nodes, as `id=host:port,...`; equal on all of them")
	flags.StringSliceVar(&c.Join, "join", nil, "join the cluster of any of these nodes, as `host:port,...`")
	flags.StringVar(&c.Zone, "zone", "", "failure domain of this node; each shard's replicas are spread over zones")
	flags.IntVar(&c.ShardCount, "shards", 0,
		"shard count, fixed when --peers founds the cluster (default: 4 per node, from 12 to 256)")
	flags.IntVar(&c.ReplicaCount, "replicas", DefaultReplicaCount,
		"replicas of each shard in a cluster that --peers founds; the default rises with 7 nodes or 7 zones")
	flags.DurationVar(&c.RepairDelay, "repair-delay", defaultRepairDelay,
		"time for which a node is down before its replicas are rebuilt elsewhere")
	config.BytesVar(flags, &c.CacheBytes, "cache-size", defaultCacheBytes, "memory for cached state")
	flags.StringVar(&c.DebugListen, "debug-listen", "",
		"`host:port` for /metrics, /healthz, /readyz and, from loopback, /debug/pprof")
	flags.BoolVar(&c.FaultInjection, "fault-injection", false, "accept injected disk and network faults; for tests only")
}

// resolveDefaults fills in defaults and validates c against the node's certificate.
func (c *Config) resolveDefaults(identity pki.Identity) error {
	c.ID = cmp.Or(c.ID, identity.NodeID)
	c.ShardCount = cmp.Or(c.ShardCount, min(max(4*len(c.Peers), 12), 256))
	switch {
	case identity.Role != pki.RoleNode:
		return fmt.Errorf("the certificate in --tls-dir %s has role %s, expected node", c.TLSDirectory, identity.Role)
	case c.ID != identity.NodeID:
		return fmt.Errorf("--id is %d, but the certificate in %s is for node %d", c.ID, c.TLSDirectory, identity.NodeID)
	case c.ID == 0 || c.ID > math.MaxUint32:
		return fmt.Errorf("--id %d is not between 1 and %d", c.ID, uint32(math.MaxUint32))
	case c.RepairDelay <= 0:
		return fmt.Errorf("--repair-delay is %s, expected more than 0", c.RepairDelay)
	case c.CacheBytes <= 0:
		return fmt.Errorf("--cache-size is %d, expected more than 0", c.CacheBytes)
	}
	return ValidateCounts(c.ShardCount, c.ReplicaCount)
}

func (c *Config) checkRequired() error {
	switch "" {
	case c.DataDirectory:
		return errors.New("--data-dir is required")
	case c.TLSDirectory:
		return errors.New("--tls-dir is required")
	case c.Listen:
		return errors.New("--listen is required")
	}
	return nil
}

// ValidateCounts checks the values of --shards and --replicas.
func ValidateCounts(shardCount, replicaCount int) error {
	if shardCount < 1 || shardCount > membership.MaxShardCount {
		return fmt.Errorf("--shards %d is not between 1 and %d", shardCount, membership.MaxShardCount)
	}
	if replicaCount < 1 || replicaCount > membership.MaxReplicaCount {
		return fmt.Errorf("--replicas %d is not between 1 and %d", replicaCount, membership.MaxReplicaCount)
	}
	return nil
}

// ValidateAddress checks that other machines can dial address, which is the value of flag.
func ValidateAddress(flag, address string) error {
	host, port, err := net.SplitHostPort(address)
	if number, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || number == 0 {
		return fmt.Errorf("%s %q is not of the form host:port", flag, address)
	}
	if ip, err := netip.ParseAddr(host); host == "" || (err == nil && ip.IsUnspecified()) {
		return fmt.Errorf("%s %q must name a host that other machines can reach", flag, address)
	}
	return nil
}

// parseLayout returns the layout of the cluster that --peers founds, or an empty Topology without --peers.
func (c *Config) parseLayout() (*membership.Topology, error) {
	if len(c.Peers) == 0 {
		return &membership.Topology{}, nil
	}
	var members []membership.Member
	for _, peer := range c.Peers {
		idText, address, _ := strings.Cut(peer, "=")
		id, err := strconv.ParseUint(idText, 10, 32)
		if err != nil || id == 0 {
			return nil, fmt.Errorf("--peers entry %q is not of the form id=host:port with a positive id", peer)
		}
		if err := ValidateAddress("--peers address", address); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(members, func(other membership.Member) bool {
			return other.ID == id || other.Address == address
		}) {
			return nil, fmt.Errorf("--peers entry %q repeats an id or an address", peer)
		}
		members = append(members, membership.Member{ID: id, Address: address})
	}
	return placement.NewLayout(members, c.ShardCount, c.ReplicaCount), nil
}

func (c *Config) checkScope(topology *membership.Topology) error {
	if topology.Scope != c.Scope {
		return fmt.Errorf("this node is configured for %q, but its cluster serves %q", c.Scope, topology.Scope)
	}
	return nil
}
