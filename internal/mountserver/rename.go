package mountserver

import (
	"cmp"
	"context"

	"duplexfs.dev/duplexfs/internal/model"
	"duplexfs.dev/duplexfs/internal/namespace"
	"duplexfs.dev/duplexfs/internal/protocol"
	"duplexfs.dev/duplexfs/internal/status"
)

func (c *call) renameEntry(ctx context.Context, request *protocol.RenameRequest) (*protocol.FileReply, error) {
	if err := cmp.Or(c.checkLocation(request.Source), c.checkLocation(request.Target)); err != nil {
		return nil, err
	}
	return c.runMutation(ctx, &mutation{
		operation: namespace.Rename.ID, command: &namespace.RenameCommand{Request: *request},
		names: []model.Location{request.Source, request.Target},
		prepare: func(ctx context.Context, directory model.InodeID) error {
			return c.prepareDirectoryRename(ctx, directory, request.Target)
		},
	})
}

// prepareDirectoryRename imports the subtree and the directory that it replaces, and refuses a
// rename that would make a key too long.
func (c *call) prepareDirectoryRename(ctx context.Context, id model.InodeID, target model.Location) error {
	parent, err := c.getDirectory(ctx, makeOrigin(c.identity), target.Directory)
	if err != nil {
		return err
	}
	replaced, err := c.findName(ctx, target, false)
	if err == nil && replaced.Reply.Snapshot.Stat.Kind == model.KindDirectory {
		err = c.Syncer.ListDirectory(ctx, replaced.Reply.Snapshot.Stat.Inode, false)
	}
	if err != nil && !status.Is(err, status.NotFound) {
		return err
	}
	if err := c.Syncer.ImportSubtree(ctx, id); err != nil {
		return err
	}
	directory, err := c.getDirectory(ctx, namespace.Origin{}, id)
	if err != nil {
		return err
	}
	// SuffixBound can lag behind keys of up to a quarter of the limit; longer ones update it at once.
	prefix := parent.GetKey(target.Name, model.KindDirectory)
	if len(prefix)+max(directory.SuffixBound, directory.KeyLimit/4) <= directory.KeyLimit*3/4 {
		return nil
	}
	return c.checkSubtreeKeys(ctx, &namespace.Directory{ID: id, Prefix: prefix, KeyLimit: directory.KeyLimit})
}

func (c *call) getDirectory(ctx context.Context, origin namespace.Origin, id model.InodeID) (*namespace.Directory, error) {
	query := &namespace.DirectoryQuery{Origin: origin, Request: protocol.ReadDirectoryRequest{Directory: id}}
	return namespace.GetDirectory.Call(ctx, c.Node, id.Home(), query)
}

// checkSubtreeKeys checks the length of every key that directory would have under its Prefix.
func (c *call) checkSubtreeKeys(ctx context.Context, directory *namespace.Directory) error {
	query := &namespace.DirectoryQuery{Request: protocol.ReadDirectoryRequest{Directory: directory.ID, Limit: maxPageLength}}
	for more := true; more; {
		page, err := namespace.ReadDirectory.Call(ctx, c.Node, directory.ID.Home(), query)
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			err := directory.CheckKeyLength(entry.Name, entry.Stat.Kind)
			if err == nil && entry.Stat.Kind == model.KindDirectory {
				prefix := directory.GetKey(entry.Name, model.KindDirectory)
				err = c.checkSubtreeKeys(ctx, &namespace.Directory{ID: entry.Stat.Inode, Prefix: prefix, KeyLimit: directory.KeyLimit})
			}
			if err != nil {
				return err
			}
			query.Request.After = entry.Name
		}
		more = page.More
	}
	return nil
}
