package mountserver

import (
	"cmp"
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func (c *call) createEntry(ctx context.Context, request *protocol.CreateRequest) (*protocol.FileReply, error) {
	if err := cmp.Or(c.checkLocation(request.Location), checkCreate(request)); err != nil {
		return nil, err
	}
	if !request.RestoresDirectory {
		if err := c.Syncer.CheckNameLength(request.Location.Name, request.Kind); err != nil {
			return nil, err
		}
	}
	// The host may have skipped the lookup of an O_EXCL create, which heals lost events and covers a stale feed.
	if request.Kind == model.KindFile && !request.Resumable {
		switch _, err := c.findName(ctx, request.Location, false); status.GetCode(err) {
		case status.Unavailable, status.Overloaded, status.NotLeader, status.Internal:
			return nil, err
		default: // Only the command can give a final answer, because the request may be a repetition.
		}
	}
	if request.Kind == model.KindDirectory {
		if err := c.checkDirectoryName(ctx, request.Location); err != nil {
			return nil, err
		}
	}
	command := &namespace.CreateCommand{Request: *request}
	if request.Kind == model.KindFile || request.Kind == model.KindSymlink {
		command.TargetCheck = c.checkTarget(ctx, engine.Target{Location: request.Location})
	}
	if request.RestoresDirectory && request.Kind == model.KindDirectory {
		if err := c.updateFormerPermissions(ctx, request.FormerDirectory, &command.Request.Attributes); err != nil {
			return nil, err
		}
		c.restrictFormerAttributes(&command.Request.Attributes, request.Kind)
		if err := c.restrictRestoredEntry(ctx, &command.Request); err != nil {
			return nil, err
		}
	} else {
		c.restrictAttributes(&command.Request.Attributes)
	}
	return c.runMutation(ctx, &mutation{
		operation: namespace.Create.ID, command: command, admission: admitWithBucket,
		names: []model.Location{request.Location},
	})
}

// checkDirectoryName is Syncer.CheckDirectoryName, but tells a host nothing about a directory that it may not use.
func (c *call) checkDirectoryName(ctx context.Context, location model.Location) error {
	if err := c.Syncer.Admit(ctx, c.term.leader.Shard); err != nil {
		return err
	}
	nameErr := c.Syncer.CheckDirectoryName(ctx, location)
	if nameErr == nil {
		return nil
	}
	_, err := c.getDirectory(ctx, makeOrigin(c.identity), location.Directory)
	return cmp.Or(err, nameErr)
}

func (c *call) saveFile(ctx context.Context, request *protocol.SaveRequest) (*protocol.FileReply, error) {
	if c.identity.RootSquash {
		removeMaskedBase(request)
	}
	if err := c.checkSave(ctx, request); err != nil {
		return nil, err
	}
	command := &namespace.SaveCommand{Request: *request}
	c.restrictAttributes(&command.Request.Attributes)
	if request.Unlock != nil {
		unlock := *request.Unlock
		unlock.Epoch, command.Request.Unlock = request.ID.Epoch, &unlock
	}
	if request.BaseSnapshot != nil {
		base := *request.BaseSnapshot
		c.restrictFormerAttributes(&base.Stat.Attributes, model.KindFile)
		command.Request.BaseSnapshot = &base
	}
	c.beginHandover(request)
	if c.mayPrecedeClose(request) {
		defer c.term.closes.refusePages(request)()
	}
	endSave := c.beginSave(request)
	reply, err := c.runMutation(ctx, &mutation{
		operation: namespace.Save.ID, command: command, fileSize: request.Size, file: &command.Request.File,
	})
	hasApplied := err == nil && reply.Outcome != protocol.OutcomeLate
	endSave(hasApplied)
	if hasApplied && request.Stage {
		c.term.writers.recordWriter(&reply.Snapshot.Stat, c.conn)
	} else if hasApplied {
		c.term.writers.recordSave(request.File.Inode, c.conn)
	}
	if hasApplied && c.mayPrecedeClose(request) {
		file := model.FileRef{Location: reply.Location, Inode: request.File.Inode}
		c.expectClose(c.term, c.identity, file, request)
	}
	if err == nil && request.Retained > 0 && !request.Provisional {
		c.cacheSavedBase(ctx, request, reply)
	}
	return reply, err
}

func (c *call) setAttributes(ctx context.Context, request *protocol.SetAttributesRequest) (*protocol.FileReply, error) {
	command := &namespace.SetAttributesCommand{Request: *request}
	err := c.orderAfterUnsavedChanges(ctx, &command.Request)
	if err != nil {
		return nil, err
	}
	c.restrictAttributes(&command.Request.Attributes)
	if isDirectory := request.File.Inode.Home() != 0; isDirectory && request.Mask&protocol.SetPermissions != 0 {
		command.StoreTime = c.Syncer.GetStoreTime().UnixNano()
	}
	change := &mutation{operation: namespace.SetAttributes.ID, command: command}
	if request.File.Inode == model.RootDirectory && request.Mask&protocol.SetPermissions != 0 {
		return c.changeRootPermissions(ctx, change)
	}
	return c.runMutation(ctx, change)
}

func (c *call) removeName(ctx context.Context, request *protocol.RemoveRequest) (*protocol.FileReply, error) {
	if err := c.checkLocation(request.Location); err != nil {
		return nil, err
	}
	if request.MayBeReplaced && c.isNFSHost() {
		c.expectReplacement(request.Location)
	}
	request.MayBeReplaced = false
	return c.runMutation(ctx, &mutation{
		operation: namespace.Remove.ID, command: &namespace.RemoveCommand{Request: *request},
		names:     []model.Location{request.Location},
		mayRetain: request.LastRead.MayBeForgotten,
		prepare: func(ctx context.Context, directory model.InodeID) error {
			if err := c.Syncer.ListUntilEntry(ctx, directory); err != nil {
				return err
			}
			return c.Syncer.CheckDirectoryRemoval(ctx, directory)
		},
	})
}
