package session

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
)

// GetSyncState says whether the bucket has the last save of the file at ref, and every write of this host to it.
func (s *Session) GetSyncState(ref model.FileRef) (*protocol.SyncState, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ctx := s.remote.NewCallContext()
	err := s.awaitJobs(ctx, jobKey{inode: ref.Inode})
	if err != nil {
		return nil, err
	}
	if file := s.inodes[ref.Inode]; file != nil && slices.ContainsFunc(file.writers, (*openHandle).hasChanges) {
		return &protocol.SyncState{State: "unsaved"}, nil
	}
	return fetchUnlocked(s, func() (*protocol.SyncState, error) {
		return remote.Call(ctx, s.remote, mountrpc.GetSyncState, &protocol.GetFileRequest{File: ref})
	})
}
