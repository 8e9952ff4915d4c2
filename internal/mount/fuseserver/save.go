package fuseserver

import (
	"cmp"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/client/session"
)

func (s *server) Fsync(_ <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	header, opened := &input.InHeader, s.getDescription(input.Fh)
	syncer, thread := newCaller(header, 0), getThread(header)
	opened.node.endAppendCall(appender{})
	s.getPageCopies(opened).dropWrittenPages(func(offset, length uint64) {
		s.device.InvalidateRange(input.NodeId, offset, length)
	})
	s.dropSiblingPages(opened.node)
	defer s.announceAdvances(opened.node, thread)
	opened.applyKills(syncer.Actor)
	if opened.hasRefusedStores.Load() {
		return s.convertError(cmp.Or(opened.file.PublishDraft(syncer), errSeparateMappings))
	}
	defer s.recordSyncer(opened, syncer)
	return s.convertError(opened.recordFencing(header, opened.file.Sync(syncer)))
}

func (s *server) Flush(_ <-chan struct{}, input *fuse.FlushIn) fuse.Status {
	opened, thread := s.getDescription(input.Fh), getThread(&input.InHeader)
	if opened.answerProbe(thread) {
		return fuse.OK
	}
	opened.flushCount.Add(1)
	closer := newCaller(&input.InHeader, opened.convertOwner(input.LockOwner))
	opened.file.EndAppend(closer)
	status := opened.file.GetStatus()
	if status.IsFileLocked { // The close can be an unlock, which saves other files.
		s.dropGuardedPages(thread)
	} else if status.IsDirty {
		s.dropSiblingPages(opened.node)
	}
	if status.IsFileLocked || status.IsDirty {
		defer s.announceAdvances(opened.node, thread)
	}
	opened.recordClose(thread, closer.Actor)
	return s.convertError(opened.file.Flush(closer, session.FlushOptions{
		MayStayOpen: func() bool { // The mapping of an empty file takes no store.
			number := opened.node.number
			return thread.MayKeepOpen(number) || opened.file.GetStat().Size > 0 && thread.MayHaveMapping(number)
		},
		CanReceiveResult: func() bool { return !thread.IsExiting() },
		IsTerminated:     thread.IsTerminated,
	}))
}
