package model

import "cmp"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Guard

// MaxGuardCount is the most lock files that one save names.
const MaxGuardCount = 4

// Guard says that each revision after Base was saved under an exclusive lock on LockFile. In Stat.Guards, a
// revision that only appends needs none.
type Guard struct {
	LockFile InodeID
	Base     Revision
}

// Guards has at most one Guard for each lock file. The others are zero.
type Guards [MaxGuardCount]Guard

// Extend returns the guards of the revision that follows previous and was saved under lockFiles.
func (g *Guards) Extend(previous Revision, lockFiles []InodeID) Guards {
	var extended Guards
	for index, lockFile := range lockFiles[:min(len(lockFiles), MaxGuardCount)] {
		extended[index] = Guard{LockFile: lockFile, Base: cmp.Or(g.findGuard(lockFile), &Guard{Base: previous}).Base}
	}
	return extended
}

// Covers reports whether each revision after base was saved under an exclusive lock on lockFile.
func (g *Guards) Covers(lockFile InodeID, base Revision) bool {
	guard := g.findGuard(lockFile)
	return guard != nil && guard.Base <= base
}

func (g *Guards) findGuard(lockFile InodeID) *Guard {
	for index := range g {
		if lockFile != 0 && g[index].LockFile == lockFile {
			return &g[index]
		}
	}
	return nil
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
