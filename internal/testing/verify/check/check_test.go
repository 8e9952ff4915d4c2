package check

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

// builder makes a sequential history of one document, in which each operation takes one second.
type builder struct {
	history.History
	document, path string
	now            time.Duration
}

func newBuilder(path string) *builder {
	return &builder{document: path, path: path, History: history.History{
		RaceWindow: history.DefaultRaceWindow, Final: history.State{Versions: map[string][]history.Version{}},
	}}
}

func (b *builder) addOperation(side history.Side, kind history.Kind, method history.Method) *history.Operation {
	operation := &history.Operation{
		Side: side, Kind: kind, Method: method, Document: b.document, Path: b.path, Call: b.now + 1,
		Return: b.now + time.Second,
	}
	if side == history.File && method != "" {
		operation.Acquired, operation.SaveCall = b.now+2, b.now+3
	}
	b.now += time.Second
	b.Operations = append(b.Operations, operation)
	return operation
}

func (b *builder) addSave(method history.Method, value, base payload.WriteID) *history.Operation {
	write := b.addOperation(history.File, history.Write, method)
	write.Value, write.Base = value, base
	return write
}

func (b *builder) addPut(value payload.WriteID) *history.Operation {
	write := b.addOperation(history.Object, history.Write, history.Put)
	write.Value, write.VersionID = value, b.addVersion(b.path, value)
	return write
}

func (b *builder) addRead(side history.Side, value payload.WriteID) *history.Operation {
	read := b.addOperation(side, history.Read, "")
	if read.Value = value; value > 0 {
		read.Content.Writes = []payload.WriteID{value}
	}
	return read
}

func (b *builder) addVersion(key string, writes ...payload.WriteID) string {
	id := fmt.Sprint("v", len(b.Final.Versions[key]))
	b.Final.Versions[key] = append(b.Final.Versions[key], history.Version{
		ID: id, Content: payload.Content{Writes: writes},
	})
	return id
}

func (b *builder) findViolations() []Violation {
	if b.Final.Mounts == nil {
		b.Final.Mounts = map[string]map[string]payload.Content{"h0": b.Final.GetObjects()}
	}
	slices.SortFunc(b.Operations, history.CompareCalls)
	// A history without a timeout does not model the causes of its errors.
	return slices.DeleteFunc(CheckHistory(&b.History).Violations, func(violation Violation) bool {
		return violation.Promise == Availability && b.MountTimeout == 0
	})
}

// addStaleSave adds PUT 1, PUT 2, and save 3 of a handle that was opened between them.
func (b *builder) addStaleSave() *history.Operation {
	b.addPut(1)
	put := b.addPut(2)
	save := b.addSave(history.Truncate, 3, 0)
	put.Call += 10
	save.Call, save.Acquired = put.Call-2, put.Call-1
	return save
}

// addSaveAfterStaleRead adds PUT 1, a read of it, PUT 2, and save 3 of the reader with its export.
func (b *builder) addSaveAfterStaleRead() {
	b.addPut(1)
	b.addRead(history.File, 1)
	b.addPut(2)
	b.addSave(history.Truncate, 3, 0)
	b.addVersion(b.path, 3)
}

// addUnlinkAfterStaleRead adds PUT 1, a read of it, PUT 2, and an unlink by the reader with its export.
func (b *builder) addUnlinkAfterStaleRead() {
	b.addPut(1)
	b.addRead(history.File, 1)
	b.addPut(2)
	b.addOperation(history.File, history.Delete, "")
	b.Final.Versions[b.path] = append(b.Final.Versions[b.path], history.Version{ID: "marker", IsDeleteMarker: true})
}

// addFailedRenameAndNextLock adds save 1, save 2 that fails under a lock and ends in the file, and another lock.
func (b *builder) addFailedRenameAndNextLock() {
	b.addSave(history.Create, 1, 0)
	lock := b.addOperation(history.File, history.Lock, history.ExclusiveLock)
	rename := b.addSave(history.Replace, 2, 1)
	rename.Lock, rename.Error, lock.Return = lock, "EIO", b.now
	b.addOperation(history.File, history.Lock, history.SharedLock)
	b.addVersion(b.path, 2)
}

// addSaveAfterUnlink adds a save on host h0 to a file that the client remover unlinked after its open.
func (b *builder) addSaveAfterUnlink(remover string) {
	b.addOperation(history.File, history.Delete, "").Client = remover
	save := b.addSave(history.Create, 1, 0)
	save.Client, save.Call = "h0/writer", 0
}

// addKilledWrite adds PUT 1, and write 2 of a process that is killed.
func (b *builder) addKilledWrite() {
	b.addPut(1)
	write := b.addSave(history.Truncate, 2, 0)
	write.IsKilled, write.Error, write.Content.Writes = true, "killed", []payload.WriteID{2}
}

// addFailure adds a write on h0 that fails during a fault, before the mount's timeout.
func (b *builder) addFailure(faultName, target string) *history.Operation {
	write := b.addSave(history.Create, 1, 0)
	write.Client, write.Error = "h0/writer", "EIO"
	b.MountTimeout = time.Minute
	b.Faults = []history.Fault{{Name: faultName, Target: target, Start: -leaseDuration, End: b.now}}
	return write
}

func TestEachDefectViolatesItsPromise(t *testing.T) {
	const racePath, copyPath = "race/f.dat", "race/f.conflict-x.dat"
	for _, test := range []struct {
		name, path string
		expected   Promise
		build      func(*builder)
	}{
		{"loser kept as conflict copy", racePath, "", func(b *builder) {
			b.addStaleSave()
			b.addVersion(copyPath, 3)
		}},
		{"loser dropped", racePath, ConflictRule, func(b *builder) { b.addStaleSave() }},
		{"export overwrites an unseen PUT", racePath, ConflictRule, func(b *builder) {
			b.addStaleSave()
			b.addVersion(racePath, 3)
		}},
		{"wrong winner", racePath, ConflictRule, func(b *builder) {
			b.addStaleSave()
			b.addVersion(racePath, 3)
			b.addVersion(copyPath, 2)
		}},
		{"duplicate conflict copy", racePath, ConflictRule, func(b *builder) {
			b.addStaleSave()
			b.addVersion(copyPath, 3)
			b.addVersion("race/f.conflict-y.dat", 3)
		}},
		{"conflict copy without a race", racePath, ConflictRule, func(b *builder) {
			b.addPut(1)
			b.addRead(history.File, 1)
			b.addSave(history.Truncate, 2, 0)
			b.addVersion(copyPath, 2)
		}},
		{"PUT that a stale reader replaced is kept as conflict copy", racePath, "", func(b *builder) {
			b.addSaveAfterStaleRead()
			b.addVersion(copyPath, 2)
		}},
		{"PUT that the writer had read becomes a conflict copy", racePath, ConflictRule, func(b *builder) {
			b.addPut(1)
			b.addRead(history.File, 1)
			b.addSave(history.Truncate, 2, 0)
			b.addVersion(racePath, 2)
			b.addVersion(copyPath, 1)
		}},
		{"save just before a PUT is kept as conflict copy", racePath, "", func(b *builder) {
			b.addSave(history.Create, 1, 0)
			b.addVersion(racePath, 1)
			b.addPut(2)
			b.addVersion(copyPath, 1)
		}},
		{"PUT that a stale reader replaced is dropped", racePath, ConflictRule, (*builder).addSaveAfterStaleRead},
		{"PUT that a stale reader unlinked is dropped", racePath, ConflictRule, (*builder).addUnlinkAfterStaleRead},
		{"PUT that a stale reader unlinked is kept", racePath, "", func(b *builder) {
			b.addUnlinkAfterStaleRead()
			b.addVersion(copyPath, 2)
		}},
		{"replaced PUT returns after an unlink by a reader of its replacement", racePath, ConflictRule, func(b *builder) {
			b.addPut(1)
			b.addRead(history.File, 1)
			b.addSave(history.Truncate, 2, 0)
			b.addVersion(racePath, 2)
			b.addRead(history.File, 2)
			b.addOperation(history.File, history.Delete, "")
			b.Final.Versions[racePath] = append(b.Final.Versions[racePath], history.Version{ID: "marker", IsDeleteMarker: true})
			b.addVersion(copyPath, 1)
		}},
		{"save during a slow PUT is dropped", racePath, ConflictRule, func(b *builder) {
			b.addSave(history.Create, 1, 0)
			b.addVersion(racePath, 1)
			b.addPut(2).Call = 0
		}},
		{"PUT after the race window replaces a save", racePath, "", func(b *builder) {
			b.addSave(history.Create, 1, 0)
			b.addVersion(racePath, 1)
			b.now += b.RaceWindow
			b.addPut(2)
		}},
		{"PUT that a save moved to its backup is kept", racePath, "", func(b *builder) {
			b.addStaleSave().Method = history.BackupReplace
			b.addVersion(racePath, 3)
			b.addVersion(copyPath, 2)
		}},
		{"PUT that a save moved to its backup is dropped", racePath, ConflictRule, func(b *builder) {
			b.addStaleSave().Method = history.BackupReplace
			b.addVersion(racePath, 3)
		}},
		{"PUT that was unlinked before a rename is kept", racePath, "", func(b *builder) {
			save := b.addStaleSave()
			save.Method, save.Return = history.Replace, b.addOperation(history.File, history.Delete, "").Return
			b.addVersion(racePath, 3)
			b.addVersion(copyPath, 2)
		}},
		{"PUT that was unlinked before a save began reappears", racePath, ConflictRule, func(b *builder) {
			b.addPut(1)
			b.addOperation(history.File, history.Delete, "")
			b.addSave(history.Replace, 2, 0)
			b.addVersion(racePath, 2)
			b.addVersion(copyPath, 1)
		}},
		{"PUT loses to a rename without an unlink", racePath, ConflictRule, func(b *builder) {
			b.addStaleSave().Method = history.Replace
			b.addVersion(racePath, 3)
			b.addVersion(copyPath, 2)
		}},
		{"own host unlinks unsaved writes", racePath, Durability, func(b *builder) {
			b.addSaveAfterUnlink("h0/remover")
		}},
		{"another host unlinks unsaved writes", racePath, Durability, func(b *builder) {
			b.addSaveAfterUnlink("h1/remover")
		}},
		{"killed writer leaves a conflict copy", racePath, "", func(b *builder) {
			b.addKilledWrite()
			b.addVersion(copyPath, 2)
		}},
		{"killed writer leaves nothing", racePath, ConflictRule, (*builder).addKilledWrite},
		{"killed writer's content is read under the name", racePath, Atomicity, func(b *builder) {
			b.addKilledWrite()
			b.addVersion(copyPath, 2)
			b.addRead(history.File, 2)
		}},
		{"committed row is lost", "sqlite/f.db", Durability, func(b *builder) {
			b.addSave(history.Insert, 1, 0)
			b.addSave(history.Insert, 2, 1)
			b.addSave(history.Insert, 3, 1)
			b.addVersion(b.path, 1, 3)
		}},
		{"pause fails the write of a host without locks", racePath, Durability, func(b *builder) {
			save := b.addSave(history.Create, 1, 0)
			save.IsHostLockless, save.Error = true, "EIO"
			b.Faults = []history.Fault{{Name: history.LocklessPause, End: b.now}}
		}},
		{"another host reads a new file before its save", racePath, Atomicity, func(b *builder) {
			b.addRead(history.File, 1).Client = "h1/reader"
			b.addSave(history.Create, 1, 0).Call = 0
			b.addVersion(racePath, 1)
		}},
		{"SQLite reads wrong bytes during a fault", "sqlite/f.db", Atomicity, func(b *builder) {
			b.addFailure("host-pause", "h0").Content.Defect = "malformed"
		}},
		{"stale stat", "tree/t/f.dat", MonotonicReads, func(b *builder) {
			b.addOperation(history.File, history.Inspect, history.Stat).Actual = "absent"
		}},
		{"pause fails a call on its host", racePath, "", func(b *builder) { b.addFailure("host-pause", "h1,h0") }},
		{"pause fails a call on another host", racePath, Availability, func(b *builder) { b.addFailure("host-pause", "h1") }},
		{"store fault fails a call before its timeout", racePath, Availability, func(b *builder) {
			b.addFailure("store-kill", "")
		}},
		{"idle client finds its mount killed long ago", racePath, "", func(b *builder) {
			b.now = time.Minute
			b.addFailure("host-kill", "h0").IsDisconnected = true
			b.Faults[0].End = time.Second
		}},
		{"client is disconnected after it has used the restarted mount", racePath, Availability, func(b *builder) {
			b.now = time.Minute
			b.addOperation(history.File, history.Inspect, history.Stat).Client = "h0/writer"
			b.addFailure("host-kill", "h0").IsDisconnected = true
			b.Faults[0].End = time.Second
		}},
		{"write fails through a handle that was fenced long ago", racePath, "", func(b *builder) {
			b.now = time.Minute
			b.addFailure("host-pause", "h0").OpenCall = time.Millisecond
			b.Faults[0].End = time.Second
		}},
		{"fault causes ENOENT", racePath, MonotonicReads, func(b *builder) {
			b.addFailure("host-pause", "h0").IsErrorDefinite = true
		}},
		{"lost rename", racePath, Durability, func(b *builder) { b.addSave(history.Replace, 1, 0) }},
		{"lost save", racePath, Durability, func(b *builder) { b.addSave(history.Create, 1, 0) }},
		{"failed save without effect", racePath, "", func(b *builder) { b.addSave(history.Create, 1, 0).Error = "EIO" }},
		{"mixed read", racePath, Atomicity, func(b *builder) { b.addRead(history.File, 0).Content.Defect = "mixed" }},
		{"empty placeholder", racePath, Atomicity, func(b *builder) { b.addVersion(racePath) }},
		{"divergence", racePath, Convergence, func(b *builder) {
			b.addPut(1)
			b.Final.Mounts = map[string]map[string]payload.Content{"h0": {}}
		}},
		{"reader returns to an older version", racePath, MonotonicReads, func(b *builder) {
			b.addPut(1)
			b.addPut(2)
			b.addRead(history.File, 2)
			b.addRead(history.File, 1)
		}},
		{"file disappears temporarily", racePath, MonotonicReads, func(b *builder) {
			b.addPut(1)
			b.addRead(history.File, 1)
			b.addRead(history.File, history.Absent)
		}},
		{"stale read during a feed stall", racePath, PartitionSafety, func(b *builder) {
			b.addPut(1)
			b.addPut(2)
			b.now += ConvergenceLimit
			b.addRead(history.File, 1)
			b.Faults = []history.Fault{{Name: "feed-stall", End: b.now}}
		}},
		{"save accepted without the bucket", racePath, PartitionSafety, func(b *builder) {
			b.now = outageLimit
			b.addSave(history.Create, 1, 0)
			b.addVersion(b.path, 1)
			b.Faults = []history.Fault{
				{Name: "store-kill", Start: -time.Second, End: time.Second}, {Name: history.BucketOutage, End: time.Minute},
			}
		}},
		{"open misses the last save", "register/f.dat", MonotonicReads, func(b *builder) {
			b.addSave(history.Create, 1, 0)
			b.addSave(history.Replace, 2, 0)
			b.addRead(history.File, 1)
			b.addVersion(b.path, 2)
		}},
		{"failed write of an expired holder reaches the bucket", "locked/f.dat", MutualExclusion, func(b *builder) {
			b.addSave(history.Create, 1, 0)
			b.addSave(history.Edit, 2, 1).Error = "EIO"
			b.addSave(history.Edit, 3, 1)
			b.addVersion(b.path, 2)
			b.addVersion(b.path, 3)
		}},
		{"failed rename applies before the next lock", "locked/f.dat", "", func(b *builder) {
			b.addFailedRenameAndNextLock()
			b.addRead(history.File, 2)
		}},
		{"failed rename applies after its lock has passed on", "locked/f.dat", MutualExclusion, func(b *builder) {
			b.addFailedRenameAndNextLock()
			b.addRead(history.File, 1)
			b.addRead(history.File, 2)
		}},
		{"exclusive lock during a shared lock", "locked/f.dat", MutualExclusion, func(b *builder) {
			shared := b.addOperation(history.File, history.Lock, history.SharedLock)
			b.addOperation(history.File, history.Lock, history.ExclusiveLock)
			shared.SaveCall, shared.Return = b.now+1, b.now+2
		}},
		{"record appended twice", "append/f.dat", Atomicity, func(b *builder) {
			b.addSave(history.AppendRecord, 1, 0)
			b.addVersion(b.path, 1, 1)
		}},
		{"rename leaves the old key", "tree/t/d0/f.dat", Convergence, func(b *builder) {
			b.addSave(history.Create, 1, 0)
			rename := b.addOperation(history.File, history.Rename, "")
			rename.Path, rename.NewPath = "tree/t/d0", "tree/t/d1"
			b.addVersion("tree/t/d0/f.dat", 1)
			b.addVersion("tree/t/d1/f.dat", 1)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			b := newBuilder(test.path)
			test.build(b)
			violations := b.findViolations()
			require.Equal(t, test.expected == "", len(violations) == 0, "%v", violations)
			for _, violation := range violations {
				require.Equal(t, test.expected, violation.Promise, violation.Message)
			}
		})
	}
}

func TestLostUpdateIsMinimizedToThreeWrites(t *testing.T) {
	b := newBuilder("locked/f.dat")
	for value := payload.WriteID(1); value <= 500; value++ {
		b.addSave(history.Edit, value, value-1)
	}
	b.Operations[300].Base--
	b.addVersion(b.path, 500)
	violation := b.findViolations()[0]
	require.Equal(t, MutualExclusion, violation.Promise)
	require.Equal(t, b.Operations[298:301], violation.Operations)
}

func TestOnlyFailingGatewayExplainsCopyOfTemporaryFileWithoutRace(t *testing.T) {
	for _, test := range []struct {
		faultName, reader string
		age               time.Duration
		expectedCount     int
	}{
		{"gateway-kill", "h1/reader", 0, 1}, {"gateway-kill", "h0/reader", 0, 0},
		{"gateway-kill", "h1/reader", orderingMargin, 0},
		{"gateway-clock-jump", "h1/reader", 0, 0}, {"host-partition", "h1/reader", 0, 0},
	} {
		b := newBuilder("race/d/f.dat")
		b.addPut(1)
		b.addRead(history.File, 1).Client = test.reader
		b.now += test.age
		save := b.addSave(history.Replace, 2, 0)
		save.Client, save.TemporaryDirectory = "h0/writer", "race"
		b.addVersion("race/d/f.conflict-x.dat", 2)
		b.Faults = []history.Fault{{Name: test.faultName, End: b.now}}
		require.Len(t, b.findViolations(), 1-test.expectedCount, "%+v", test)
		require.Equal(t, test.expectedCount, CheckHistory(&b.History).UndecidableRaces, "%+v", test)
	}
}
