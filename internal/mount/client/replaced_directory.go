package client

import (
	"cmp"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/reads"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

const readReportConcurrency = 16

// reportReadsBelowTarget precedes a rename. If the source is a directory, it finds the files in it that will get a path
// at which the process of thread has read, and tells the gateway which object write the process saw there.
func (c *Client) reportReadsBelowTarget(thread process.Thread, request *protocol.RenameRequest) error {
	reader, path := reads.Actor(thread.GetProcess()), c.describeName(request.Target).GetPath()
	if !c.reads.HasReadBelow(reader, path) {
		return nil
	}
	source, err := c.LookupName(request.Source)
	if err != nil || source.Kind != model.KindDirectory {
		return ignoreGone(err)
	}
	reporter := &readReporter{client: c, thread: thread, reader: reader}
	reporter.group.SetLimit(readReportConcurrency)
	err = reporter.reportDirectory(source.Inode, path)
	return cmp.Or(reporter.group.Wait(), err)
}

// readReporter is the state of one reportReadsBelowTarget.
type readReporter struct {
	client *Client
	thread process.Thread
	reader reads.Actor
	group  errgroup.Group
}

// reportDirectory reports the reads of the entries of directory, which will get path.
func (r *readReporter) reportDirectory(directory model.InodeID, path reads.Path) error {
	for request := (&protocol.ReadDirectoryRequest{Directory: directory}); ; {
		page, err := r.client.ReadDirectory(request)
		if err != nil {
			return ignoreGone(err)
		}
		for _, entry := range page.Entries {
			request.After = entry.Name
			file := model.FileRef{Location: model.Location{Directory: directory, Name: entry.Name}, Inode: entry.Inode}
			if err := r.reportEntry(file, entry.Kind, path.Join(entry.Name)); err != nil {
				return err
			}
		}
		if !page.More {
			return nil
		}
	}
}

func (r *readReporter) reportEntry(file model.FileRef, kind model.Kind, path reads.Path) error {
	if kind == model.KindDirectory && r.client.reads.HasReadBelow(r.reader, path) {
		return r.reportDirectory(file.Inode, path)
	}
	importIndex, exists := r.client.reads.GetPathRead(r.reader, path)
	if !exists || kind == model.KindDirectory {
		return nil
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
