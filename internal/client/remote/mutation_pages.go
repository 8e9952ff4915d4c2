package remote

import (
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A program such as `rm -r`, `chmod -R` or `tar x` looks a name up before each change. The reply to one change brings
// the page that answers the next lookup, and the request ends the lease of the previous one.

const (
	// A sequence is minSequenceLength mutations that do not overlap, with pauses of up to maxSequencePause.
	minSequenceLength = 8
	maxSequencePause  = 20 * time.Millisecond
	// A refused page interrupts a sequence for refusalPenalty mutations.
	refusalPenalty = 64
	// A page has a whole directory of up to smallDirectoryLength entries, or followingPageLength from the changed name.
	smallDirectoryLength = 64
	followingPageLength  = 4
)

// mutationSequence follows the mutations of a host.
type mutationSequence struct {
	mutex                sync.Mutex
	runningCount, length int
	// endTime is that of the last mutation, on clock.Now.
	endTime time.Duration
	// largeDirectory has last exceeded smallDirectoryLength.
	largeDirectory model.InodeID
}

// beginMutation reports whether the mutation continues a sequence. endMutation must follow.
func (s *mutationSequence) beginMutation() (isSequential bool, largeDirectory model.InodeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.runningCount > 0 || clock.Now()-s.endTime > maxSequencePause {
		s.length = min(s.length, 0)
	}
	s.runningCount, s.length = s.runningCount+1, min(s.length+1, minSequenceLength)
	return s.length == minSequenceLength, s.largeDirectory
}

func (s *mutationSequence) endMutation() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningCount, s.endTime = s.runningCount-1, clock.Now()
}

// recordPage follows the reply to a mutation in directory that has asked for page.
func (s *mutationSequence) recordPage(directory model.InodeID, page *leasedPage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if page.reply.Lease.ID == 0 {
		s.length = -refusalPenalty
	} else if page.request.Start == "" && page.reply.More {
		s.largeDirectory = directory
	}
}

// pagedMutation is a mutation that asks for a page.
type pagedMutation struct {
	request protocol.MutationWithPage
	page    *leasedPage
	// isScanned is that of the directory before the mutation.
	isScanned bool
}

// planMutationPage returns nil unless a page should follow request. It takes the results of beginMutation.
func (c *Client) planMutationPage(request any, isSequential bool, largeDirectory model.InodeID) *pagedMutation {
	var combined protocol.MutationWithPage
	var location model.Location
	followsListing := false
	switch request := request.(type) {
	case *protocol.RemoveRequest:
		if !request.IsDirectory {
			combined.Removal, location, followsListing = request, request.Location, true
		}
	case *protocol.SetAttributesRequest:
		if isDirectory := request.File.Inode.Home() != 0; !isDirectory {
			combined.Attributes, location, followsListing = request, request.File.Location, true
		}
	case *protocol.SaveRequest:
		if !request.Locked && request.Unlock == nil && request.Handover == nil {
			combined.Save, location = request, request.File.Location
		}
	case *protocol.RenameRequest:
		combined.Rename, location = request, request.Source
	}
	directory := location.Directory
	isScanned := followsListing && c.pages.isScanned(directory)
	// A page that no listing predicts costs as much as the lookup at a near gateway.
	if !isScanned && (directory == 0 || !isSequential || c.isNear(directory)) {
		return nil
	}
	pageRequest := makePageRequest(location, followingPageLength)
	if !isScanned && directory != largeDirectory {
		pageRequest.Start, pageRequest.Limit = "", smallDirectoryLength
	}
	page := c.newPage(pageRequest, prefetchUseTime)
	if page == nil {
		return nil
	}
	combined.Page, combined.Release = page.request, c.pages.takeDirectory(directory).awaitLease()
	return &pagedMutation{request: combined, page: page, isScanned: isScanned}
}

// keepMutationPage follows the reply to mutation, which may be nil.
func (c *Client) keepMutationPage(mutation *pagedMutation, reply *protocol.FileReply) {
	if mutation == nil || reply.Page == nil {
		return
	}
	directory := mutation.page.request.Directory
	mutation.page.setReply(reply.Page)
	c.mutations.recordPage(directory, mutation.page)
	c.keepPage(directory, mutation.page)
	if mutation.isScanned {
		c.pages.resumeScan(directory)
	}
}
