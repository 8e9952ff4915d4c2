package mountserver

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

// guardedRewrite is a rewrite that an NFS host has begun under the locks of lockFiles, and not finished by their end.
// The next holder must not read the content before it, so its opens fail for as long as the draft lasts. Other hosts
// get that content: an unrelated job of the same user sends the same requests, and can run for hours.
type guardedRewrite struct {
	host      string
	file      model.FileRef
	draft     namespace.DraftRef
	lockFiles []model.InodeID
}

// findRewrite returns nil unless inode has a guardedRewrite.
func (e *expectedCloses) findRewrite(inode model.InodeID) *guardedRewrite {
	value, _ := e.rewrites.Load(inode)
	rewrite, _ := value.(*guardedRewrite)
	return rewrite
}

// recordGuardedRewrite keeps added until its draft ends.
func (s *Server) recordGuardedRewrite(t *term, added *guardedRewrite) {
	previous := t.closes.findRewrite(added.file.Inode)
	if previous != nil && previous.draft == added.draft && previous.file == added.file &&
		slices.Equal(previous.lockFiles, added.lockFiles) {
		return
	}
	t.closes.rewrites.Store(added.file.Inode, added)
	go func() {
		defer t.closes.rewrites.CompareAndDelete(added.file.Inode, added)
		ctx := t.leader.Context()
		for clock.Sleep(ctx, overdueProbeInterval) == nil {
			if hasDraftEnded(ctx, t.leader, added.draft) {
				return
			}
		}
	}()
}

// checkGuardedRewrite precedes a read of inode, and fails if the caller is the next holder. With includesWriter that
// can be the host of the rewrite.
func (c *call) checkGuardedRewrite(ctx context.Context, inode model.InodeID, includesWriter bool) error {
	rewrite := c.term.closes.findRewrite(inode)
	if rewrite == nil || rewrite.host == c.identity.Name && !includesWriter || version.GetActive() < 5 ||
		hasDraftEnded(ctx, c.term.leader, rewrite.draft) {
		return nil
	}
	query := &namespace.LockHolderQuery{Host: c.identity.Name, Inodes: rewrite.lockFiles}
	for index := range c.Node.Router().ShardCount() {
		_, err := namespace.FindLockHolder.Call(ctx, c.term.leader, statemachine.ShardID(index+1), query)
		if err == nil {
			return status.Errorf(status.DataLoss, "host %q has begun to rewrite %q under a lock that this host holds, "+
				"and has not closed it", rewrite.host, rewrite.file.Location.Name)
		}
		if !status.Is(err, status.NotFound) {
			return err
		}
	}
	return nil
}
