package client

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// fetchRemovedTail returns the last revision of a file that another host has removed, if h only reads it and the
// gateway still has all that was appended to h's base. Strict consistency shows no bytes that were never exported.
func (h *Handle) fetchRemovedTail(ctx context.Context) (*model.Snapshot, error) {
	file := h.file
	file.mutex.Lock()
	isNeeded := file.IsUnlinked && !h.isTailChecked && !h.state.IsWritable() && !h.state.IsLocal() && !h.client.config.Strict
	request := &protocol.GetFileRequest{File: file.Ref, Content: true, RemovedTail: true}
	file.mutex.Unlock()
	if !isNeeded {
		return nil, nil
	}
	reply, err := call(ctx, h.client, mountrpc.GetFile, request)
	if isOutcomeUnknown(err) {
		return nil, err
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	base := h.state.Base()
	h.isTailChecked = err != nil || reply.Outcome != protocol.OutcomeUnlinked || h.state.IsLocal() ||
		!h.state.CanExtendTo(&reply.Snapshot.Stat) || len(reply.Snapshot.Extents) == 0 || reply.Snapshot.Extents[0].Offset > base.Stat.Size
	if h.isTailChecked {
		return nil, nil
	}
	last := &reply.Snapshot
	last.Extents = base.Extents.Clip(0, base.Stat.Size).Overlay(last.Extents.Clip(base.Stat.Size, last.Stat.Size))
	file.RecordStat(reply.Location, &last.Stat)
	file.RecordLastRevision(last)
	file.IsUnlinked = true
	return last, nil
}
