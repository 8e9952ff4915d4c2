package check

import (
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// orderingMargin is the documented age beyond which an import precedes a new file under any fault.
const orderingMargin = 12 * time.Second

// checkConflictCopies checks the other half of P6: each conflict copy holds the loser of a real
// race, exactly once, and the loser is the one that the rule names.
func (c *checker) checkConflictCopies() {
	for key, content := range c.objects {
		if !IsConflictCopy(key) {
			continue
		}
		c.countCheck(ConflictRule)
		if len(content.Writes) == 0 || c.writes[content.Writes[0]] == nil {
			c.reportViolation(ConflictRule, nil, "conflict copy %s holds no write that can have lost a race", key)
			continue
		}
		loser := c.writes[content.Writes[0]]
		document := c.documentsByName[loser.Document]
		evidence := append(listOperations(loser), c.getLastMutations(document.name)...)
		isNeedlessSave := loser.Side == history.File && !loser.IsKilled &&
			(!hasRace(document, loser) || c.hasOnlyLateUploads(document, loser))
		isNeedlessUpload := loser.Side == history.Object && !c.canOverlapExport(loser) &&
			!canLoseToSave(document, loser) && !c.canLoseAsMove(document, loser)
		switch {
		case document.workload == history.Locked || document.workload == history.Ranges ||
			document.workload == history.Database:
			c.reportViolation(MutualExclusion, listOperations(loser),
				"conflict copy %s exists, although every writer held an exclusive lock", key)
		case (isNeedlessSave || isNeedlessUpload) && c.countCopies(document, loser) == 1 &&
			c.isOrderUndecidable(document, loser):
			c.result.UndecidableRaces++
		case !document.workload.HasObjectWriters() || isNeedlessSave:
			c.reportViolation(ConflictRule, evidence, "conflict copy %s exists, although write %d raced with no other",
				key, loser.Value)
		case c.countCopies(document, loser) > 1:
			c.reportViolation(ConflictRule, evidence, "write %d is kept more than once: %v", loser.Value,
				c.finalPaths[loser.Value])
		case isNeedlessUpload:
			c.reportViolation(ConflictRule, evidence, "the bucket must win, but object write %d became conflict copy %s",
				loser.Value, key)
		}
	}
}

// countCopies returns the number of final paths of write, without the backups that programs made.
func (c *checker) countCopies(document *document, write *history.Operation) (count int) {
	for _, path := range c.finalPaths[write.Value] {
		if !slices.ContainsFunc(document.mutations, func(save *history.Operation) bool {
			return isAbandonedBackup(path, save)
		}) {
			count++
		}
	}
	return count
}

// isAbandonedBackup reports whether path is the backup of a save that failed before it removed that.
func isAbandonedBackup(path string, save *history.Operation) bool {
	return save.MakesBackup() && !save.IsAcknowledged() && path == save.GetBackupPath()
}

// hasRace reports whether some other mutation was not yet visible on the mount when write began.
func hasRace(document *document, write *history.Operation) bool {
	for _, other := range slices.Backward(document.mutations) {
		if other != write && !isVisibleOnMount(document, other, write.Call) {
			return true
		}
	}
	return false
}

// isOrderUndecidable reports whether loser is one of an upload and a temporary file in another
// directory whose order the system cannot know. No message links the two events unless the writer's
// host had read the upload, and a failing gateway removes the other evidence, its clock readings.
func (c *checker) isOrderUndecidable(document *document, loser *history.Operation) bool {
	for _, save := range document.mutations {
		if save.TemporaryDirectory == "" || !slices.ContainsFunc(c.Faults, func(fault history.Fault) bool {
			return fault.CanFailGateway() && fault.Overlaps(save.Call, save.Return)
		}) {
			continue
		}
		for _, upload := range document.mutations {
			provesOrder := func(read *history.Operation) bool {
				return read.Side == history.File && read.Value == upload.Value &&
					(read.Return < save.Call-orderingMargin || read.Return < save.Call && read.GetHost() == save.GetHost())
			}
			if upload.Side == history.Object && upload.Kind == history.Write && (loser == save || loser == upload) &&
				!slices.ContainsFunc(document.reads, provesOrder) {
				return true
			}
		}
	}
	return false
}

// isVisibleOnMount reports whether the file side certainly had mutation before the given time.
func isVisibleOnMount(document *document, mutation *history.Operation, before time.Duration) bool {
	if mutation.Side == history.File {
		return mutation.GetCompletion() < before
	}
	return mutation.Kind == history.Write && slices.ContainsFunc(document.reads, func(read *history.Operation) bool {
		return read.Side == history.File && read.Value == mutation.Value && read.Return < before
	})
}

// canOverlapExport reports whether upload may have completed after the next export that the bucket
// ranks above it. Only such an upload can lose a race.
func (c *checker) canOverlapExport(upload *history.Operation) bool {
	index := findFirstIndex(c.positions[upload.Value], upload.Path)
	for _, version := range c.Final.Versions[upload.Path][index+1:] {
		if version.IsDeleteMarker && c.canRemoveDuring(upload) {
			return true
		}
		for _, id := range version.Content.Writes {
			if write := c.writes[id]; write != nil && write.VersionID != version.ID {
				return write.SaveCall < upload.GetCompletion()
			}
		}
	}
	return false
}

// canRemoveDuring reports whether a file program can have vacated the name of upload before that had completed.
func (c *checker) canRemoveDuring(upload *history.Operation) bool {
	document := c.documentsByName[upload.Document]
	isRemoval := func(mutation *history.Operation) bool {
		isMove := mutation.Kind == history.Rename && strings.HasPrefix(upload.Path+"/", mutation.Path+"/")
		return mutation.Side == history.File && mutation.Call < upload.GetCompletion() &&
			(mutation.Kind == history.Delete || mutation.MakesBackup() || isMove)
	}
	return slices.ContainsFunc(slices.Concat(document.mutations, c.renames[getTreeRoot(upload.Path)]), isRemoval)
}

// canLoseToSave reports whether a process may have replaced or unlinked upload without having seen it: one that
// had read an earlier version, or one that moved upload away from the name after its own write began.
func canLoseToSave(document *document, upload *history.Operation) bool {
	return slices.ContainsFunc(document.mutations, func(save *history.Operation) bool {
		isUnlink := save.Side == history.File && save.Kind == history.Delete
		if !save.IsBlindSave() && !isUnlink || save.GetCompletion() < upload.Call {
			return false
		}
		if (save.MakesBackup() || canFollowUnlink(document, save, upload)) && !isVisibleOnMount(document, upload, save.Call) {
			return true
		}
		read := document.findLastRead(save)
		if isUnlink && read != nil && read.IsAcknowledged() && isVisibleOnMount(document, upload, read.Call) {
			return false // By P4, the process has read upload or a later version.
		}
		return read != nil && (read.Value != upload.Value || !read.IsAcknowledged())
	})
}

// canFollowUnlink reports whether a file program can have unlinked upload between the start of save and its rename.
func canFollowUnlink(document *document, save, upload *history.Operation) bool {
	return save.Method == history.Replace && slices.ContainsFunc(document.mutations, func(unlink *history.Operation) bool {
		return unlink.Side == history.File && unlink.Kind == history.Delete &&
			unlink.GetCompletion() > max(upload.Call, save.Call) && unlink.Call < save.GetCompletion()
	})
}
