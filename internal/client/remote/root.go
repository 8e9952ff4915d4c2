package remote

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// maxRootAttemptCount bounds the walks to the root that meet a directory which has just vanished.
const maxRootAttemptCount = 16

// Root returns the directory that c serves. With a Config.Claim it is zero if that has been absent since c connected.
func (c *Client) Root() model.FileRef { return *c.root.Load() }

// GetInitialRootStat returns the attributes that Root had when c connected.
func (c *Client) GetInitialRootStat() model.Stat { return c.initialRootStat }

// Subdirectory returns the path of Root, without a leading or trailing slash.
func (c *Client) Subdirectory() string { return c.subdirectory }

func (c *Client) findRoot() (err error) {
	permitted := keymap.EncodePrefix(c.terms.Prefix)
	names := splitPath(c.config.Subdirectory)
	if len(names) == 0 {
		names = permitted
	}
	if len(names) < len(permitted) || !slices.Equal(names[:len(permitted)], permitted) {
		return status.Errorf(status.PermissionDenied,
			"subdirectory %q is outside prefix %q of the host's certificate", c.config.Subdirectory, c.terms.Prefix)
	}
	c.subdirectory = strings.Join(names, "/")
	_, c.initialRootStat, err = c.ResolveRoot(c.NewCallContext(), false)
	if IsGone(err) && c.config.Claim != nil { // The host can have mounted the prefix before its last key was deleted.
		c.root.Store(&model.FileRef{})
		return nil
	}
	return err
}

func splitPath(path string) []string {
	return strings.FieldsFunc(path, func(character rune) bool { return character == '/' })
}

// ResolveRoot makes the directory that now has the path of Subdirectory the Root. With creates it
// restores that path if necessary.
func (c *Client) ResolveRoot(ctx context.Context, creates bool) (location model.Location, stat model.Stat, err error) {
	for range maxRootAttemptCount {
		location, stat, err = c.walkToRoot(ctx, creates)
		if !status.Is(err, status.Stale) {
			break
		}
	}
	return location, stat, err
}

func (c *Client) walkToRoot(ctx context.Context, creates bool) (model.Location, model.Stat, error) {
	names := splitPath(c.subdirectory)
	if creates && len(names) > 0 {
		request := &protocol.RestorePrefixRequest{Prefix: keymap.DecodePrefix(names)}
		if location, attributes, _ := c.describeDirectory(c.Root().Inode); location != (model.Location{}) {
			request.Permissions, request.FormerDirectory = &attributes, c.Root().Inode
		}
		if _, err := Call(ctx, c, mountrpc.RestorePrefix, request); err != nil {
			return model.Location{}, model.Stat{}, err
		}
	}
	if previous := c.root.Load(); previous != nil && previous.Inode != 0 {
		c.DropDirectory(*previous)
	}
	root := model.RootRef
	stat, err := c.lookupDirectory(ctx, root.Location)
	for index := 0; err == nil && index < len(names); index++ {
		location := model.Location{Directory: root.Inode, Name: names[index]}
		stat, err = c.lookupDirectory(ctx, location)
		switch {
		case status.Is(err, status.Stale):
			c.DropDirectory(root)
		case status.Is(err, status.PermissionDenied): // Outside its prefix, a host is not told what is absent.
			err = ErrNotFound
		}
		root = model.FileRef{Location: location, Inode: stat.Inode}
		if err != nil {
			err = fmt.Errorf("subdirectory %q: %w", strings.Join(names[:index+1], "/"), err)
		}
	}
	if err == nil {
		c.root.Store(&root)
	}
	return root.Location, stat, err
}

func (c *Client) isOutsidePrefix(ctx context.Context, directory model.InodeID) bool {
	_, err := Call(ctx, c, mountrpc.LocateDirectory, &protocol.ReadDirectoryRequest{Directory: directory})
	return status.Is(err, status.PermissionDenied)
}

// HasLeftPrefix reports whether file is now outside the prefix of the host's certificate, or can have been removed
// there. A save to such a file becomes a conflict copy inside the prefix.
func (c *Client) HasLeftPrefix(ctx context.Context, file model.FileRef) bool {
	if c.terms.Prefix == "" {
		return false
	}
	_, err := Call(ctx, c, mountrpc.GetFile, &protocol.GetFileRequest{File: file})
	return status.Is(err, status.PermissionDenied) || IsGone(err)
}

// FindCopyDirectory returns directory if that is inside the prefix, and otherwise the root, which it restores
// if necessary.
func (c *Client) FindCopyDirectory(ctx context.Context, directory model.InodeID) (model.InodeID, error) {
	if !c.isOutsidePrefix(ctx, directory) {
		return directory, nil
	}
	_, root, err := c.ResolveRoot(ctx, true)
	return root.Inode, err
}

// RetainMovedObjects precedes the open of snapshot for an edit. A file that was moved into the prefix can still refer
// to an object outside it, and the gateway must permit that in a conflict copy even if the file leaves again.
func (c *Client) RetainMovedObjects(ctx context.Context, file model.FileRef, snapshot *model.Snapshot) error {
	var retained model.ObjectRef
	for _, extent := range snapshot.Extents {
		if extent.Object == nil || strings.HasPrefix(extent.Object.Key, c.terms.Prefix) || *extent.Object == retained {
			continue
		}
		retained = *extent.Object
		request := &protocol.ReadExtentRequest{
			File: file, Extent: model.Extent{Length: 1, Object: extent.Object}, RetainsObject: true,
		}
		if _, err := Call(ctx, c, mountrpc.ReadExtent, request); err != nil {
			return err
		}
	}
	return nil
}
