package namespace

import (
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

// recordGuards describes the newest revision of stat, which request has made from previous.
func recordGuards(stat, previous *model.Stat, request *protocol.SaveRequest) {
	stat.Guards = previous.Guards.Extend(previous.Revision, request.GuardFiles)
	stat.RewriteRevision, stat.RewriteGuards = previous.RewriteRevision, previous.RewriteGuards
	if request.IsRewrite {
		stat.RewriteRevision = stat.Revision
		stat.RewriteGuards = previous.RewriteGuards.Extend(previous.RewriteRevision, request.GuardFiles)
	}
}
