package remote

import (
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// entryChangeTimeout bounds how long an unavailable home shard delays the stat of its directory.
const entryChangeTimeout = 5 * time.Second

// DirectoryObserver is a front end that keeps its own state of directories.
type DirectoryObserver interface {
	// RecallDirectory drops a directory from the front end's caches. The directory changes once it returns.
	RecallDirectory(model.InodeID)
	// DescribeDirectory returns the last known state of a directory. isKnown is false for Root and its ancestors.
	DescribeDirectory(model.InodeID) (location model.Location, attributes model.Attributes, isKnown bool)
}

// SetDirectoryObserver installs observer. A Client also works without one.
func (c *Client) SetDirectoryObserver(observer DirectoryObserver) {
	c.directoryObserver.Store(&observer)
}

func (c *Client) describeDirectory(directory model.InodeID) (model.Location, model.Attributes, bool) {
	if observer := c.directoryObserver.Load(); observer != nil {
		return (*observer).DescribeDirectory(directory)
	}
	return model.Location{}, model.Attributes{}, false
}

func (c *Client) recallDirectory(_ context.Context, _ *rpc.Conn, recall *dirlease.Recall) (*wire.Empty, error) {
	c.directories.ApplyRecall(recall)
	if observer := c.directoryObserver.Load(); observer != nil {
		(*observer).RecallDirectory(recall.Directory)
	}
	return nil, nil
}

// DropDirectory removes a directory that is gone from the cache. An import removes one without a recall.
func (c *Client) DropDirectory(ref model.FileRef) {
	c.directories.ApplyRecall(&dirlease.Recall{Shard: ref.Location.Directory.Home(), Directory: ref.Inode})
}

// FetchEntryChangeTime returns the time of the last change of the entries of directory, which the cached attributes
// can lack. It returns 0 if the gateways do not answer, or if a later change has set the attributes and recalled them.
func (c *Client) FetchEntryChangeTime(ctx context.Context, directory model.FileRef) int64 {
	changeTime, isKnown := c.findChangeTimeInPage(directory)
	if isKnown {
		return changeTime
	}
	ctx, cancel := context.WithTimeout(ctx, entryChangeTimeout)
	defer cancel()
	reply, err := Call(ctx, c, mountrpc.GetFile, &protocol.GetFileRequest{File: directory, IncludesEntryChanges: true})
	if err != nil || reply.Snapshot.Stat.Attributes.ModifyTime != reply.Snapshot.Stat.ChangeTime {
		return 0
	}
	return reply.Snapshot.Stat.ChangeTime
}

// LocateDirectory returns where a directory is now, however long ago it was renamed, and its attributes. It fails
// with ErrNotFound if the directory has no name.
func (c *Client) LocateDirectory(ctx context.Context, directory model.InodeID) (model.Location, model.Stat, error) {
	// The directory's own shard hears of a rename late, so GetFile follows the forwarding records from there.
	recorded, err := Call(ctx, c, mountrpc.LocateDirectory, &protocol.ReadDirectoryRequest{Directory: directory})
	var reply *protocol.FileReply
	if err == nil {
		request := &protocol.GetFileRequest{File: model.FileRef{Location: *recorded, Inode: directory}}
		reply, err = Call(ctx, c, mountrpc.GetFile, request)
	}
	if IsGone(err) {
		err = ErrNotFound
	}
	if err != nil {
		return model.Location{}, model.Stat{}, err
	}
	return reply.Location, reply.Snapshot.Stat, nil
}

// ListPathNames returns the names that lead from the Root to location.
func (c *Client) ListPathNames(ctx context.Context, location model.Location) ([]string, error) {
	names := []string{location.Name}
	for location.Directory != c.Root().Inode {
		if location.Directory == model.RootDirectory || len(names) > keymap.MaxKeyBytes {
			return nil, status.Errorf(status.NotFound, "%q is not below the mounted directory", names[0])
		}
		var err error
		if location, _, err = c.LocateDirectory(ctx, location.Directory); err != nil {
			return nil, err
		}
		names = append(names, location.Name)
	}
	slices.Reverse(names)
	return names, nil
}

// IsPruned reports whether a directory is gone because its last key was deleted, as opposed to
// renamed or removed by a file program. The gateways forget a removal with its forwarding record.
// With isRoot any removal counts, and a rename out of the host's prefix, because the programs on a mount cannot
// reach its root by a new lookup.
func (c *Client) IsPruned(ctx context.Context, directory model.FileRef, isRoot bool) (bool, error) {
	if isRoot && c.terms.Prefix != "" && c.isOutsidePrefix(ctx, directory.Inode) {
		return true, nil
	}
	_, err := Call(ctx, c, mountrpc.GetFile, &protocol.GetFileRequest{File: directory})
	if !status.Is(err, status.NotFound) {
		return false, err
	}
	if remover := status.GetDetail(err); remover != 0 && !isRoot {
		return false, nil
	}
	_, err = c.ReadDirectory(ctx, &protocol.ReadDirectoryRequest{Directory: directory.Inode, Limit: 1})
	if status.Is(err, status.Stale) {
		return true, nil
	}
	return false, err
}

// RestoreDirectory returns the directory at the last known path of lost, and creates it if necessary.
// Without such a path, as after another host's move to a new directory, it restores fallback, or returns the root.
func (c *Client) RestoreDirectory(
	ctx context.Context, held *Lease, lost, fallback model.InodeID,
) (model.InodeID, error) {
	_, _, isKnown := c.describeDirectory(lost)
	if !isKnown {
		lost = fallback
	}
	return c.restoreDirectory(ctx, held, lost, 0)
}

func (c *Client) restoreDirectory(
	ctx context.Context, held *Lease, lost model.InodeID, depth int,
) (model.InodeID, error) {
	location, attributes, isKnown := c.describeDirectory(lost)
	if !isKnown || depth > keymap.MaxKeyBytes { // Last known locations can form a cycle.
		_, root, err := c.ResolveRoot(ctx, true)
		return root.Inode, err
	}
	c.DropDirectory(model.FileRef{Location: location, Inode: lost})
	request := &protocol.CreateRequest{
		Location: location, Kind: model.KindDirectory, Attributes: attributes, RestoresDirectory: true,
		FormerDirectory: lost,
	}
	_, err := Mutate(ctx, c, held, mountrpc.Create, request, &request.ID)
	if status.Is(err, status.Stale) {
		request.Location.Directory, err = c.restoreDirectory(ctx, held, location.Directory, depth+1)
		if err == nil {
			_, err = Mutate(ctx, c, held, mountrpc.Create, request, &request.ID)
		}
	}
	if err != nil && !status.Is(err, status.AlreadyExists) {
		return 0, err
	}
	stat, err := c.lookupDirectory(ctx, request.Location)
	return stat.Inode, err
}

func (c *Client) lookupDirectory(ctx context.Context, location model.Location) (model.Stat, error) {
	entry, err := c.LookupName(ctx, location, LookupOptions{})
	if err != nil {
		return model.Stat{}, err
	}
	if entry.Snapshot.Stat.Kind != model.KindDirectory {
		return model.Stat{}, status.Errorf(status.NotDirectory, "not a directory")
	}
	return entry.Snapshot.Stat, nil
}
