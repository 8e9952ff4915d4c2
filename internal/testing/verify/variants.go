package verify

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// The lengths are coprime, so that consecutive seeds cover every combination.
var (
	variantGatewayCounts = []int{5, 3, 3, 7, 3, 5, 3, 9}
	// The default timeout of a mount outlasts every fault, so only a shorter one makes calls fail.
	variantMountArgs = [][]string{{"--timeout=3s"}, nil, nil}
	// The workloads are too slow to exceed the default rate for long.
	variantGatewayArgs = [][]string{nil, noEagerImports, nil, noEagerImports, noEagerImports}
	noEagerImports     = []string{"--eager-import-rate=0"}
	// Each row is then evicted once it has been unused for about a second.
	variantStateArgs = [13][]string{1: tinyStateLimit, 4: tinyStateLimit, 6: tinyStateLimit, 11: tinyStateLimit}
	tinyStateLimit   = []string{"--state-limit=1KiB"}
	// The mount with shared opens takes part in these workloads.
	sharedOpensWorkloads = []string{"ranges", "indexed", "append", "locked", "register", "shared"}
	// A gateway forgets a rename and an unused chunk within 5 minutes.
	variantIdleTimes = [11]time.Duration{5 * time.Minute}
)

// applyVariant sets the gateway count, the eager import rate, the state limit, the mount timeout and the idle time
// from the seed, unless they are set. It returns the equivalent flags. Under any seed one gateway evicts, another
// imports from events alone, and a further mount has shared opens.
func (c *Config) applyVariant() string {
	if !c.HasVariants || c.Existing != nil {
		return ""
	}
	c.Cluster.Gateways = cmp.Or(c.Cluster.Gateways, selectBySeed(c.Seed, variantGatewayCounts))
	if !c.IsIdleTimeSet {
		c.IdleTime = cmp.Or(c.IdleTime, selectBySeed(c.Seed, variantIdleTimes[:]))
	}
	if len(c.Cluster.MountArgs) == 0 && !c.RequireNoErrors {
		c.Cluster.MountArgs = selectBySeed(c.Seed, variantMountArgs)
	}
	hasFlags := c.Cluster.Binary == "" || c.UpgradeBinary != "" // A version without rolling upgrades can lack them.
	if hasFlags {
		c.HasSharedOpens = !slices.ContainsFunc(sharedOpensWorkloads, func(name string) bool {
			return !slices.Contains(c.Workloads, name)
		})
		c.Cluster.DefaultArgsByGateway = map[int][]string{1: tinyStateLimit, 3: noEagerImports}
	}
	if len(c.Cluster.GatewayArgs) == 0 && hasFlags {
		c.Cluster.GatewayArgs = slices.Concat(
			selectBySeed(c.Seed, variantGatewayArgs), selectBySeed(c.Seed, variantStateArgs[:]))
	}
	flags := fmt.Sprintf("--gateways=%d --idle-time=%s", c.Cluster.Gateways, c.IdleTime)
	flags = strings.Join(append([]string{flags}, c.Cluster.GatewayArgs...), " --gateway-arg=")
	return strings.Join(append([]string{flags}, c.Cluster.MountArgs...), " --mount-arg=")
}

// getMountTimeout returns 0 for an existing cluster.
func (c *Config) getMountTimeout() time.Duration {
	if c.Existing != nil {
		return 0
	}
	return c.Cluster.GetMountTimeout()
}

// getRaceWindow assumes the default for an existing cluster.
func (c *Config) getRaceWindow() time.Duration {
	flags := pflag.NewFlagSet("gateway", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	window := flags.Duration("race-window", history.DefaultRaceWindow, "")
	_ = flags.Parse(c.Cluster.GatewayArgs) // A gateway has refused an invalid value.
	return *window
}

func selectBySeed[T any](seed uint64, options []T) T { return options[seed%uint64(len(options))] }
