package client

import (
	"cmp"
	"context"
	"errors"
	"math"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A shard forgets where a file went after protocol.PinsPerGeneration pin intervals, and then cannot
// tell a renamed file from a removed one. So a host follows each open file once per interval.

var errLocationLost = errors.New("the file was renamed or removed while the host had no contact with the gateways: open it again")

// isLocated reports whether the gateways still know of every rename of open since it was at its Ref.
func (c *Client) isLocated(open *file) bool {
	open.mutex.Lock()
	defer open.mutex.Unlock()
	return clock.Now()-open.locateTime < discountDrift(protocol.PinsPerGeneration*c.terms.PinInterval)
}

var errFileReplaced = errors.New("the file was deleted, and this descriptor has no access to the new file with its name: open it again")

var errNameLost = errors.New("the file has lost its name without an unlink, so its lock would exclude no user of that name: open it again")

// checkNamelessGrant returns the error of a lock that reply, which has protocol.OutcomeUnlinked, has granted to holder.
// The caller undoes the grant.
func (h *Handle) checkNamelessGrant(holder *lockHolder, reply *protocol.FileReply) error {
	if !h.client.isLocated(h.file) {
		return errLocationLost
	}
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	if reply.IsNameLost && !h.file.wasUnlinked && len(holder.ranges) == 0 {
		return errNameLost
	}
	return nil
}

// updateLocations makes one call per shard, and one for each file that has moved.
func (c *Client) updateLocations(ctx context.Context) error {
	sendTime := clock.Now()
	files, traces := []*file{}, []*trace{}
	c.mutex.Lock()
	for _, open := range c.files {
		open.mutex.Lock()
		files, traces = append(files, open), append(traces, newTrace(open.Ref))
		open.mutex.Unlock()
	}
	c.mutex.Unlock()
	c.traceFiles(ctx, 0, traces)

	var calls errgroup.Group
	calls.SetLimit(maintenanceParallelism)
	for index, open := range files {
		calls.Go(func() error {
			traced, isFound, locateTime := traces[index], false, sendTime
			if traced.isUnlinked {
				open.mutex.Lock()
				open.wasUnlinked = true
				open.mutex.Unlock()
			}
			if traced.err != nil || len(traced.leftShards) > 0 || !c.isLocated(open) {
				reply, err := call(ctx, c, mountrpc.GetFile, &protocol.GetFileRequest{File: traced.start})
				if isFound = err == nil; isFound {
					traced.file.Location = reply.Location
				} else if traced.err != nil || traced.isUndecided || !isGone(err) {
					return cmp.Or(traced.err, err)
				} else if !traced.isUnlinked && len(open.listHandles((*Handle).needsFirstSave)) > 0 {
					return nil // The entry can be suspended, and traced.file lacks the name under which it resumes.
				}
			} else if traced.isAbsent {
				locateTime = math.MaxInt64 // An inode without an entry never moves again.
			}
			if isFound || c.isLocated(open) {
				open.mutex.Lock()
				defer open.mutex.Unlock()
				if open.locateTime = locateTime; open.Ref == traced.start {
					open.Ref = traced.file
				}
			}
			return nil
		})
	}
	return calls.Wait()
}
