package remote

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// IsStrict returns Config.Strict.
func (c *Client) IsStrict() bool { return c.config.Strict }

// These calls do nothing without Config.Strict.

// AwaitExport waits until the bucket has the saves of a file.
func (c *Client) AwaitExport(ctx context.Context, ref model.FileRef) error {
	if !c.config.Strict {
		return nil
	}
	_, err := Call(ctx, c, mountrpc.AwaitExport, &protocol.GetFileRequest{File: ref})
	return IgnoreGone(err)
}

// AwaitNames waits until the bucket reflects the names that an inode of kind has gained or lost.
func (c *Client) AwaitNames(ctx context.Context, kind model.Kind, locations ...model.Location) error {
	if !c.config.Strict {
		return nil
	}
	for _, location := range locations {
		request := &protocol.AwaitNameRequest{Location: location, IsDirectory: kind == model.KindDirectory}
		if _, err := Call(ctx, c, mountrpc.AwaitName, request); IgnoreGone(err) != nil {
			return err
		}
	}
	return nil
}

// awaitAbsence follows a lookup that has found no entry at location. Another host can have removed or renamed a file or
// a directory there, whose objects a caller must not find afterwards.
func (c *Client) awaitAbsence(ctx context.Context, location model.Location) error {
	isReserved := location.Directory == model.RootDirectory && location.Name+"/" == keymap.ReservedPrefix
	if !c.config.Strict || isReserved || !keymap.IsCanonical(location.Name) {
		return nil
	}
	return c.AwaitNames(ctx, model.KindDirectory, location) // That covers the key of a file too.
}

// CheckRemovedDirectory compares the directory at location, if there is one, with the bucket. So the call that
// removes it knows whether it is empty.
func (c *Client) CheckRemovedDirectory(ctx context.Context, location model.Location) error {
	if !c.config.Strict {
		return nil
	}
	reply, err := c.sendLookup(ctx, &protocol.LookupRequest{Location: location}, nil)
	if err == nil && reply.Found && reply.Snapshot.Stat.Kind == model.KindDirectory {
		_, err = c.ReadDirectory(ctx, &protocol.ReadDirectoryRequest{Directory: reply.Snapshot.Stat.Inode, Limit: 1})
	}
	return IgnoreGone(err)
}
