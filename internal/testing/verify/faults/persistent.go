package faults

import (
	"time"

	"duplexfs.dev/duplexfs/internal/platform/disk"
)

const (
	// A persistent fault outlasts the limit of P3.
	minPersistentSeconds, maxPersistentSeconds = 100, 120
	// adaptationLimit is the part of a persistent fault that is recorded. The checker expects a healthy cluster for the
	// rest.
	adaptationLimit = 20 * time.Second
)

func (f *fault) limitRecordToAdaptation() {
	f.record.End = min(f.record.Start+adaptationLimit, f.Recorder.Now())
}

func cutLinkPersistently(f *fault) error {
	if f.getMinoritySize() == 0 {
		return errNotApplicable
	}
	defer f.limitRecordToAdaptation()
	return f.disconnectPair(minPersistentSeconds, maxPersistentSeconds)
}

// fillDiskPersistently lets the Raft log continue, as it does in recycled segments.
func fillDiskPersistently(f *fault) error {
	if f.getMinoritySize() == 0 {
		return errNotApplicable
	}
	defer f.limitRecordToAdaptation()
	target := f.chooseProcess()
	if err := target.SetDiskFault(disk.Faults{Full: true, AllocatedSuffix: ".log"}); err != nil {
		return err
	}
	f.sleepBetween(minPersistentSeconds, maxPersistentSeconds)
	return target.SetDiskFault(disk.Faults{})
}
