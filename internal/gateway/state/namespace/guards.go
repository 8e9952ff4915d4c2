package namespace

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// resetGuards describes the newest revision of stat as one that no lock guarded.
func resetGuards(stat *model.Stat, isRewrite bool) {
	stat.Guards = ""
	if isRewrite {
		stat.RewriteRevision, stat.RewriteGuards = stat.Revision, ""
	}
}

// recordGuards describes the newest revision of stat, which request has made from previous. Every handle follows
// appends, so they neither end a guard nor need one.
func recordGuards(stat, previous *model.Stat, request *protocol.SaveRequest) {
	var lockFiles []model.InodeID
	for lockFile := range previous.Guards.All() {
		if stat.AppendBase < stat.Revision && !slices.Contains(request.GuardFiles, lockFile) {
			lockFiles = append(lockFiles, lockFile)
		}
	}
	stat.Guards = previous.Guards.Extend(previous.AppendBase, stat.Revision, append(lockFiles, request.GuardFiles...))
	stat.RewriteRevision, stat.RewriteGuards = previous.RewriteRevision, previous.RewriteGuards
	if request.IsRewrite {
		stat.RewriteRevision = stat.Revision
		stat.RewriteGuards = previous.RewriteGuards.Extend(previous.RewriteRevision, stat.Revision, request.GuardFiles)
	}
}
