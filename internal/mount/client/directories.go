package client

import (
	"context"
	"fmt"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// IsPruned reports whether a directory is gone because its last key was deleted, as opposed to
// renamed or removed by a file program. The gateways forget a removal with its forwarding record.
// With isRoot any removal counts, and a rename out of the host's prefix, because the programs on a mount cannot
// reach its root by a new lookup.
func (c *Client) IsPruned(directory model.FileRef, isRoot bool) (bool, error) {
	if isRoot && c.terms.Prefix != "" && c.isOutsidePrefix(directory.Inode) {
		return true, nil
	}
	_, err := c.GetStat(directory)
	if !status.Is(err, status.NotFound) {
		return false, err
	}
	if remover := status.GetDetail(err); remover != 0 && !isRoot {
		return false, nil
	}
	if _, err = c.ReadDirectory(&protocol.ReadDirectoryRequest{Directory: directory.Inode, Limit: 1}); status.Is(err, status.Stale) {
		return true, nil
	}
	return false, err
}

func (c *Client) isOutsidePrefix(directory model.InodeID) bool {
	_, err := call(c.getContext(), c, mountrpc.LocateDirectory, &protocol.ReadDirectoryRequest{Directory: directory})
	return status.Is(err, status.PermissionDenied)
}

// ResolveRoot makes the directory that now has the path of Subdirectory the Root. With creates it
// restores that path if necessary.
func (c *Client) ResolveRoot(creates bool) (model.Location, model.Stat, error) {
	ctx := c.getContext()
	location, stat, err := c.resolveRootOnce(creates)
	for status.Is(err, status.Stale) { // A directory of the path was removed between two lookups.
		if clock.Sleep(ctx, retryDelay) != nil {
			return location, stat, status.Errorf(status.Unavailable, "the path kept changing until the timeout: %v", err)
		}
		location, stat, err = c.resolveRootOnce(creates)
	}
	return location, stat, err
}

func (c *Client) resolveRootOnce(creates bool) (model.Location, model.Stat, error) {
	names := splitPath(c.subdirectory)
	if creates && len(names) > 0 {
		request := &protocol.RestorePrefixRequest{Prefix: keymap.DecodePrefix(names), Permissions: c.getRootPermissions()}
		if _, err := call(c.getContext(), c, mountrpc.RestorePrefix, request); err != nil {
			return model.Location{}, model.Stat{}, err
		}
	}
	if previous := c.root.Load(); previous != nil {
		c.DropDirectory(*previous)
	}
	root := model.RootRef
	stat, err := c.lookupDirectory(root.Location)
	for index := 0; err == nil && index < len(names); index++ {
		location := model.Location{Directory: root.Inode, Name: names[index]}
		switch stat, err = c.lookupDirectory(location); {
		case status.Is(err, status.Stale):
			c.DropDirectory(root)
		case status.Is(err, status.PermissionDenied): // outside its prefix, a host is not told what is absent
			err = errNotFound
		}
		if root = (model.FileRef{Location: location, Inode: stat.Inode}); err != nil {
			err = fmt.Errorf("subdirectory %q: %w", strings.Join(names[:index+1], "/"), err)
		}
	}
	if err == nil {
		c.root.Store(&root)
	}
	return root.Location, stat, err
}

// getRootPermissions returns the last known permissions of the Root, or nil.
func (c *Client) getRootPermissions() *model.Attributes {
	if frontEnd := c.frontEnd.Load(); frontEnd != nil {
		if location, attributes, _ := (*frontEnd).DescribeDirectory(c.Root().Inode); location != (model.Location{}) {
			return &attributes
		}
	}
	return nil
}

// restoreCopyDirectory is restoreDirectory for a conflict copy of h. If another host has moved the file to a directory
// whose path this host never knew, the copy goes to the directory in which h was opened.
func (h *Handle) restoreCopyDirectory(ctx context.Context, lost model.InodeID) (model.InodeID, error) {
	frontEnd := h.client.frontEnd.Load()
	if frontEnd != nil {
		_, _, isKnown := (*frontEnd).DescribeDirectory(lost)
		if !isKnown {
			lost = h.openLocation.Directory
		}
	}
	return h.client.restoreDirectory(ctx, h.writeLease.getActive(), lost)
}

// restoreDirectory returns the directory at the last known path of lost, and creates it if necessary.
// Without such a path it returns the root.
func (c *Client) restoreDirectory(ctx context.Context, held *lease, lost model.InodeID) (model.InodeID, error) {
	request, isKnown := &protocol.CreateRequest{Kind: model.KindDirectory, RestoresDirectory: true}, false
	if frontEnd := c.frontEnd.Load(); frontEnd != nil {
		request.Location, request.Attributes, isKnown = (*frontEnd).DescribeDirectory(lost)
	}
	if !isKnown {
		_, root, err := c.ResolveRoot(true)
		return root.Inode, err
	}
	c.DropDirectory(model.FileRef{Location: request.Location, Inode: lost})
	_, err := mutate(ctx, c, held, mountrpc.Create, request, &request.ID)
	if status.Is(err, status.Stale) {
		if request.Location.Directory, err = c.restoreDirectory(ctx, held, request.Location.Directory); err == nil {
			_, err = mutate(ctx, c, held, mountrpc.Create, request, &request.ID)
		}
	}
	if err != nil && !status.Is(err, status.AlreadyExists) {
		return 0, err
	}
	stat, err := c.lookupDirectory(request.Location)
	return stat.Inode, err
}

func (c *Client) lookupDirectory(location model.Location) (model.Stat, error) {
	stat, err := c.LookupName(location)
	if err == nil && stat.Kind != model.KindDirectory {
		err = status.Errorf(status.NotDirectory, "not a directory")
	}
	return stat, err
}
