package verify

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/testing/verify/check"
)

// Summary is the outcome of a campaign. Its times are the maximum over the runs.
type Summary struct {
	RunCount    int      `json:"runs"`
	FailedSeeds []uint64 `json:"failed_seeds"`
	Counts
}

// RunCampaign executes runCount consecutive seeds from config.Seed, at most parallelism at a time.
// It calls onReport for each finished run, one call at a time.
func RunCampaign(ctx context.Context, config Config, runCount, parallelism int, onReport func(*Report)) *Summary {
	summary := &Summary{FailedSeeds: []uint64{}}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(parallelism)
	for index := 0; index < runCount && ctx.Err() == nil; index++ {
		runConfig := config
		runConfig.Seed += uint64(index)
		group.Go(func() error {
			if report := Run(ctx, runConfig); ctx.Err() == nil {
				mutex.Lock()
				defer mutex.Unlock()
				summary.addReport(report)
				onReport(report)
			}
			return nil
		})
	}
	_ = group.Wait()
	slices.Sort(summary.FailedSeeds)
	return summary
}

func (s *Summary) addReport(report *Report) {
	s.RunCount++
	if !report.IsSuccessful() {
		s.FailedSeeds = append(s.FailedSeeds, report.Seed)
	}
	s.Operations += report.Operations
	s.AcknowledgedWrites += report.AcknowledgedWrites
	s.FailedFileOperations += report.FailedFileOperations
	s.FailedObjectOperations += report.FailedObjectOperations
	s.ConflictCopies += report.ConflictCopies
	s.RetainedCopies += report.RetainedCopies
	s.LostEdits += report.LostEdits
	s.UndecidableRaces += report.UndecidableRaces
	s.LongestSaveSeconds = max(s.LongestSaveSeconds, report.LongestSaveSeconds)
	s.ConvergenceSeconds = max(s.ConvergenceSeconds, report.ConvergenceSeconds)
	for name, count := range report.FaultCounts {
		addCount(&s.FaultCounts, name, count)
	}
	for _, promise := range check.Promises {
		addCount(&s.CheckCounts, promise, report.CheckCounts[promise])
		addCount(&s.ViolationCounts, promise, report.ViolationCounts[promise])
	}
}

// WriteText prints the result for each promise and the totals.
func (s *Summary) WriteText(output io.Writer) {
	for _, promise := range check.Promises {
		fmt.Fprintf(output, "%-12s %9d checks %6d violations\n", promise, s.CheckCounts[promise], s.ViolationCounts[promise])
	}
	fmt.Fprintf(output, "%d runs, %s\n", s.RunCount, s.Counts)
}
