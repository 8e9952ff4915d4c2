package check

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

const retentionPath, retentionCopyPath = "race/f.dat", "race/f.conflict-x.dat"

func (b *builder) addRetainedCopy(value payload.WriteID) {
	if b.Final.Retained == nil {
		b.Final.Retained = map[string]payload.Content{}
	}
	b.Final.Retained[fmt.Sprintf("race/f.conflict-%d.dat", value)] = payload.Content{Writes: []payload.WriteID{value}}
}

// addLateRename adds PUT 1, and temporary file 2 whose rename follows PUT 3. That lands delay after the save.
func (b *builder) addLateRename(delay time.Duration) {
	b.addPut(1)
	b.addRead(history.File, 1)
	save := b.addSave(history.Replace, 2, 0)
	save.SaveReturn = b.now
	b.now += delay
	b.addPut(3)
	b.addRead(history.File, 3).Client = "h1/reader"
	save.RenameCall, save.Return = b.now+1, b.now+2
}

// addOverlappingEdits adds save 1, and its edits 2 and 3. It returns the latter, which loses.
func (b *builder) addOverlappingEdits() *history.Operation {
	b.MountTimeout = time.Minute
	b.addSave(history.Create, 1, 0)
	b.now += time.Second
	winner, loser := b.addSave(history.Edit, 2, 1), b.addSave(history.Edit, 3, 1)
	loser.Call, loser.Acquired = winner.Call-2, winner.Call-1
	b.addVersion(b.path, 2)
	return loser
}

func failWithIOError(operation *history.Operation) {
	operation.Error, operation.IsIOError = "EIO", true
}

func requireViolations(t *testing.T, b *builder, expected Promise) {
	t.Helper()
	violations := b.findViolations()
	require.Equal(t, expected == "", len(violations) == 0, "%v", violations)
	for _, violation := range violations {
		require.Equal(t, expected, violation.Promise, violation.Message)
	}
}

func (b *builder) addUnlink(client string) {
	b.addOperation(history.File, history.Delete, "").Client = client
	b.Final.Versions[b.path] = append(b.Final.Versions[b.path], history.Version{ID: "marker", IsDeleteMarker: true})
}

// addBlindSave adds save value of a process that has read nothing, and its export.
func (b *builder) addBlindSave(method history.Method, value payload.WriteID) *history.Operation {
	save := b.addSave(method, value, 0)
	save.Client = "h0/other"
	b.addVersion(b.path, value)
	return save
}

func (b *builder) addExportedSave() {
	b.addSave(history.Create, 1, 0)
	b.addVersion(b.path, 1)
}

// Write 1 is the loser in each history.
func TestLoserOfAPossibleRaceNeedsARetainedCopy(t *testing.T) {
	for name, build := range map[string]func(*builder){
		"export under a PUT": func(b *builder) {
			b.addExportedSave()
			b.now += b.RaceWindow - time.Minute
			b.addPut(2)
		},
		"unread PUT under a rewrite": func(b *builder) {
			b.addPut(1)
			b.addRead(history.File, 1)
			b.addBlindSave(history.Truncate, 2)
		},
		"unread PUT under a rename": func(b *builder) {
			b.addPut(1)
			b.addBlindSave(history.Replace, 2)
		},
		"PUT under the rename of an older file": func(b *builder) {
			save := b.addSave(history.Replace, 2, 0)
			b.now += 2 * b.RaceWindow
			b.addPut(1)
			save.RenameCall, save.Return = b.now+1, b.now+2
			b.addVersion(b.path, 2)
		},
		"PUT under a reader that a restart has forgotten": func(b *builder) {
			b.addPut(2)
			b.addRead(history.File, 2)
			b.Faults = []history.Fault{{Name: "gateway-power-loss-all", Start: b.now, End: b.now + 1}}
			b.addPut(1)
			b.addUnlink("")
		},
		"unexported save under an unlink": func(b *builder) {
			b.addSave(history.Create, 1, 0)
			b.addUnlink("h0/other")
		},
		"unexported save under the unlink of a backup": func(b *builder) {
			b.addSave(history.Create, 1, 0)
			b.addBlindSave(history.BackupCreate, 2)
		},
		"unexported save under the unlink of a backup, after the rename of a newer file": func(b *builder) {
			b.addSave(history.Replace, 1, 0)
			rename := b.addBlindSave(history.BackupReplace, 2)
			rename.SaveCall = rename.Acquired + 1
		},
		"save that a rename to a backup overlaps": func(b *builder) {
			save := b.addSave(history.Create, 1, 0)
			b.addBlindSave(history.BackupCreate, 2).Call = save.Acquired + 1
		},
		"unexported save under the rename of an older file": func(b *builder) {
			b.addSave(history.Create, 1, 0)
			rename := b.addBlindSave(history.Replace, 2)
			rename.Call, rename.Acquired = 0, 1
		},
		"unexported save with another open": func(b *builder) {
			save := b.addSave(history.Create, 1, 0)
			b.addRead(history.File, history.Empty).Client = "h0/reader"
			b.Operations[1].Call += 10
			save.Client, save.SaveCall, save.Return = "h0/writer", b.now+1, b.now+2
			b.now += time.Second
			b.addUnlink("h0/writer")
		},
		"save of a removed file": func(b *builder) {
			b.addUnlink("h0/other")
			save := b.addSave(history.Create, 1, 0)
			save.Client, save.Call = "h0/writer", 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBuilder(retentionPath)
			build(b)
			violations := b.findViolations()
			require.Len(t, violations, 1)
			require.Contains(t, violations[0].Message, "acknowledged write 1 to race/f.dat is lost")
			b.addRetainedCopy(1)
			requireViolations(t, b, "")
		})
	}
}

func TestReplacementWithoutARaceNeedsNoCopy(t *testing.T) {
	for name, build := range map[string]func(*builder){
		"PUT with the metadata of the export": func(b *builder) {
			b.addExportedSave()
			b.addPut(2).KeepsMetadata = true
		},
		"multipart upload": func(b *builder) {
			b.addExportedSave()
			b.addPut(2).Method = history.Multipart
		},
		"PUT that the writer has read": func(b *builder) {
			b.addPut(1)
			b.addRead(history.File, 1).Client = "h0/other"
			b.addBlindSave(history.Truncate, 2)
		},
		"unread PUT after the window": func(b *builder) {
			b.addPut(1)
			b.now += b.RaceWindow
			b.addBlindSave(history.Truncate, 2)
		},
		"unlink of an unread PUT": func(b *builder) {
			b.addPut(1)
			b.addUnlink("h0/other")
		},
		"unlink of an exported save": func(b *builder) {
			b.addExportedSave()
			b.addUnlink("h0/other")
		},
		"unlink by the saver": func(b *builder) {
			b.addSave(history.Create, 1, 0)
			b.addUnlink("")
		},
		"rewrite of a save that follows the rename to a backup": func(b *builder) {
			b.addSave(history.Replace, 1, 0)
			b.addBlindSave(history.BackupCreate, 2).Call = 0
		},
		"rename of a newer file over a save that follows the rename to a backup": func(b *builder) {
			save := b.addSave(history.Replace, 1, 0)
			rename := b.addBlindSave(history.BackupReplace, 2)
			rename.SaveCall, save.Return = rename.Acquired+1, rename.Acquired+2
		},
		"rename of a newer file": func(b *builder) {
			b.addSave(history.Create, 1, 0)
			b.addBlindSave(history.Replace, 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBuilder(retentionPath)
			build(b)
			requireViolations(t, b, "")
		})
	}
}

func TestRetainedCopyIsNoAnswerToACertainRace(t *testing.T) {
	for name, build := range map[string]func(*builder){
		"stale save": func(b *builder) {
			b.addStaleSave()
			b.addRetainedCopy(3)
		},
		"stale save before an unrelated unlink": func(b *builder) {
			b.addStaleSave()
			b.addRetainedCopy(3)
			b.addRead(history.File, 2).Client = "h0/other"
			b.addUnlink("h0/other")
		},
		"stale reader before an unrelated rewrite": func(b *builder) {
			b.addSaveAfterStaleRead()
			b.addRetainedCopy(2)
			b.addRead(history.File, 3)
			b.addBlindSave(history.Truncate, 4)
		},
		"stale save that takes the name": func(b *builder) {
			b.addStaleSave()
			b.addVersion(b.path, 3)
			b.addRetainedCopy(2)
		},
		"stale reader": func(b *builder) {
			b.addSaveAfterStaleRead()
			b.addRetainedCopy(2)
		},
		"PUT within 10 s of the save of a temporary file": func(b *builder) {
			b.addLateRename(7 * time.Second)
			b.addVersion(b.path, 2)
			b.addRetainedCopy(3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBuilder(retentionPath)
			build(b)
			requireViolations(t, b, ConflictRule)
		})
	}
}

func TestTemporaryFileLosesOnlyToAPutWithinItsLifetime(t *testing.T) {
	for delay, expected := range map[time.Duration]Promise{7 * time.Second: "", 13 * time.Second: ConflictRule} {
		b := newBuilder(retentionPath)
		b.addLateRename(delay)
		b.addVersion(retentionCopyPath, 2)
		requireViolations(t, b, expected)
	}
}

func TestRetainedCopyMustBeOneWholeWrite(t *testing.T) {
	for _, content := range []payload.Content{
		{}, {Writes: []payload.WriteID{9}}, {Writes: []payload.WriteID{1}, Defect: "mixed"},
	} {
		b := newBuilder(retentionPath)
		b.addPut(1)
		b.Final.Retained = map[string]payload.Content{retentionCopyPath: content}
		requireViolations(t, b, Atomicity)
	}
}

func TestOnlyALostEditFailsWithoutAFault(t *testing.T) {
	for name, test := range map[string]struct {
		expected Promise
		build    func(*builder)
	}{
		"with its copy": {"", func(b *builder) {
			failWithIOError(b.addOverlappingEdits())
			b.addVersion(retentionCopyPath, 3)
		}},
		"acknowledged": {ConflictRule, func(b *builder) {
			b.addOverlappingEdits()
			b.addVersion(retentionCopyPath, 3)
		}},
		"without its copy": {ConflictRule, func(b *builder) { failWithIOError(b.addOverlappingEdits()) }},
		"another errno": {Availability, func(b *builder) {
			b.addOverlappingEdits().Error = "ENOSPC"
			b.addVersion(retentionCopyPath, 3)
		}},
		"rewrite": {Availability, func(b *builder) {
			loser := b.addOverlappingEdits()
			loser.Method, loser.Base = history.Truncate, 0
			failWithIOError(loser)
			b.addVersion(retentionCopyPath, 3)
		}},
		"loser against a PUT": {Availability, func(b *builder) {
			loser := b.addStaleSave()
			loser.Method, loser.Base, b.MountTimeout = history.Edit, 1, time.Minute
			failWithIOError(loser)
			b.addVersion(retentionCopyPath, 3)
		}},
		"explains no later copy": {ConflictRule, func(b *builder) {
			failWithIOError(b.addOverlappingEdits())
			b.addVersion(retentionCopyPath, 3)
			b.addSave(history.Edit, 4, 2)
			b.addVersion("race/f.conflict-y.dat", 4)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBuilder(retentionPath)
			test.build(b)
			requireViolations(t, b, test.expected)
		})
	}
}
