package nfs

import (
	"cmp"
	"strings"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/client/session"
)

// These tables spare requests. Only the handle of a pruned directory needs them.
const (
	maxKnownDirectoryCount = 16384
	maxLongNameCount       = 4096
)

// knownDirectory is the last known state of a directory.
type knownDirectory struct {
	location   model.Location
	attributes model.Attributes
	// entryChangeTime is the latest known change of its entries, which its cached attributes can lack.
	entryChangeTime int64
}

// RecallDirectory implements remote.DirectoryObserver. An NFS client decides by itself how long it caches a directory.
func (c *client) RecallDirectory(model.InodeID) {}

// DescribeDirectory implements remote.DirectoryObserver.
func (c *client) DescribeDirectory(directory model.InodeID) (model.Location, model.Attributes, bool) {
	known, isKnown := c.directories.findValue(directory)
	return known.location, known.attributes, isKnown && directory != c.remote.Root().Inode
}

// makeDirectoryObject records the directory with stat at location, whose entries have changed at entryChangeTime or
// later.
func (c *client) makeDirectoryObject(location model.Location, stat model.Stat, entryChangeTime int64) object {
	previous, _ := c.directories.findValue(stat.Inode)
	known := knownDirectory{location, stat.Attributes, max(previous.entryChangeTime, entryChangeTime)}
	if known != previous {
		c.directories.setValue(stat.Inode, known)
	}
	if known.entryChangeTime > stat.ChangeTime {
		stat.ChangeTime, stat.Attributes.ModifyTime = known.entryChangeTime, known.entryChangeTime
	}
	handle := fileHandle{kind: model.KindDirectory, inode: stat.Inode}
	if stat.Inode == c.remote.Root().Inode {
		handle = rootHandle
	}
	return object{handle: handle, stat: &stat, location: location}
}

// makeHandle returns the handle with view number 0 of the file with stat, which is no directory.
func (c *client) makeHandle(location model.Location, stat *model.Stat) fileHandle {
	handle := fileHandle{kind: stat.Kind, inode: stat.Inode, location: location}
	if len(location.Name) > maxHandleNameBytes {
		handle.location.Name, handle.isNameCut = location.Name[:maxHandleNameBytes], true
		c.longNames.setValue(handle, location.Name)
	}
	if !isEndpoint(stat.Kind) {
		handle.revision, handle.incarnation = stat.Revision, c.getIncarnation()
	}
	return handle
}

// isEndpoint reports whether kind is that of a FIFO or a socket. Linux finds their peers by the handle, which must
// therefore outlast the lease.
func isEndpoint(kind model.Kind) bool { return kind == model.KindFIFO || kind == model.KindSocket }

// isExtendedBy reports whether the content of stat starts with all the bytes of the revision of h.
func (h *fileHandle) isExtendedBy(stat *model.Stat) bool {
	return stat.AppendBase <= h.revision && h.revision <= stat.Revision
}

// makeObject returns what a lookup of location finds, which has stat.
func (c *client) makeObject(location model.Location, stat model.Stat) object {
	if stat.Kind == model.KindDirectory {
		return c.makeDirectoryObject(location, stat, 0)
	}
	shown := c.findShownView(&stat)
	handle := c.selectLookupHandle(c.makeHandle(location, &stat), shown)
	if shown != nil {
		stat = shown.file.GetStat()
	}
	return object{handle: handle, stat: &stat, location: location}
}

// resolveObject sets the stat and the location of target, unless it has them.
func (c *client) resolveObject(target *object) (err error) {
	if target.stat != nil {
		return nil
	}
	var resolved object
	if target.handle.kind == model.KindDirectory {
		resolved, err = c.followDirectory(target.handle.inode, 0)
	} else {
		resolved, err = c.resolveFile(target.handle)
	}
	target.stat, target.location = resolved.stat, resolved.location
	target.isUnlinked, target.isPruned = resolved.isUnlinked, resolved.isPruned
	return convertGone(err)
}

// resolveDirectory finds a directory however long ago it was renamed. The gateways refuse one outside the prefix.
func (c *client) resolveDirectory(id model.InodeID) (object, error) {
	isRoot := id == rootHandle.inode
	known, isKnown := c.directories.findValue(id)
	if isRoot {
		root := c.remote.Root()
		id, known.location, isKnown = root.Inode, root.Location, root.Inode != 0
	}
	if isKnown {
		entry, err := c.core.LookupName(known.location, remote.LookupOptions{})
		if err == nil && entry.Stat.Inode == id {
			return c.makeDirectoryObject(known.location, entry.Stat, 0), nil
		}
		if isTimeout(err) {
			return object{}, err
		}
	}
	location, stat, err := c.locateDirectory(id, isRoot)
	if err != nil {
		return object{}, err
	}
	return c.makeDirectoryObject(location, stat, 0), nil
}

func (c *client) locateDirectory(id model.InodeID, isRoot bool) (model.Location, model.Stat, error) {
	ctx := c.remote.NewCallContext()
	if !isRoot {
		return c.remote.LocateDirectory(ctx, id)
	}
	location, stat, err := c.remote.ResolveRoot(ctx, false)
	if remote.IsGone(err) && !c.export.isReadOnly { // The last key of the prefix was deleted.
		return c.remote.ResolveRoot(ctx, true)
	}
	return location, stat, err
}

// resolveFile describes the view of handle if it has one, and otherwise the newest revision of its file.
func (c *client) resolveFile(handle fileHandle) (object, error) {
	v := c.findView(handle)
	if v != nil && v.file != nil {
		return describeView(handle, v.file), nil
	}
	resolved, err := c.findNewest(handle)
	// The client can still have such a handle open, and would take the size of another content for the end of its own.
	isLost := v != nil || err == nil && !isEndpoint(handle.kind) && handle.incarnation != c.getIncarnation() &&
		!handle.isExtendedBy(resolved.stat)
	if isLost {
		return object{}, errStale
	}
	return resolved, err
}

func (c *client) findNewest(handle fileHandle) (object, error) {
	location, entry, err := c.lookupHandle(handle, remote.LookupOptions{})
	if err == nil {
		return object{handle: handle, stat: &entry.Stat, location: location}, nil
	}
	if !isUnreachable(err) {
		return object{}, err
	}
	// The gateways follow a recent rename. After that the client looks up the path again, unless it has the file open.
	request := &protocol.GetFileRequest{File: model.FileRef{Location: location, Inode: handle.inode}}
	reply, err := c.remote.FetchFile(c.remote.NewCallContext(), request, false)
	switch {
	case err != nil:
		return object{}, err
	case reply.Snapshot.Stat.Kind != handle.kind:
		return object{}, errStale
	}
	return object{handle: handle, stat: &reply.Snapshot.Stat, location: reply.Location}, nil
}

func describeView(handle fileHandle, shown *session.File) object {
	return object{
		handle: handle, stat: new(shown.GetStat()), location: shown.GetFileRef().Location,
		isUnlinked: shown.GetStatus().IsUnlinked,
	}
}

// lookupHandle fails unless the name in handle still has its file.
func (c *client) lookupHandle(handle fileHandle, options remote.LookupOptions) (model.Location, session.Entry, error) {
	location, err := c.completeName(handle)
	if err != nil {
		return location, session.Entry{}, err
	}
	entry, err := c.core.LookupName(location, options)
	if err == nil && (entry.Stat.Inode != handle.inode || entry.Stat.Kind != handle.kind) {
		err = errStale
	}
	return location, entry, err
}

// completeName returns the location in handle with its whole name, or with a part if the file has left it.
func (c *client) completeName(handle fileHandle) (model.Location, error) {
	location := handle.location
	if !handle.isNameCut {
		return location, nil
	}
	handle.revision, handle.incarnation, handle.viewNumber = 0, 0, 0
	name, isKnown := c.longNames.findValue(handle)
	var err error
	if !isKnown {
		err = c.scanDirectory(location.Directory, location.Name, func(entry *protocol.DirectoryEntry) bool {
			if entry.Inode == handle.inode {
				name = entry.Name
				c.longNames.setValue(handle, name)
			}
			return name == "" && strings.HasPrefix(entry.Name, location.Name)
		})
	}
	location.Name = cmp.Or(name, location.Name)
	return location, err
}

// resolveName returns the location of name in directory, if the caller has access to that.
func (c *compound) resolveName(directory *object, name string, access uint32) (model.Location, error) {
	err := c.authorizeDirectory(directory, access)
	switch {
	case err != nil:
		return model.Location{}, err
	case name == "":
		err = errInvalid
	case name == "." || name == ".." || strings.ContainsAny(name, "/\x00"):
		err = statusError(nfsv4.NFS4ERR_BADNAME)
	case len(name) > keymap.MaxNameBytes:
		err = statusError(nfsv4.NFS4ERR_NAMETOOLONG)
	case directory.isPruned:
		err = remote.ErrNotFound
	default:
		c.awaitReplacement(directory.stat.Inode, name)
	}
	return model.Location{Directory: directory.stat.Inode, Name: name}, err
}

// authorizeDirectory resolves directory, and fails unless the caller has access to it.
func (c *compound) authorizeDirectory(directory *object, access uint32) error {
	switch directory.handle.kind {
	case 0:
		return directory.checkPresence()
	case model.KindDirectory:
	case model.KindSymlink:
		return statusError(nfsv4.NFS4ERR_SYMLINK)
	default:
		return statusError(nfsv4.NFS4ERR_NOTDIR)
	}
	err := c.client.resolveObject(directory)
	if err == nil && access&model.AccessWrite != 0 {
		err = c.authorizeChange()
	}
	if err != nil {
		return err
	}
	return c.user.checkAccess(directory.stat, access)
}
