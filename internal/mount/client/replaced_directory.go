package client

import (
	"cmp"
	"math"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

const (
	readReportConcurrency = 16
	// maxAssumedReadCount bounds the work of one rename for a process that counts as having read every path. The gateway's walk covers larger trees.
	maxAssumedReadCount = 4096
)

// getPathRead returns the import index that reader last saw at pathKey, and whether it has read at or below that path.
func (r *readHistory) getPathRead(reader process.Thread, pathKey uint64) (importIndex uint64, exists bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if reads := r.readers[reader]; reads != nil {
		return reads.getValue(pathKey)
	}
	return 0, false
}

func (r *readHistory) isIncomplete(reader process.Thread) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.readers[reader] != nil && r.readers[reader].isIncomplete
}

// reportReadsBelowTarget precedes a rename. If the source is a directory, it finds the files in it that will get a path
// at which the process of thread has read, and tells the gateway which object write the process saw there.
func (c *Client) reportReadsBelowTarget(thread process.Thread, request *protocol.RenameRequest) error {
	reader, pathKey := thread.GetProcess(), c.getPathKey(request.Target)
	if _, hasReadBelow := c.reads.getPathRead(reader, makeAncestorKey(pathKey)); !hasReadBelow {
		return nil
	}
	source, err := c.LookupName(request.Source)
	if err != nil || source.Kind != model.KindDirectory {
		return ignoreGone(err)
	}
	reporter := &readReporter{client: c, thread: thread, reader: reader, remainingCount: math.MaxInt}
	if c.reads.isIncomplete(reader) {
		reporter.remainingCount = maxAssumedReadCount
	}
	reporter.group.SetLimit(readReportConcurrency)
	err = reporter.reportDirectory(source.Inode, pathKey)
	request.HasUnreportedReads = reporter.remainingCount == 0
	return cmp.Or(reporter.group.Wait(), err)
}

// readReporter is the state of one reportReadsBelowTarget.
type readReporter struct {
	client         *Client
	thread, reader process.Thread
	group          errgroup.Group
	remainingCount int
}

// reportDirectory reports the reads of the entries of directory, which will get the path with pathKey.
func (r *readReporter) reportDirectory(directory model.InodeID, pathKey uint64) error {
	for request := (&protocol.ReadDirectoryRequest{Directory: directory}); ; {
		page, err := r.client.ReadDirectory(request)
		if err != nil {
			return ignoreGone(err)
		}
		for _, entry := range page.Entries {
			request.After = entry.Name
			file := model.FileRef{Location: model.Location{Directory: directory, Name: entry.Name}, Inode: entry.Inode}
			if err := r.reportEntry(file, entry.Kind, extendPathKey(pathKey, entry.Name)); err != nil || r.remainingCount == 0 {
				return err
			}
		}
		if !page.More {
			return nil
		}
	}
}

func (r *readReporter) reportEntry(file model.FileRef, kind model.Kind, pathKey uint64) error {
	historyKey := pathKey
	if kind == model.KindDirectory {
		historyKey = makeAncestorKey(pathKey)
	}
	importIndex, exists := r.client.reads.getPathRead(r.reader, historyKey)
	if !exists {
		return nil
	}
	if r.remainingCount--; kind == model.KindDirectory {
		return r.reportDirectory(file.Inode, pathKey)
	}
	r.group.Go(func() error {
		request := &protocol.SetAttributesRequest{File: file, PathImportIndex: &importIndex}
		_, err := mutateAs(r.client, r.thread, mountrpc.SetAttributes, request, &request.ID)
		return ignoreGone(err)
	})
	return nil
}

func ignoreGone(err error) error {
	if isGone(err) {
		return nil
	}
	return err
}
