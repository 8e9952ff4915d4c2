package check

import (
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// temporaryFileLifetime is how long after its last save a temporary file races with the PUTs of its future name.
const temporaryFileLifetime = 10 * time.Second

// checkRetainedCopies checks that each retained copy is a whole write, under the name of its source.
func (c *checker) checkRetainedCopies() {
	for key, content := range c.Final.Retained {
		defect := c.findContentDefect(key, content)
		if defect == "" && len(content.Writes) == 0 && !canLackRows(key, 0) {
			defect = "it is empty"
		}
		if defect != "" {
			c.reportViolation(Atomicity, nil, "retained copy %s: %s", key, defect)
		}
	}
}

// isRetained reports whether write has a retained copy under its name or that of a backup.
func (c *checker) isRetained(document *document, write *history.Operation) bool {
	return slices.ContainsFunc(c.retainedKeys[write.Value], func(key string) bool {
		return c.isCopyOfWrite(document, key, write)
	})
}

// canBeRetained reports whether write can have met a possible race. The loser of a certain one needs a conflict copy.
func (c *checker) canBeRetained(document *document, write *history.Operation) bool {
	isExported := write.Side == history.File && len(c.positions[write.Value]) > 0
	if isExported || c.isMoveExported(write) {
		return true
	}
	absenceTime := c.findAbsenceTime(document, write)
	return slices.ContainsFunc(document.mutations, func(mutation *history.Operation) bool {
		canFollow := mutation != write && mutation.Side == history.File && mutation.GetCompletion() > write.Call
		return canFollow && mutation.Call <= absenceTime && !c.isCertainRace(document, write, mutation)
	})
}

// findAbsenceTime returns when a read on a mount first proved that write no longer had its name, or history.Never.
// A mutation that begins later cannot have replaced write.
func (c *checker) findAbsenceTime(document *document, write *history.Operation) time.Duration {
	absenceTime, index := history.Never, findFirstIndex(c.positions[write.Value], write.Path)
	for _, read := range document.reads {
		if read.Side != history.File || read.Value <= 0 || read.Value == write.Value || read.Call <= write.Return {
			continue
		}
		// An older version proves nothing about an upload, whose import can still follow.
		if write.Side == history.File || index >= 0 && findFirstIndex(c.positions[read.Value], write.Path) > index {
			absenceTime = min(absenceTime, read.Return)
		}
	}
	return absenceTime
}

// isCertainRace reports whether the process of mutation has certainly replaced or removed upload without seeing it.
func (c *checker) isCertainRace(document *document, upload, mutation *history.Operation) bool {
	if upload.Side != history.Object || mutation.MakesBackup() {
		return false
	}
	if isAfterLastRead(document, upload, mutation) && !mayHaveRead(document, mutation, upload) {
		return !c.canForgetRead(document.findLastRead(mutation), mutation)
	}
	end := mutation.SaveCall
	if mutation.Method == history.Replace && !slices.ContainsFunc(c.Faults, history.Fault.IsClockJump) {
		end = max(end, min(mutation.RenameCall, mutation.SaveCall+temporaryFileLifetime))
	}
	return mutation.Kind == history.Write && mutation.Acquired < upload.Call && upload.GetCompletion() < end
}

// hasOnlyLateUploads reports whether each mutation that overlaps the temporary file of save is an upload that began
// after its lifetime, and was imported before its rename. The file must then win. A fault can hide that order.
func (c *checker) hasOnlyLateUploads(document *document, save *history.Operation) bool {
	const storeTimeMargin = 2 * time.Second // The store's timestamps and its clock have whole seconds.
	if save.Method != history.Replace || len(c.Faults) > 0 {
		return false
	}
	return !slices.ContainsFunc(document.mutations, func(other *history.Operation) bool {
		isLate := other.Side == history.Object && other.Call > save.SaveReturn+temporaryFileLifetime+storeTimeMargin &&
			isVisibleOnMount(document, other, save.RenameCall)
		return other != save && !isLate && !isVisibleOnMount(document, other, save.Call)
	})
}

// canForgetRead reports whether the mount can have restarted between read and mutation.
func (c *checker) canForgetRead(read, mutation *history.Operation) bool {
	return slices.ContainsFunc(c.Faults, func(fault history.Fault) bool {
		canRestart := fault.Name == history.External || fault.KillsMount(mutation.GetHost())
		return canRestart && fault.Overlaps(read.Call, mutation.Return)
	})
}

// mayHaveRead reports whether the process of mutation can have read write before it.
func mayHaveRead(document *document, mutation, write *history.Operation) bool {
	isRead := func(read *history.Operation) bool {
		if read.Client != mutation.Client || read.Call >= mutation.Call || read.Method == history.List {
			return false
		}
		hasUnknownValue := !read.IsAcknowledged() &&
			(read.Kind == history.Read || read.IsEditInPlace() && read.Base <= 0)
		return read.Kind == history.Read && read.Value == write.Value || read.Base == write.Value ||
			hasUnknownValue && read.Return > write.Call
	}
	return slices.ContainsFunc(document.readAttempts, isRead) || slices.ContainsFunc(document.mutations, isRead)
}
