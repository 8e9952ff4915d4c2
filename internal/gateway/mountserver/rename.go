package mountserver

import (
	"cmp"
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func (c *call) renameEntry(ctx context.Context, request *protocol.RenameRequest) (*protocol.FileReply, error) {
	if err := cmp.Or(c.checkLocation(request.Source), c.checkLocation(request.Target)); err != nil {
		return nil, err
	}
	if lengthErr := c.Syncer.CheckNameLength(request.Target.Name, model.KindFile); lengthErr != nil {
		if source, err := c.findName(ctx, request.Source, false); err == nil &&
			source.Reply.Snapshot.Stat.Kind != model.KindDirectory {
			return nil, lengthErr
		}
	}
	command := &namespace.RenameCommand{Request: *request}
	finishCheck, isExactlyTimed := func(context.Context, bool) {}, false
	_, err := c.getDirectory(ctx, makeOrigin(c.identity), request.Source.Directory) // The mutation reports a refusal.
	command.TargetCheck = c.awaitEarlyTargetCheck(ctx, request)
	if err == nil && command.TargetCheck == nil {
		target := engine.Target{Location: request.Target, Source: &request.Source, MayReplace: !request.NoReplace}
		command.TargetCheck = c.checkTargetDuring(ctx, target, func() {
			if !c.awaitEarlyCheck(ctx, request.CheckID, request.Source, true) {
				command.UncheckedTime, isExactlyTimed, finishCheck = c.Syncer.CheckRenameSource(ctx, request.Source)
			}
		})
	}
	if !isExactlyTimed { // This bound also takes a delete shortly after the rename for an earlier one.
		command.RenameTime = engine.GetFutureWriteTime(c.Syncer.GetStoreTime())
	}
	reply, err := c.runMutation(ctx, &mutation{
		operation: namespace.Rename.ID, command: command,
		names: []model.Location{request.Source, request.Target}, mayRetain: !request.NoReplace,
		prepare: func(ctx context.Context, directory model.InodeID) error {
			err := c.listReplacedDirectory(ctx, request.Target)
			if err != nil {
				return err
			}
			return c.prepareDirectoryRename(ctx, directory, request)
		},
	})
	if err == nil || isRenameRefusal(err) {
		finishCheck(ctx, err == nil)
	}
	if err == nil && reply.Snapshot.Stat.Kind == model.KindDirectory {
		target := &request.Target
		_, err = membership.CallShard(ctx, c.Node.Router(), target.Directory.Home(), awaitRecallsAt, target)
	}
	if err == nil && request.Source.Directory != request.Target.Directory {
		c.storeMovedPermissions(ctx, &reply.Snapshot.Stat)
	}
	return reply, err
}

// isRenameRefusal reports whether err proves that a rename had no effect.
func isRenameRefusal(err error) bool {
	switch status.GetCode(err) {
	case status.AlreadyExists, status.NotEmpty, status.NotDirectory, status.PermissionDenied, status.NameTooLong:
		return true
	}
	return false
}

// listReplacedDirectory finds out whether the directory at target, if there is one, is empty.
func (c *call) listReplacedDirectory(ctx context.Context, target model.Location) error {
	result, err := c.findName(ctx, target, false)
	if err != nil && !status.Is(err, status.NotFound) {
		return err
	}
	if err != nil || result.Reply.Snapshot.Stat.Kind != model.KindDirectory {
		return nil
	}
	return c.Syncer.ListUntilEntry(ctx, result.Reply.Snapshot.Stat.Inode)
}

// prepareDirectoryRename imports the subtree, and refuses a rename that would make a key too long.
func (c *call) prepareDirectoryRename(ctx context.Context, id model.InodeID, request *protocol.RenameRequest) error {
	target := request.Target
	parent, err := c.getDirectory(ctx, makeOrigin(c.identity), target.Directory)
	if err != nil {
		return err
	}
	directory, err := c.getDirectory(ctx, namespace.Origin{}, id)
	if err == nil && (request.ImportedDirectory != id || !directory.Covers(namespace.CoverageSubtree)) {
		err = c.Syncer.ImportSubtree(ctx, id)
		if err == nil {
			directory, err = c.getDirectory(ctx, namespace.Origin{}, id)
		}
	}
	if err != nil {
		return err
	}
	if err := cmp.Or(c.Syncer.CheckNameLength(target.Name, model.KindDirectory), c.Syncer.CheckDirectoryRemoval(ctx, id),
		c.Syncer.CheckDirectoryName(ctx, target)); err != nil {
		return err
	}
	if err := c.Syncer.CheckSubdirectoryNames(ctx, id, parent.GetKey(target.Name, model.KindDirectory)); err != nil {
		return err
	}
	// SuffixBound can lag behind keys of up to a quarter of the limit; longer ones update it at once.
	prefix := parent.GetKey(target.Name, model.KindDirectory)
	if len(prefix)+max(directory.SuffixBound, directory.KeyLimit/4) <= directory.KeyLimit*3/4 {
		return nil
	}
	return c.checkSubtreeKeys(ctx, &namespace.Directory{ID: id, Prefix: prefix, KeyLimit: directory.KeyLimit})
}

func (c *call) getDirectory(
	ctx context.Context, origin namespace.Origin, id model.InodeID,
) (*namespace.Directory, error) {
	query := &namespace.DirectoryQuery{Origin: origin, Request: protocol.ReadDirectoryRequest{Directory: id}}
	return namespace.GetDirectory.Call(ctx, c.Node, id.Home(), query)
}

// checkSubtreeKeys checks the length of every key that directory would have under its Prefix.
func (c *call) checkSubtreeKeys(ctx context.Context, directory *namespace.Directory) error {
	query := namespace.DirectoryQuery{
		Request: protocol.ReadDirectoryRequest{Directory: directory.ID, Limit: namespace.MaxScanLength},
	}
	query.Origin.NamesChecked = true // The subtree is imported, and the length of a key needs no metadata.
	for more := true; more; {
		page, err := namespace.ReadDirectory(ctx, c.Node, query)
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			err := directory.CheckKeyLength(entry.Name, entry.Kind)
			if err == nil && entry.Kind == model.KindDirectory {
				prefix := directory.GetKey(entry.Name, model.KindDirectory)
				err = c.checkSubtreeKeys(ctx, &namespace.Directory{ID: entry.Inode, Prefix: prefix, KeyLimit: directory.KeyLimit})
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
