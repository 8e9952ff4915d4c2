package claims

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/bench"
)

// sharedEditRankLimit bounds the documents whose edits are compared across generators. The most
// popular ones have nearly all lock handovers.
const sharedEditRankLimit = 100 * classCount

// Parameters are the settings that all generators of a run have in common.
type Parameters struct {
	Load            float64 `json:"load"`
	ObjectLoad      float64 `json:"object_load"`
	DurationSeconds float64 `json:"duration_seconds"`
	Seed            uint64  `json:"seed"`
	Documents       int     `json:"documents"`
	DocumentSets    int     `json:"document_sets"`
	SizeDivisor     int     `json:"size_divisor"`
	StoreProfile    string  `json:"store_profile"`
	Generators      int     `json:"generators"`
	PinsHosts       bool    `json:"pinned_hosts,omitempty"`
	PinnedCoreCount int     `json:"pinned_cores,omitempty"` // 0 stands for the default share.
	IsolatesHosts   bool    `json:"isolated_hosts,omitempty"`
	// A run with any of the following fields is not the standard workload.
	BypassesFUSE    bool   `json:"bypasses_fuse,omitempty"`
	ActionRates     string `json:"action_rates,omitempty"`
	HasUniformKeys  bool   `json:"uniform_keys,omitempty"`
	HasHostAffinity bool   `json:"host_affinity,omitempty"`
}

// Results holds the measurements of one generator, or of several after MergeResults.
type Results struct {
	Parameters        Parameters
	GeneratorIndex    int
	MountCount        int
	PreparedDocuments int
	FinalChecks       int
	RetainedCopies    RetainedCopies
	DroppedActions    int64
	Elapsed           time.Duration
	FinalCheckTime    time.Duration
	FeedDelay         time.Duration

	Problems         bench.Problems
	Actions          [actionKindCount]bench.Histogram
	Save, CachedRead bench.Histogram
	StartDelay       bench.Histogram
	Visibility       [2]bench.Histogram           // By the side that wrote.
	NetworkFloor     [floorLength]bench.Histogram // By the number of round trips, less 1.
	Bytes            [2]int64                     // Read and written, by side.
	Edits            map[int]EditRange
	Usage            bench.Usage
	BucketRequests   map[string]int64
	Cache            bench.CacheCounts

	timelineMutex sync.Mutex
	Timeline      []Second
	IntervalStats [maxTimelineLength]bench.Histogram
}

// Second describes the actions that were scheduled in one second of the run.
type Second struct {
	Saves           int64    `json:"saves"`
	SlowSaves       int64    `json:"slow_saves"`
	Stats           int64    `json:"stats"`
	SlowStats       int64    `json:"slow_stats"`
	MaxSaveMs       int64    `json:"max_save_ms"`
	MaxActionMs     int64    `json:"max_action_ms"`
	MaxVisibilityMs [2]int64 `json:"max_visibility_ms"` // By the side that wrote.
	QueuedEvents    int64    `json:"queued_events"`
	// FinishedOperations counts the file operations that ended in this second instead.
	FinishedOperations int64 `json:"finished_operations"`
	// Machine has the increase on the machine of the first generator.
	Machine bench.MachineCounters `json:"machine"`
}

func newResults(config *Config) *Results {
	results := &Results{
		Parameters: Parameters{
			Load: config.FileLoad, ObjectLoad: config.ObjectLoad, DurationSeconds: config.Duration.Seconds(), Seed: config.Seed,
			Documents: config.DocumentCount, DocumentSets: config.getSetCount(),
			SizeDivisor: config.SizeDivisor, StoreProfile: config.Cluster.StoreProfile, Generators: config.GeneratorCount,
			BypassesFUSE: config.InProcessHostCount > 0, PinsHosts: config.PinsHosts,
			PinnedCoreCount: config.PinnedCoreCount, IsolatesHosts: config.IsolatesHosts,
			HasUniformKeys: config.HasUniformKeys, HasHostAffinity: config.HasHostAffinity,
		},
		GeneratorIndex: config.GeneratorIndex,
		MountCount:     config.getHostCount(),
		Edits:          map[int]EditRange{},
		Usage:          bench.NewUsage(),
		Timeline:       make([]Second, (config.Duration-1)/time.Second+1),
	}
	if config.ActionRates != nil {
		results.Parameters.Load, results.Parameters.ObjectLoad = 0, 0
		results.Parameters.ActionRates = strings.TrimPrefix(fmt.Sprint(config.ActionRates), "map")
	}
	return results
}

func (r *Results) updateSecond(offset time.Duration, update Second) {
	r.timelineMutex.Lock()
	defer r.timelineMutex.Unlock()
	r.Timeline[min(int(offset/time.Second), len(r.Timeline)-1)].merge(update)
}

func (second *Second) merge(update Second) {
	second.Saves += update.Saves
	second.SlowSaves += update.SlowSaves
	second.Stats += update.Stats
	second.SlowStats += update.SlowStats
	second.MaxSaveMs = max(second.MaxSaveMs, update.MaxSaveMs)
	second.MaxActionMs = max(second.MaxActionMs, update.MaxActionMs)
	second.FinishedOperations += update.FinishedOperations
	second.Machine.Add(update.Machine, 1)
	for side, delay := range update.MaxVisibilityMs {
		second.MaxVisibilityMs[side] = max(second.MaxVisibilityMs[side], delay)
	}
	second.QueuedEvents = max(second.QueuedEvents, update.QueuedEvents)
}

func countIfSlow(latency, limit time.Duration) int64 {
	if latency > limit {
		return 1
	}
	return 0
}

func (r *Results) recordAction(kind actionKind, offset, latency time.Duration) {
	r.Actions[kind].Record(latency)
	callCount, update := actionDefinitions[kind].callCount, Second{MaxActionMs: latency.Milliseconds()}
	if callCount == 0 {
		return
	}
	if kind == statAction {
		r.getIntervalStats(offset).Record(latency)
		update.Stats, update.SlowStats = 1, countIfSlow(latency, readLimit)
	}
	r.updateSecond(offset, update)
	if end := offset + latency; end.Seconds() < r.Parameters.DurationSeconds {
		r.updateSecond(end, Second{FinishedOperations: callCount})
	}
}

func (r *Results) recordSave(offset, latency time.Duration, documentSize int) {
	if documentSize <= maxLimitedSaveSize {
		r.Save.Record(latency)
		r.updateSecond(offset, Second{
			Saves: 1, SlowSaves: countIfSlow(latency, saveLimit), MaxSaveMs: latency.Milliseconds(),
		})
	}
}

func (r *Results) recordVisibility(writer side, offset, delay time.Duration) {
	r.Visibility[writer].Record(delay)
	var update Second
	update.MaxVisibilityMs[writer] = delay.Milliseconds()
	r.updateSecond(offset, update)
}

func (r *Results) addBytes(side side, count int) { atomic.AddInt64(&r.Bytes[side], int64(count)) }

// addEdits records a violation for each document on which an edit was lost.
func (r *Results) addEdits(edits map[int]EditRange) {
	for rank, added := range edits {
		merged := r.Edits[rank].merge(added)
		if r.Edits[rank] = merged; merged.Count > merged.Last-merged.First+1 {
			r.Problems.AddViolation("P5",
				fmt.Errorf("%d locked edits of the document of rank %d wrote only the sequences %d to %d", merged.Count, rank,
					merged.First, merged.Last))
		}
	}
	maps.DeleteFunc(r.Edits, func(rank int, _ EditRange) bool {
		return rank >= sharedEditRankLimit*r.Parameters.DocumentSets
	})
}

// MergeResults combines the results of all generators of one run, given in any order.
func MergeResults(parts []*Results) (*Results, error) {
	if len(parts) == 0 {
		return nil, errors.New("there are no results to merge")
	}
	slices.SortFunc(parts, func(a, b *Results) int { return a.GeneratorIndex - b.GeneratorIndex })
	total := parts[0]
	if len(parts) != total.Parameters.Generators {
		return nil, fmt.Errorf("got the results of %d generators, expected %d", len(parts), total.Parameters.Generators)
	}
	firstUsage := total.Usage // Its maps are nil if the file omits them.
	total.Usage = bench.NewUsage()
	total.Usage.Merge(firstUsage)
	for index, part := range parts {
		if part.Edits == nil || len(part.Timeline) == 0 {
			return nil, fmt.Errorf("the results of generator %d have no Edits or no Timeline", part.GeneratorIndex)
		}
		if part.Parameters != total.Parameters || part.GeneratorIndex != index {
			return nil, fmt.Errorf("got generator %d of run %+v, expected generator %d of run %+v", part.GeneratorIndex,
				part.Parameters, index, total.Parameters)
		}
		if index > 0 {
			total.addResults(part)
		}
	}
	return total, nil
}

func (r *Results) addResults(part *Results) {
	r.MountCount += part.MountCount
	r.FinalChecks += part.FinalChecks
	r.RetainedCopies.Count += part.RetainedCopies.Count
	r.RetainedCopies.Bytes += part.RetainedCopies.Bytes
	r.DroppedActions += part.DroppedActions
	r.Elapsed = max(r.Elapsed, part.Elapsed)
	r.FinalCheckTime = max(r.FinalCheckTime, part.FinalCheckTime)
	r.Problems.Merge(&part.Problems)
	r.Save.Merge(&part.Save)
	r.StartDelay.Merge(&part.StartDelay)
	r.CachedRead.Merge(&part.CachedRead)
	r.Usage.Merge(part.Usage)
	r.addEdits(part.Edits)
	for kind := range r.Actions {
		r.Actions[kind].Merge(&part.Actions[kind])
	}
	for index := range r.IntervalStats {
		r.IntervalStats[index].Merge(&part.IntervalStats[index])
	}
	for index := range r.NetworkFloor {
		r.NetworkFloor[index].Merge(&part.NetworkFloor[index])
	}
	for side := range r.Visibility {
		r.Visibility[side].Merge(&part.Visibility[side])
		r.Bytes[side] += part.Bytes[side]
	}
	for index, second := range part.Timeline {
		r.updateSecond(time.Duration(index)*time.Second, second)
	}
}
