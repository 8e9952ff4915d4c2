package claims

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// The rates of load 1, per second.
const (
	peakFileOperationRate = 60_000
	peakActionRate        = peakFileOperationRate / 1.95 // The mix has 1.95 calls per action.
	peakPutRate           = 15_000
)

const (
	minDocumentCount  = 1_000
	maxDocumentCount  = 100_000_000
	maxHostCount      = 10_000
	maxSizeDivisor    = 64
	maxGeneratorCount = 1 << 12
	maxActionCount    = 1 << 30
)

// Config describes one run.
type Config struct {
	Cluster *devcluster.Info
	// InProcessHostCount, if not 0, replaces the mounts of Cluster with that many hosts that bypass FUSE.
	InProcessHostCount int
	// FileLoad and ObjectLoad are the load of all generators together, as multiples of the peak.
	FileLoad, ObjectLoad float64
	// ActionRates, if not nil, replaces the mix and both loads with actions per second, by the name of the action.
	ActionRates map[string]int
	Duration    time.Duration
	Seed        uint64
	// DocumentCount is the size of the set from which documents are drawn.
	DocumentCount int
	// DocumentSetCount divides the documents and the load into sets with independent rankings. 0 stands for 1.
	DocumentSetCount int
	SizeDivisor      int
	// HasUniformKeys draws documents uniformly instead of by Zipf. HasHostAffinity keeps each host in one claim for
	// about meanActionsPerClaim actions. Both are variants, which show whether a gain depends on the standard workload.
	HasUniformKeys, HasHostAffinity bool
	// IntakeShare is the share of new keys that go to the flat intake directory.
	IntakeShare float64

	// Sparse prepares only the documents and directories that the schedule uses. It is implied if
	// the bucket's base layer has fewer than DocumentCount documents.
	Sparse bool
	// SkipPreparation relies on an earlier run, not sparse, with the same DocumentCount.
	SkipPreparation bool

	// GeneratorCount processes, each with its own GeneratorIndex and mounts, share the load. They
	// need the same Seed and StartTime. The zero StartTime is the end of the last one's preparation.
	GeneratorIndex, GeneratorCount int
	StartTime                      time.Time

	// ConvergenceTimeout is how long a write may take to reach the other side.
	ConvergenceTimeout time.Duration
	// SampleTimeout, if set, replaces ConvergenceTimeout for the writes that are sampled during the load.
	SampleTimeout time.Duration
	// ReportIncident, if set, is called at the end of each failed action, and with a nil err for each
	// sampled write whose visibility took longer than bench.ConvergenceLimit.
	ReportIncident func(duration time.Duration, err error)
	// DropsLateActions makes an action that cannot start in time count as dropped, instead of as failed.
	DropsLateActions bool
	// Surge, if not nil, needs DropsLateActions.
	Surge *Surge
	// OwnsProcess lets the run change settings of the Go runtime during the load.
	OwnsProcess bool
	// PinsHosts runs each mount, and the calls of its host, on one core during the load.
	PinsHosts bool
	// PinnedCoreCount is the number of cores that those share. 0 selects pinnedShare of the cores.
	PinnedCoreCount int
	// IsolatesHosts keeps the gateways, the store and the rest of the generator off those cores.
	IsolatesHosts bool
	// ProfileDirectory, if set, receives the files of bench.RecordProfiles.
	ProfileDirectory string
	// DuringLoad, if set, runs beside the load. Its context ends with the schedule.
	DuringLoad func(ctx context.Context) error
}

func (c *Config) validate() error {
	names := ListActionNames()
	for name, rate := range c.ActionRates {
		if !slices.Contains(names, name) || rate <= 0 {
			return fmt.Errorf("the action rate is %s=%d, expected a positive rate for one of %v", name, rate, names)
		}
	}
	switch {
	case c.InProcessHostCount < 0 || c.InProcessHostCount > maxHostCount:
		return fmt.Errorf("the in-process host count is %d, expected 0 to %d", c.InProcessHostCount, maxHostCount)
	case c.InProcessHostCount > 0 && c.PinsHosts:
		return errors.New("in-process hosts have no mount to pin")
	case c.PinnedCoreCount < 0 || c.PinnedCoreCount > 0 && !c.PinsHosts:
		return fmt.Errorf("the pinned core count is %d, expected a positive count with --pin-hosts", c.PinnedCoreCount)
	case c.IsolatesHosts && !c.PinsHosts:
		return errors.New("only pinned hosts can be isolated")
	case c.getHostCount() == 0:
		return errors.New("the cluster has no mounts")
	case !(c.FileLoad > 0 && c.ObjectLoad > 0) || c.Duration <= 0:
		return fmt.Errorf("file load %v, object load %v and duration %v must be positive", c.FileLoad,
			c.ObjectLoad, c.Duration)
	case c.DocumentCount < minDocumentCount || c.DocumentCount > maxDocumentCount:
		return fmt.Errorf("the document count is %d, expected %d to %d", c.DocumentCount, minDocumentCount, maxDocumentCount)
	case c.DocumentSetCount < 0 || c.DocumentSetCount > c.DocumentCount/minDocumentCount:
		return fmt.Errorf("the document set count is %d, expected 1 to %d", c.DocumentSetCount,
			c.DocumentCount/minDocumentCount)
	case c.SizeDivisor < 1 || c.SizeDivisor > maxSizeDivisor:
		return fmt.Errorf("the size divisor is %d, expected 1 to %d", c.SizeDivisor, maxSizeDivisor)
	case c.GeneratorIndex < 0 || c.GeneratorIndex >= c.GeneratorCount || c.GeneratorCount > maxGeneratorCount:
		return fmt.Errorf("generator %d of %d is invalid, expected 0 <= index < count <= %d", c.GeneratorIndex,
			c.GeneratorCount, maxGeneratorCount)
	case c.GeneratorCount > 1 && c.Seed == 0:
		return errors.New("several generators need the same --seed")
	case c.estimateActionCount() > maxActionCount:
		return fmt.Errorf("the load and the duration give %.0f actions per generator, expected at most %d",
			c.estimateActionCount(), maxActionCount)
	}
	return c.Surge.validate()
}

func (c *Config) getHostCount() int { return cmp.Or(c.InProcessHostCount, len(c.Cluster.Mounts)) }

func (c *Config) getSetCount() int { return max(c.DocumentSetCount, 1) }

// getRates returns the actions per second of this generator, by kind.
func (c *Config) getRates() (rates [actionKindCount]float64) {
	for kind, definition := range actionDefinitions {
		rate := definition.fileShare*peakActionRate*c.FileLoad + definition.putShare*peakPutRate*c.ObjectLoad
		if c.ActionRates != nil {
			rate = float64(c.ActionRates[definition.name])
		}
		rates[kind] = rate * c.Surge.getFactor(actionKind(kind)) / float64(c.GeneratorCount)
	}
	return rates
}

func (c *Config) estimateActionCount() (count float64) {
	for _, rate := range c.getRates() {
		count += rate * c.Duration.Seconds()
	}
	return count
}
