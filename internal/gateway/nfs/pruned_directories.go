package nfs

import (
	"cmp"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The gateways prune a directory whose last key is deleted, and the next key makes a new one. A host can still use the
// old handle, as a working directory or an open directory. That handle then stands for its last known path: it appears
// empty until the path has a successor, and a new entry restores the directory.

// maxPrunedDepth ends a cycle of last known locations. No path has more components.
const maxPrunedDepth = keymap.MaxKeyBytes / 2

// followDirectory is resolveDirectory that also accepts a pruned directory, whose descendant at depth is in use.
func (c *client) followDirectory(id model.InodeID, depth int) (object, error) {
	found, err := c.resolveDirectory(id)
	if !remote.IsGone(err) || depth > maxPrunedDepth {
		return found, err
	}
	known, isKnown := c.directories.findValue(id)
	if !isKnown {
		return found, err
	}
	ref := model.FileRef{Location: known.location, Inode: id}
	isPruned, err := c.remote.IsPruned(c.remote.NewCallContext(), ref, false)
	if !isPruned {
		return object{}, cmp.Or[error](err, errStale)
	}
	parent, err := c.followDirectory(known.location.Directory, depth+1)
	switch {
	case err != nil:
		return object{}, err
	case parent.isPruned:
		return makePrunedObject(id, &known), nil
	case parent.stat.Attributes.Mode&0o111 != 0o111 && c.hasOtherPermissions(known.location.Directory, parent.stat):
		return object{}, errStale // A process that was inside the old parent may have no access to the new one.
	}
	location := parent.makeLocation(known.location.Name)
	entry, err := c.core.LookupName(location, remote.LookupOptions{})
	switch {
	case err == nil && entry.Stat.Kind == model.KindDirectory:
		return c.makeDirectoryObject(location, entry.Stat, 0), nil
	case err == nil || remote.IsGone(err):
		return makePrunedObject(id, &known), nil
	}
	return object{}, err
}

// makePrunedObject has a new change time at each call, so that the client keeps nothing of it in its cache.
func makePrunedObject(id model.InodeID, known *knownDirectory) object {
	stat := &model.Stat{
		Kind: model.KindDirectory, Inode: id, Attributes: known.attributes, ChangeTime: time.Now().UnixNano(),
	}
	return object{stat: stat, location: known.location, isPruned: true}
}

// hasOtherPermissions reports whether current is a successor of the directory id, with another owner, group or mode.
func (c *client) hasOtherPermissions(id model.InodeID, current *model.Stat) bool {
	known, _ := c.directories.findValue(id)
	before, after := &known.attributes, &current.Attributes
	return current.Inode != id && (before.UID != after.UID || before.GID != after.GID || before.Mode != after.Mode)
}

// restoreCurrentDirectory precedes an operation that can add an entry to the current file handle. It leaves the other
// refusals to that operation.
func (c *compound) restoreCurrentDirectory() error {
	if c.current.handle.kind != model.KindDirectory {
		return nil
	}
	err := c.client.resolveObject(&c.current)
	if err != nil || !c.current.isPruned {
		return err
	}
	err = c.authorizeDirectory(&c.current, changeAccess)
	if err == nil {
		err = c.restoreDirectory(&c.current, 0)
	}
	return err
}

// restoreDirectory makes pruned describe a successor, which it creates with its ancestors if there is none.
func (c *compound) restoreDirectory(pruned *object, depth int) error {
	parent, err := c.client.followDirectory(pruned.location.Directory, depth+1)
	if err == nil && parent.isPruned {
		err = c.restoreDirectory(&parent, depth+1)
	}
	if err == nil && c.client.hasOtherPermissions(pruned.location.Directory, parent.stat) {
		err = c.user.checkAccess(parent.stat, changeAccess)
	}
	if err != nil {
		return convertGone(err)
	}
	location := parent.makeLocation(pruned.location.Name)
	stat, err := c.client.core.CreateEntry(c.user.getCaller(), &protocol.CreateRequest{
		Location: location, Kind: model.KindDirectory, Attributes: pruned.stat.Attributes, RestoresDirectory: true,
		FormerDirectory: pruned.stat.Inode,
	})
	if status.Is(err, status.AlreadyExists) {
		entry, lookupErr := c.client.core.LookupName(location, remote.LookupOptions{})
		stat, err = entry.Stat, lookupErr
	}
	switch {
	case err != nil:
		return err
	case stat.Kind != model.KindDirectory:
		return remote.ErrNotFound
	}
	pruned.stat, pruned.location, pruned.isPruned = c.client.makeDirectoryObject(location, stat, 0).stat, location, false
	return nil
}
