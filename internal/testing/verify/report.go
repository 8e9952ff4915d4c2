package verify

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/check"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/workload"
)

// reportedViolationsPerPromise bounds a report. One defect often causes hundreds of violations.
const reportedViolationsPerPromise = 3

// Counts holds the figures of one run, or of several.
type Counts struct {
	Operations             int `json:"operations"`
	AcknowledgedWrites     int `json:"acknowledged_writes"`
	FailedFileOperations   int `json:"failed_file_operations"`
	FailedObjectOperations int `json:"failed_object_operations"`
	ConflictCopies         int `json:"conflict_copies"`
	RetainedCopies         int `json:"retained_copies"`
	// LostEdits counts the edits in place that failed because another save won. They are no FailedFileOperations.
	LostEdits int `json:"lost_edits"`
	// UndecidableRaces is the part of ConflictCopies that check.Result describes.
	UndecidableRaces int `json:"undecidable_races"`
	// LongestSaveSeconds is the duration of the slowest successful save.
	LongestSaveSeconds float64 `json:"longest_save_seconds"`
	// ConvergenceSeconds is the time from the end of the load until the start of the first
	// comparison that found no difference.
	ConvergenceSeconds float64               `json:"convergence_seconds"`
	FaultCounts        map[string]int        `json:"fault_counts"`
	CheckCounts        map[check.Promise]int `json:"check_counts"`
	ViolationCounts    map[check.Promise]int `json:"violation_counts,omitempty"`
}

// Report is the outcome of one run.
type Report struct {
	Seed uint64 `json:"seed"`
	// Variant lists, as flags, the settings that the seed can select.
	Variant string `json:"variant,omitempty"`
	// StartTime is the wall-clock time from which the times in the history count.
	StartTime time.Time `json:"start_time"`
	Counts
	// ListingSeconds is the time from the end of the load until every directory had been listed.
	ListingSeconds float64 `json:"listing_seconds"`
	// LastDifference is why the comparison before the last one failed. It explains a slow convergence.
	LastDifference string            `json:"last_difference,omitempty"`
	Faults         []history.Fault   `json:"faults"`
	Violations     []check.Violation `json:"violations,omitempty"`
	// Error is the reason why the run did not finish.
	Error string `json:"error,omitempty"`
	// Directory has the history and the logs of a failed run.
	Directory string `json:"directory,omitempty"`

	// allViolations has one line for each violation, also for those that Violations omits.
	allViolations bytes.Buffer
}

// IsSuccessful reports whether the run finished without a violation.
func (r *Report) IsSuccessful() bool { return r.Error == "" && len(r.Violations) == 0 }

func addCount[K comparable](counts *map[K]int, key K, increment int) {
	if *counts == nil {
		*counts = map[K]int{}
	}
	(*counts)[key] += increment
}

func (r *Report) addViolation(promise check.Promise, message string, evidence ...*history.Operation) {
	fmt.Fprintf(&r.allViolations, "violation %s: %s\n", promise, message)
	if addCount(&r.ViolationCounts, promise, 1); r.ViolationCounts[promise] <= reportedViolationsPerPromise {
		r.Violations = append(r.Violations, check.Violation{Promise: promise, Message: message, Operations: evidence})
	}
}

func (r *Report) summarizeLoad(record *history.History, requireNoErrors bool) {
	r.Operations, r.Faults = len(record.Operations), record.Faults
	for _, fault := range record.Faults {
		addCount(&r.FaultCounts, fault.Name, 1)
	}
	lostEdits := check.FindLostEdits(record)
	for _, operation := range record.Operations {
		switch {
		case operation.IsAcknowledged() && operation.Kind == history.Write:
			r.AcknowledgedWrites++
			if operation.SaveCall != 0 {
				r.LongestSaveSeconds = max(r.LongestSaveSeconds, (operation.Return - operation.SaveCall).Seconds())
			}
		case operation.IsAcknowledged(), operation.Error == workload.ErrKilled.Error():
		case lostEdits[operation]:
			r.LostEdits++
		case operation.Side == history.Object:
			r.FailedObjectOperations++
		default:
			r.FailedFileOperations++
			if requireNoErrors || strings.Contains(operation.Error, fileagent.ErrTimeout.Error()) {
				r.addViolation(check.Availability, "a file operation failed", operation)
			}
		}
	}
}

func (r *Report) summarizeChecks(record *history.History) {
	result := check.CheckHistory(record)
	r.CheckCounts, r.UndecidableRaces = result.CheckCounts, result.UndecidableRaces
	r.CheckCounts[check.Availability] = r.Operations
	for _, violation := range result.Violations {
		r.addViolation(violation.Promise, violation.Message, violation.Operations...)
	}
	r.RetainedCopies = len(record.Final.Retained)
	for key := range record.Final.GetObjects() {
		if check.IsConflictCopy(key) {
			r.ConflictCopies++
		}
	}
}

var panicPattern = regexp.MustCompile(`(?m)^(panic|fatal error): .*`)

func (r *Report) checkLog(logPath string) {
	content, _ := os.ReadFile(logPath) // A process that never started has no log.
	if line := panicPattern.Find(content); line != nil {
		r.addViolation(check.Availability, fmt.Sprintf("%s contains %q", logPath, line))
	}
	if line := devcluster.FindStateMachineDefect(content); line != "" {
		r.addViolation(check.ReplicaAgreement, fmt.Sprintf("%s contains %s", logPath, line))
	}
}

// WriteText prints one line for a successful run, and the evidence for a failed one.
func (r *Report) WriteText(output io.Writer) {
	outcome := "ok"
	if !r.IsSuccessful() {
		outcome = "FAILED"
	}
	fmt.Fprintf(output, "%s: %s, %s\n", strings.TrimSpace(fmt.Sprintf("seed %d %s", r.Seed, r.Variant)), outcome, r.Counts)
	if r.ConvergenceSeconds > check.ConvergenceLimit.Seconds()/2 {
		fmt.Fprintf(output, "  listed in %.0f s; last difference: %s\n", r.ListingSeconds, r.LastDifference)
	}
	if r.IsSuccessful() {
		return
	}
	for _, fault := range r.Faults {
		fmt.Fprintf(output, "    %s\n", fault)
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(output, "  %s (1 of %d): %s\n", violation.Promise, r.ViolationCounts[violation.Promise],
			violation.Message)
		for _, operation := range violation.Operations {
			fmt.Fprintf(output, "    %s\n", operation)
		}
	}
	if r.Error != "" {
		fmt.Fprintf(output, "  error: %s\n", r.Error)
	}
	fmt.Fprintf(output, "  time 0 is %s; history and logs: %s\n", r.StartTime.Format(time.RFC3339Nano), r.Directory)
}

func (c Counts) String() string {
	faultCount := 0
	for _, count := range c.FaultCounts {
		faultCount += count
	}
	return fmt.Sprintf("%d operations (%d file and %d object failed), %d writes, %d lost edits, "+
		"%d conflict copies (%d undecidable), %d retained copies, %d faults, longest save %.2f s, converged in %.0f s",
		c.Operations, c.FailedFileOperations, c.FailedObjectOperations, c.AcknowledgedWrites, c.LostEdits,
		c.ConflictCopies, c.UndecidableRaces, c.RetainedCopies, faultCount, c.LongestSaveSeconds, c.ConvergenceSeconds)
}

// writeHistory writes one line per violation, operation and key, so that grep shows all about one path.
func writeHistory(path string, report *Report, record *history.History) error {
	var text bytes.Buffer
	report.WriteText(&text)
	text.Write(report.allViolations.Bytes())
	for _, operation := range record.Operations {
		fmt.Fprintln(&text, operation)
	}
	for _, call := range record.SystemCalls {
		fmt.Fprintf(&text, "[%9.4f %9.4f] %s system call io_error=%t\n", call.Call.Seconds(), call.Return.Seconds(),
			call.Client, call.IsIOError)
	}
	for _, sample := range record.Starvation {
		fmt.Fprintln(&text, sample)
	}
	for _, key := range slices.Sorted(maps.Keys(record.Final.Versions)) {
		for _, version := range record.Final.Versions[key] {
			fmt.Fprintf(&text, "bucket %s version=%s delete_marker=%t writes=%v\n", key, version.ID, version.IsDeleteMarker,
				version.Content.Writes)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(record.Final.Retained)) {
		fmt.Fprintf(&text, "retained %s writes=%v\n", key, record.Final.Retained[key].Writes)
	}
	for host, files := range record.Final.Mounts {
		for _, filePath := range slices.Sorted(maps.Keys(files)) {
			fmt.Fprintf(&text, "mount %s %s writes=%v\n", host, filePath, files[filePath].Writes)
		}
	}
	return os.WriteFile(path, text.Bytes(), 0o600)
}
