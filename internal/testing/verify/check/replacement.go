package check

import (
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// This file has the cases in which the rule for races lets a write disappear without a copy.

// raceWindowPerMiB is the documented extension of History.RaceWindow.
const raceWindowPerMiB = time.Second

// canReplaceOnMount reports whether mutation may have destroyed write.
func (c *checker) canReplaceOnMount(document *document, mutation, write *history.Operation) bool {
	switch {
	case mutation.Side != history.File || mutation.IsKilled || mutation == write || mutation.Method == history.Insert:
		return false
	case mutation.Base != 0:
		return mutation.Base == write.Value
	case mutation.Kind != history.Delete && !mutation.IsBlindSave():
		return false
	case write.Side == history.Object:
		return c.canReplaceUpload(document, mutation, write)
	}
	return c.canReplaceSave(document, mutation, write)
}

// canReplaceUpload is canReplaceOnMount for an unlink or a blind save.
func (c *checker) canReplaceUpload(document *document, mutation, upload *history.Operation) bool {
	switch {
	case isAfterLastRead(document, upload, mutation):
		return false
	case mutation.Kind == history.Delete:
		return mutation.GetCompletion() > upload.Call
	case mutation.Acquired <= upload.Call:
		return false
	}
	// A program that makes a backup removes the upload, which needs no read.
	return mutation.MakesBackup() || mayHaveRead(document, mutation, upload) ||
		c.canOutlastRaceWindow(upload.Call, mutation, upload.Size)
}

// canReplaceSave is canReplaceOnMount for an unlink or a blind save.
func (c *checker) canReplaceSave(document *document, mutation, save *history.Operation) bool {
	published := max(save.Call, save.SaveCall)
	switch {
	case mutation.Method == history.Truncate:
		return mutation.Acquired > published
	case mutation.Method == history.BackupCreate && mutation.Acquired > published &&
		canTakeNameAfter(save, mutation.Call):
		return true // The save can have taken the name after the backup's rename, and the open then truncates it.
	case mutation.GetCompletion() <= published: // The save has reached a removed file.
		return false
	case len(c.positions[save.Value]) > 0, mayHaveRead(document, mutation, save):
		return true
	case mutation.Client == save.Client && !hasOtherOpen(document, save):
		return true
	}
	// A save that takes the name after the backup's rename meets the second rename, and not the unlink.
	renamesOverSave := mutation.Method == history.Replace ||
		mutation.Method == history.BackupReplace && canTakeNameAfter(save, mutation.SaveCall)
	return renamesOverSave && mutation.Acquired > published
}

// canTakeNameAfter reports whether the file of save can have taken its name after start. One that was opened under
// that name had it at the open.
func canTakeNameAfter(save *history.Operation, start time.Duration) bool {
	if save.Method == history.Replace || save.Method == history.BackupReplace {
		return save.GetCompletion() > start
	}
	return save.Acquired > start
}

// hasOtherOpen reports whether a process on the host of save has opened its file during the write.
func hasOtherOpen(document *document, save *history.Operation) bool {
	writesTemporaryFile := save.Method == history.Replace || save.Method == history.BackupReplace
	return !writesTemporaryFile && slices.ContainsFunc(document.reads, func(read *history.Operation) bool {
		isOpen := read.Method == "" && read.Value != history.Absent && read.GetHost() == save.GetHost()
		return isOpen && read.Call > save.Acquired && read.Return < save.SaveCall
	})
}

// isAfterLastRead reports whether write is an upload that began after the last read by the process of save.
func isAfterLastRead(document *document, write, save *history.Operation) bool {
	read := document.findLastRead(save)
	return write.Side == history.Object && read != nil && read.IsAcknowledged() &&
		read.Value > 0 && read.Return < write.Call
}

// canOutlastRaceWindow reports whether mutation can have followed the window from start of a PUT of size.
func (c *checker) canOutlastRaceWindow(start time.Duration, mutation *history.Operation, size int) bool {
	end := mutation.GetCompletion()
	if end == history.Never { // It cannot have followed the reading of the final state.
		end = c.Final.ReadTime
	}
	return end-start >= c.RaceWindow+raceWindowPerMiB*time.Duration(size)/(1<<20)
}

// isReplacedInBucket reports whether write reached the bucket, and an object client may make the next version.
func (c *checker) isReplacedInBucket(document *document, write *history.Operation) bool {
	return slices.ContainsFunc(c.positions[write.Value], func(position versionPosition) bool {
		versions := c.Final.Versions[position.key]
		if position.index+1 == len(versions) {
			return false
		}
		isExport := !canBeAuthor(write, versions[position.index]) || position.key != write.Path
		return slices.ContainsFunc(document.mutations, func(mutation *history.Operation) bool {
			isSuccessor := mutation.Path == position.key && canBeAuthor(mutation, versions[position.index+1])
			return isSuccessor && (!isExport || c.canReplaceExport(mutation, write))
		})
	})
}

// canReplaceExport reports whether the request of an object client may destroy an export of write. Only the rank of
// a multipart upload, and the metadata of the export, can prove that a request began after it.
func (c *checker) canReplaceExport(request, write *history.Operation) bool {
	published := max(write.Call, write.SaveCall)
	switch {
	case request.Kind == history.Delete:
		return true
	case request.Method == history.Multipart:
		return request.GetCompletion() > published
	case request.KeepsMetadata && request.Call > published:
		return true
	}
	return c.canOutlastRaceWindow(published, request, request.Size)
}

// canBeAuthor reports whether the request of an object client may have created version.
func canBeAuthor(mutation *history.Operation, version history.Version) bool {
	switch {
	case mutation.Side != history.Object:
		return false
	case mutation.IsAcknowledged():
		return mutation.VersionID == version.ID
	case mutation.Kind == history.Delete:
		return version.IsDeleteMarker
	default:
		return slices.Contains(version.Content.Writes, mutation.Value)
	}
}
