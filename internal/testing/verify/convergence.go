package verify

import (
	"context"
	"fmt"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/testing/verify/check"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

const convergencePollInterval = 250 * time.Millisecond

// waitForConvergence requires a complete comparison of both sides that starts within
// ConvergenceTimeout and finds nothing. A comparison takes seconds, so between two of them it polls
// only the paths that differed. The history has no final state if the last one could not read it.
func (r *run) waitForConvergence(ctx context.Context) (record *history.History, hasConverged bool) {
	start, probeStart := time.Now(), r.recorder.Now()
	limit, cancel := context.WithTimeout(ctx, r.ConvergenceTimeout)
	defer cancel()
	// The time for a lost event counts from a listing, so the first one must not wait for the exports of the probe.
	err := r.pollCondition(ctx, limit, r.reader.listDirectories)
	r.report.ListingSeconds = max(r.report.ListingSeconds, time.Since(start).Seconds())
	if err != nil {
		r.report.addViolation(check.Availability, "listings fail after all faults have ended: "+err.Error())
	}
	if err := r.pollCondition(ctx, limit, r.clients.ProbeService); err != nil {
		r.report.addViolation(check.Availability, "locks or saves fail after all faults have ended: "+err.Error())
	}
	r.waitForPaths(ctx, limit, r.listWritesSince(probeStart))
	for {
		isLate := limit.Err() != nil
		r.report.ConvergenceSeconds = max(r.report.ConvergenceSeconds, time.Since(start).Seconds())
		record = r.getHistory()
		var violations []check.Violation
		state, readErr := r.reader.readState(ctx)
		if readErr == nil {
			state.ReadTime = r.recorder.Now()
			record.Final = state
			violations = check.CheckFinalState(record).Violations
		}
		switch {
		case readErr != nil:
			r.report.LastDifference = "the final state is unreadable: " + readErr.Error()
			if isLate {
				r.report.addViolation(check.Durability, r.report.LastDifference)
			}
		case len(violations) > 0:
			r.report.LastDifference = violations[0].Message
		case isLate:
			r.report.addViolation(check.Convergence,
				fmt.Sprintf("the sides were first found equal after %.0f s", r.report.ConvergenceSeconds))
		default:
			return record, true
		}
		if isLate {
			return record, false
		}
		r.waitForPaths(ctx, limit, violations)
	}
}

// listWritesSince presents each write after start as a difference, since its export may be pending.
func (r *run) listWritesSince(start time.Duration) (differences []check.Violation) {
	for _, operation := range r.recorder.GetHistory().Operations {
		if operation.Kind == history.Write && operation.Call >= start {
			differences = append(differences, check.Violation{
				Path: operation.Path, Message: operation.Path + " is not exported",
			})
		}
	}
	return differences
}

// waitForPaths returns once the path of each violation is equal on both sides, or limit ends.
func (r *run) waitForPaths(ctx, limit context.Context, violations []check.Violation) {
	_ = clock.Sleep(limit, convergencePollInterval)
	_ = r.pollCondition(ctx, limit, func() (err error) { // The next comparison reports what remains.
		if violations, err = r.reader.skipEqualPaths(limit, violations); len(violations) > 0 {
			r.report.LastDifference = violations[0].Message
		}
		return err
	})
}

// pollCondition repairs the cluster and calls checkCondition until that returns nil or limit ends.
func (r *run) pollCondition(ctx, limit context.Context, checkCondition func() error) error {
	for {
		err := r.repairCluster(ctx)
		if err == nil {
			err = checkCondition()
		}
		if err == nil || clock.Sleep(limit, convergencePollInterval) != nil {
			return err
		}
	}
}
