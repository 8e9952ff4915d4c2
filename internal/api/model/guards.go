package model

import (
	"encoding/binary"
	"hash/fnv"
	"iter"
)

//go:generate go tool msgp -io=false -tests=false

// MaxGuardCount is the most lock files that Guards lists.
const MaxGuardCount = 64

// UnlistedGuard stands for the lock files that did not fit into a list. Its pair in Guards follows the others, and has
// the last revision that had some.
const UnlistedGuard InodeID = 0

// MakeNameGuard returns what stands for any lock file at location in a list of lock files. It is the id of no file,
// since only a directory has a home shard.
func MakeNameGuard(location Location) InodeID {
	hash := fnv.New64a()
	_, _ = hash.Write(append(binary.BigEndian.AppendUint64(nil, uint64(location.Directory)), location.Name...))
	return InodeID(hash.Sum64() | 1<<63)
}

// Guards pairs up to MaxGuardCount lock files with a base each: every revision after that base was saved under an
// exclusive lock on that file. In Stat.Guards, a revision that only appends needs none. The pairs are uvarints in a
// string, so that a Stat stays comparable, and small if it has none.
type Guards string

// All yields each lock file with its base.
func (g Guards) All() iter.Seq2[InodeID, Revision] {
	return func(yield func(InodeID, Revision) bool) {
		for lockFile, base := range g.listPairs() {
			if lockFile == UnlistedGuard || !yield(lockFile, base) {
				return
			}
		}
	}
}

func (g Guards) listPairs() iter.Seq2[InodeID, Revision] {
	return func(yield func(InodeID, Revision) bool) {
		for rest := []byte(g); len(rest) > 0; {
			lockFile, fileBytes := binary.Uvarint(rest)
			base, baseBytes := binary.Uvarint(rest[max(fileBytes, 0):])
			if fileBytes <= 0 || baseBytes <= 0 || !yield(InodeID(lockFile), Revision(base)) {
				return
			}
			rest = rest[fileBytes+baseBytes:]
		}
	}
}

// Extend returns the guards of revision, which follows previous and was saved under lockFiles.
func (g Guards) Extend(previous, revision Revision, lockFiles []InodeID) Guards {
	var extended []byte
	overflowRevision, _ := g.findBase(UnlistedGuard)
	for index, lockFile := range lockFiles {
		if lockFile == UnlistedGuard || index >= MaxGuardCount {
			overflowRevision = revision
			continue
		}
		base, isFound := g.findBase(lockFile)
		if !isFound {
			base = previous
		}
		extended = binary.AppendUvarint(binary.AppendUvarint(extended, uint64(lockFile)), uint64(base))
	}
	if overflowRevision != 0 {
		extended = binary.AppendUvarint(binary.AppendUvarint(extended, uint64(UnlistedGuard)), uint64(overflowRevision))
	}
	return Guards(extended)
}

// OmitsLocksAfter reports whether a revision after base was saved under more locks than g lists.
func (g Guards) OmitsLocksAfter(base Revision) bool {
	overflowRevision, _ := g.findBase(UnlistedGuard)
	return overflowRevision > base
}

// Covers reports whether each revision after base was saved under an exclusive lock on lockFile.
func (g Guards) Covers(lockFile InodeID, base Revision) bool {
	guardBase, isFound := g.findBase(lockFile)
	return isFound && guardBase <= base
}

func (g Guards) findBase(lockFile InodeID) (_ Revision, isFound bool) {
	for other, base := range g.listPairs() {
		if other == lockFile {
			return base, true
		}
	}
	return 0, false
}

// HasOnlyGuardedEditsAfter reports whether each revision after base is an append, or an edit in place under
// lockFile. A lock on that file then advances a read-only handle.
func (s *Stat) HasOnlyGuardedEditsAfter(base Revision, lockFile InodeID) bool {
	return s.RewriteRevision <= base && s.Guards.Covers(lockFile, base)
}

// HasUnguardedRewriteAfter reports whether an import, or a rewrite that was not saved under lockFile, follows base.
// A lock on that file then advances no handle that has read.
func (s *Stat) HasUnguardedRewriteAfter(base Revision, lockFile InodeID) bool {
	return s.RewriteRevision > base && !s.RewriteGuards.Covers(lockFile, base)
}
