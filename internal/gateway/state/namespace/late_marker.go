package namespace

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// Events are unordered, so a key can be imported before the marker that was written above it, and
// inherit from the wrong directory. The import of that marker sends a Correction down the tree.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Correction

const (
	// correctionLifetime covers the importers that have cached or read the previous permissions.
	correctionLifetime = 10 * time.Second
)

// Correction says that keys in Directory that were imported after WriteTime must inherit from
// Current instead of Previous.
type Correction struct {
	Directory model.InodeID
	Previous  model.Attributes
	Current   model.Attributes
	WriteTime int64
	// ApplyTime is when the correction reached Directory.
	ApplyTime int64
	// VisibleTime is when the marker certainly existed, on the clock of the commands. A key that was imported earlier
	// can be older than the marker, so the correction must not expose it.
	VisibleTime int64
	// SendTime, if not 0, is when another shard sent the correction. WriteTime and VisibleTime are on that shard's clock.
	SendTime int64
	// IsDeferred means that Directory itself is unchanged, so that only background work visits its entries.
	IsDeferred bool
}

// ConvertTimes moves the times of c to the clock that has now. A clock that is ahead cannot be told from a slow
// message, so the interval in which the order of a key is unknown only grows.
func (c *Correction) ConvertTimes(now int64) {
	if c.SendTime != 0 {
		c.WriteTime += min(0, now-c.SendTime)
		c.VisibleTime += max(0, now-c.SendTime)
		c.SendTime = 0
	}
}

// CorrectPermissions reports whether it changed attributes, which belong to an inode of kind.
func (c *Correction) CorrectPermissions(kind model.Kind, attributes *model.Attributes) bool {
	if attributes.GetPermissions() != c.Previous.GetInheritedPermissions(kind) {
		return false
	}
	protocol.SetPermissions.Copy(attributes, new(c.Current.GetInheritedPermissions(kind)))
	return true
}

// RecordInheritance runs when e gets the permissions of its directory. Unlike its ChangeTime, that time stays when a
// PUT replaces the file or adds a key to the directory.
func (e *Entry) RecordInheritance(txn *statemachine.Txn) {
	if txn.ClusterVersion >= 5 && e.Stat.PermissionSource == model.PermissionsInherited {
		e.InheritanceTime = txn.Time
	}
}

// CorrectNewEntry applies a recent correction of d to the inherited attributes of a new entry.
func (d *Directory) CorrectNewEntry(txn *statemachine.Txn, kind model.Kind, attributes *model.Attributes) {
	if correction := d.getCorrection(txn); correction != nil {
		correction.CorrectPermissions(kind, attributes)
	}
}

func (d *Directory) getCorrection(txn *statemachine.Txn) *Correction {
	if d.Correction == nil || time.Duration(txn.Time-d.Correction.ApplyTime) > correctionLifetime {
		return nil
	}
	return d.Correction
}

// selectCorrection returns the recent correction of d if it holds in a directory with attributes. Keys inherit from
// other attributes as they are, even if those equal Correction.Previous.
func (d *Directory) selectCorrection(txn *statemachine.Txn, attributes model.Attributes) *Correction {
	correction := d.getCorrection(txn)
	if correction != nil && txn.ClusterVersion >= 4 &&
		attributes.GetPermissions() != correction.Current.GetPermissions() {
		return nil
	}
	return correction
}
