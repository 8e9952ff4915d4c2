package namespace

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// resetGuards describes the newest revision of stat as one that no lock guarded.
func resetGuards(stat *model.Stat, isRewrite bool) {
	stat.Guards = model.Guards{}
	if isRewrite {
		stat.RewriteRevision, stat.RewriteGuards = stat.Revision, model.Guards{}
	}
}

// recordGuards describes the newest revision of stat, which request has made from previous. Every handle follows
// appends, so they neither end a guard nor need one.
func recordGuards(stat, previous *model.Stat, request *protocol.SaveRequest) {
	var lockFiles []model.InodeID
	for _, guard := range previous.Guards {
		isKept := guard.LockFile != 0 && stat.AppendBase < stat.Revision
		if isKept && !slices.Contains(request.GuardFiles, guard.LockFile) {
			lockFiles = append(lockFiles, guard.LockFile)
		}
	}
	stat.Guards = previous.Guards.Extend(previous.AppendBase, append(lockFiles, request.GuardFiles...))
	stat.RewriteRevision, stat.RewriteGuards = previous.RewriteRevision, previous.RewriteGuards
	if request.IsRewrite {
		stat.RewriteRevision = stat.Revision
		stat.RewriteGuards = previous.RewriteGuards.Extend(previous.RewriteRevision, request.GuardFiles)
	}
}
