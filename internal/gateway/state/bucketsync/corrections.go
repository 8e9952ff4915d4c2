package bucketsync

import (
	"cmp"
	"math"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// A namespace.Correction visits the entries of its directory, and continues in the subdirectories that it changes. A
// restriction also continues in the others that inherit, because their times do not show the imports below them.
// What exceeds one command is stored with a cursor. The corrections of one directory reach each entry in their order.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple PendingCorrection

const (
	tablePendingCorrection = 0x61 // directory, sequence: PendingCorrection. Without them: the last sequence

	// correctionBatchSize bounds the entries that one command visits, and so the pages that it loads.
	correctionBatchSize = 1024
	// maxCorrectionVisits bounded the work for one directory before cluster version 3.
	maxCorrectionVisits = 4096
)

// PendingCorrection has yet to visit the entries after Cursor.
type PendingCorrection struct {
	Correction namespace.Correction
	Cursor     string
}

// CorrectionStored is the event emitted when AdvanceCorrections has new work.
type CorrectionStored struct{}

// AdvanceCorrections continues the first correction of the first directory after that of the request. It returns that
// directory, or 0 if there is none. It needs cluster version 5.
var AdvanceCorrections = statemachine.NewCommand[namespace.DirectoryPage, namespace.DirectoryPage](1103,
	"namespace.advance_corrections")

// corrector holds the state of one command.
type corrector struct {
	txn *statemachine.Txn
	// remainingCount is the number of entries that the command may still visit.
	remainingCount int
}

func applyCorrection(txn *statemachine.Txn, correction *namespace.Correction) {
	c := corrector{txn, correctionBatchSize}
	if txn.ClusterVersion < 3 {
		c.remainingCount = maxCorrectionVisits
	} else if txn.ClusterVersion < 5 {
		c.remainingCount = math.MaxInt
	}
	correction.ConvertTimes(txn.Time)
	c.startCorrection(correction)
}

func (c *corrector) startCorrection(correction *namespace.Correction) {
	if correction.IsDeferred { // The record of the directory can be evicted.
		correction.ApplyTime = c.txn.Time
		c.storeCorrection(&PendingCorrection{Correction: *correction})
		return
	}
	directory, err := namespace.LoadDirectory(c.txn, correction.Directory)
	if err != nil {
		return
	}
	directory.Correction, correction.ApplyTime = correction, c.txn.Time
	namespace.PutDirectory(c.txn, directory)
	pending := &PendingCorrection{Correction: *correction}
	if c.txn.ClusterVersion < 5 {
		c.advanceCorrection(pending)
		return
	}
	isQueued := false
	kv.ScanPrefix(c.txn, kv.MakeKey(tablePendingCorrection, uint64(directory.ID)), func(_, _ []byte) bool {
		isQueued = true
		return false
	})
	if isQueued || c.remainingCount <= 0 || !c.advanceCorrection(pending) {
		c.storeCorrection(pending)
	}
}

func (c *corrector) storeCorrection(pending *PendingCorrection) {
	sequence := kv.Increment(c.txn, []byte{tablePendingCorrection})
	kv.SetRecord(c.txn, kv.MakeKey(tablePendingCorrection, uint64(pending.Correction.Directory), sequence), pending)
	c.txn.Emit(CorrectionStored{})
}

func advanceCorrections(txn *statemachine.Txn, page *namespace.DirectoryPage) (*namespace.DirectoryPage, error) {
	var key []byte
	var pending *PendingCorrection
	start := kv.MakeKey(tablePendingCorrection, uint64(page.After)+1)
	txn.Scan(start, []byte{tablePendingCorrection + 1}, func(firstKey, value []byte) bool {
		key, pending = slices.Clone(firstKey), kv.DecodeRecord[PendingCorrection](value)
		return false
	})
	if pending == nil {
		return &namespace.DirectoryPage{}, nil
	}
	c := corrector{txn, correctionBatchSize}
	if c.advanceCorrection(pending) {
		txn.Delete(key)
	} else {
		kv.SetRecord(txn, key, pending)
	}
	return &namespace.DirectoryPage{After: pending.Correction.Directory}, nil
}

// advanceCorrection reports whether pending has visited the last entry.
func (c *corrector) advanceCorrection(pending *PendingCorrection) (isFinished bool) {
	correction := &pending.Correction
	var entries []*namespace.Entry
	var olderDirectories []model.InodeID
	visitEntry := func(location model.Location, value []byte) bool {
		stat := namespace.DecodeEntryHeader(value).Stat
		switch {
		case stat.PermissionSource != model.PermissionsInherited:
		case stat.ChangeTime >= correction.WriteTime:
			entries = append(entries, namespace.DecodeEntry(location, value))
		case c.restrictsKeysBelow(correction, &stat):
			olderDirectories = append(olderDirectories, stat.Inode)
		}
		pending.Cursor = location.Name
		c.remainingCount--
		return c.remainingCount > 0
	}
	namespace.ScanChangedEntries(c.txn, correction.Directory, pending.Cursor, correction.WriteTime, visitEntry)
	isFinished = c.remainingCount > 0
	for _, entry := range entries {
		if c.correctEntry(correction, entry) {
			c.forwardCorrection(*correction, entry.Stat.Inode, false)
		} else if c.restrictsKeysBelow(correction, &entry.Stat) && entry.Sync.Host == "" {
			c.forwardCorrection(*correction, entry.Stat.Inode, true)
		}
	}
	for _, directory := range olderDirectories {
		c.forwardCorrection(*correction, directory, true)
	}
	return isFinished
}

// restrictsKeysBelow reports whether correction must enter an inheriting subdirectory that it leaves unchanged. One
// that the marker would expose keeps its permissions, and passes them on.
func (c *corrector) restrictsKeysBelow(correction *namespace.Correction, stat *model.Stat) bool {
	return c.txn.ClusterVersion >= 5 && stat.Kind == model.KindDirectory &&
		correction.Current.IsExposedBy(correction.Previous) &&
		!stat.Attributes.IsExposedBy(correction.Current.GetInheritedPermissions(model.KindDirectory))
}

func (c *corrector) correctEntry(correction *namespace.Correction, entry *namespace.Entry) (isChangedDirectory bool) {
	txn, stat, previous := c.txn, &entry.Stat, entry.Stat.Attributes
	isOlder := entry.InheritanceTime != 0 && entry.InheritanceTime < correction.WriteTime
	if isOlder || entry.Sync.Host != "" || !correction.CorrectPermissions(stat.Kind, &stat.Attributes) {
		return false
	}
	// An entry that is newer than a stored correction can have inherited from a later chmod of the directory.
	isNewer := txn.Time > correction.ApplyTime && stat.ChangeTime > correction.ApplyTime
	if cmp.Or(entry.InheritanceTime, stat.ChangeTime) < correction.VisibleTime || isNewer {
		stat.Attributes = selectPrivatePermissions(previous, stat.Attributes, protocol.SetPermissions)
	}
	namespace.PutEntry(txn, entry)
	if entry.IsDirectory() {
		txn.Emit(namespace.DirectoryChanged{Inode: stat.Inode})
	}
	return entry.IsDirectory()
}

// forwardCorrection continues next in the subdirectory id.
func (c *corrector) forwardCorrection(next namespace.Correction, id model.InodeID, isDeferred bool) {
	txn := c.txn
	next.Directory, next.IsDeferred = id, isDeferred
	if txn.ClusterVersion >= 5 && id.Home() == txn.Shard { // Its message would be a part of this command.
		c.startCorrection(&next)
		return
	}
	if txn.ClusterVersion >= 5 {
		next.SendTime = txn.Time
	}
	permissionsCorrected.Send(txn, id.Home(), &next)
}
