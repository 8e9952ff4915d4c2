package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

func (b *builder) addTreeRename() *history.Operation {
	rename := b.addOperation(history.File, history.Rename, "")
	rename.Path, rename.NewPath = "tree/t/d0", "tree/t/d1"
	return rename
}

func (b *builder) addDeleteMarker(key string) {
	b.Final.Versions[key] = append(b.Final.Versions[key], history.Version{ID: "marker", IsDeleteMarker: true})
}

func TestWriteInATreeEndsOnceWhereARenameCanHaveMovedIt(t *testing.T) {
	const oldPath, newPath, copyPath = "tree/t/d0/f.dat", "tree/t/d1/f.dat", "tree/t/d1/f.conflict-x.dat"
	// addRace adds save 1 and PUT 2, both before the rename and its move.
	addRace := func(b *builder) {
		b.addSave(history.Create, 1, 0)
		b.addPut(2)
		b.addTreeRename()
		b.addDeleteMarker(oldPath)
		b.addVersion(newPath, 2)
	}
	addMovedPut := func(b *builder, paths ...string) {
		b.addPut(1)
		b.addTreeRename()
		b.addDeleteMarker(oldPath)
		for _, path := range paths {
			b.addVersion(path, 1)
		}
	}
	for _, test := range []struct {
		name     string
		expected Promise
		build    func(*builder)
	}{
		{"PUT under the new prefix", "", func(b *builder) { addMovedPut(b, newPath) }},
		{"PUT under both prefixes", Convergence, func(b *builder) { addMovedPut(b, oldPath, newPath) }},
		{"PUT under another name", Convergence, func(b *builder) { addMovedPut(b, "tree/t/d1/g.dat") }},
		{"PUT loses without a race", ConflictRule, func(b *builder) { addMovedPut(b, copyPath) }},
		{"save loses to a PUT", "", func(b *builder) {
			addRace(b)
			b.addVersion(copyPath, 1)
		}},
		{"copy in another directory", Convergence, func(b *builder) {
			addRace(b)
			b.addVersion("tree/t/d1/a/f.conflict-x.dat", 1)
		}},
		{"two copies", ConflictRule, func(b *builder) {
			addRace(b)
			b.addVersion(copyPath, 1)
			b.addVersion("tree/t/d0/f.conflict-x.dat", 1)
		}},
		{"unexported save is only retained", ConflictRule, func(b *builder) {
			addRace(b)
			b.Final.Retained = map[string]payload.Content{copyPath: {Writes: []payload.WriteID{1}}}
		}},
		{"failed rename leaves both names", Convergence, func(b *builder) {
			b.addSave(history.Create, 1, 0)
			b.addTreeRename().Error = "EIO"
			b.addVersion(oldPath, 1)
			b.addVersion(newPath, 1)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			b := newBuilder(oldPath)
			test.build(b)
			var promises []Promise
			for _, violation := range b.findViolations() {
				promises = append(promises, violation.Promise)
			}
			if test.expected == "" {
				require.Empty(t, promises)
			} else {
				require.Contains(t, promises, test.expected)
			}
		})
	}
}
