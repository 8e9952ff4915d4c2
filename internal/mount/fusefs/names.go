package fusefs

import (
	"cmp"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/client"
)

// newAttributes returns the attributes of an inode that header's caller creates in header's node.
func (fs *fileSystem) newAttributes(header *fuse.InHeader, kind model.Kind, mode uint32) model.Attributes {
	caller, now := fs.getCaller(header), time.Now().UnixNano()
	attributes := model.Attributes{Mode: mode & 0o7777, UID: caller.Uid, GID: caller.Gid, ModifyTime: now, AccessTime: now}
	if parent := fs.copyNode(header.NodeId).stat.Attributes; parent.Mode&syscall.S_ISGID != 0 {
		if attributes.GID = parent.GID; kind == model.KindDirectory {
			attributes.Mode |= syscall.S_ISGID
		}
	}
	return attributes
}

// recordEntryChange requires fs.mutex.
func (fs *fileSystem) recordEntryChange(parent uint64, changeTime int64) {
	directory := fs.nodes[parent]
	directory.entryChangeTime = max(directory.entryChangeTime, changeTime)
}

// addName answers a request for which create adds name to header's node.
func (fs *fileSystem) addName(header *fuse.InHeader, name string, out *fuse.EntryOut, create func(model.Location) (model.Stat, error)) fuse.Status {
	if code := fs.checkSquashedAccess(header, header.NodeId, fuse.W_OK|fuse.X_OK); !code.Ok() {
		return code
	}
	return fs.convertError(fs.runAtName(header.NodeId, name, header, func(location model.Location) error {
		stat, err := create(location)
		if err != nil {
			return err
		}
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		fs.recordEntryChange(header.NodeId, stat.ChangeTime)
		fs.fillEntry(out, fs.selectNode(location, &stat, getThread(header), false), getThread(header))
		return nil
	}))
}

func (fs *fileSystem) createEntry(header *fuse.InHeader, name string, request *protocol.CreateRequest, mode uint32, out *fuse.EntryOut) fuse.Status {
	return fs.addName(header, name, out, func(location model.Location) (model.Stat, error) {
		request.Location, request.Attributes, request.User = location, fs.newAttributes(header, request.Kind, mode), model.MakeUser(header.Uid)
		return fs.client.CreateEntry(getThread(header), request)
	})
}

func (fs *fileSystem) Mkdir(_ <-chan struct{}, input *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.createEntry(&input.InHeader, name, &protocol.CreateRequest{Kind: model.KindDirectory}, input.Mode, out)
}

func (fs *fileSystem) Symlink(_ <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return fs.createEntry(header, name, &protocol.CreateRequest{Kind: model.KindSymlink, SymlinkTarget: target}, 0o777, out)
}

// Mknod refuses devices, which a nodev mount could not use.
func (fs *fileSystem) Mknod(_ <-chan struct{}, input *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	header := &input.InHeader
	kind := model.Kind(slices.Index(typeByKind[:], input.Mode&syscall.S_IFMT))
	if kind.IsSpecial() {
		return fs.createEntry(header, name, &protocol.CreateRequest{Kind: kind}, input.Mode, out)
	}
	if kind != model.KindFile {
		return fuse.EPERM
	}
	return fs.addName(header, name, out, func(location model.Location) (model.Stat, error) {
		handle, err := fs.client.CreateFile(location, fs.newAttributes(header, model.KindFile, input.Mode), client.OpenOptions{Thread: getThread(header), User: model.MakeUser(header.Uid)})
		if err != nil {
			return model.Stat{}, err
		}
		defer handle.Release(0)
		err = handle.SaveAs(getThread(header))
		return handle.GetStat(), err
	})
}

func (fs *fileSystem) Link(_ <-chan struct{}, input *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	source := fs.copyNode(input.Oldnodeid)
	if code := fs.checkSquashedLink(&input.InHeader, &source.stat); !code.Ok() {
		return code
	}
	defer fs.device.InvalidateAttributes(source.id) // the new name has another node
	// The save before the link must include mapped stores.
	isSource := func(other *node) bool { return other.stat.Inode == source.stat.Inode }
	fs.dropWriterPages(getThread(&input.InHeader), isSource)
	defer fs.announceFile(source.stat.Inode, getThread(&input.InHeader))
	return fs.addName(&input.InHeader, name, out, func(location model.Location) (model.Stat, error) {
		return fs.client.LinkFile(getThread(&input.InHeader), &protocol.LinkRequest{File: source.getRef(), Location: location, User: model.MakeUser(input.Uid)})
	})
}

func (fs *fileSystem) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	symlink := fs.copyNode(header.NodeId)
	target, err := fs.client.ReadSymlink(symlink.getRef(), symlink.stat)
	if code := fs.convertError(err); code != fuse.ENOENT {
		return target, code
	}
	return nil, statusStale
}

func (fs *fileSystem) Unlink(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.removeName(header, name, false)
}

func (fs *fileSystem) Rmdir(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.removeName(header, name, true)
}

func (fs *fileSystem) removeName(header *fuse.InHeader, name string, isDirectory bool) fuse.Status {
	if code := fs.checkSquashedAccess(header, header.NodeId, fuse.W_OK|fuse.X_OK); !code.Ok() {
		return code
	}
	location := fs.makeLocation(header.NodeId, name)
	err := fs.removeLocation(header, location, isDirectory)
	if plain, isFound := fs.findPlainName(location, err); isFound {
		err = fs.removeLocation(header, plain, isDirectory)
	}
	return fs.convertError(err)
}

func (fs *fileSystem) removeLocation(header *fuse.InHeader, location model.Location, isDirectory bool) error {
	fs.mutex.Lock()
	defer fs.beginDirectoryChange(fs.entries[location])()
	fs.mutex.Unlock()
	request := &protocol.RemoveRequest{Location: location, IsDirectory: isDirectory, User: model.MakeUser(header.Uid), RequiredOwner: fs.getRequiredOwner(header, header.NodeId, location)}
	changeTime, err := fs.client.RemoveEntry(getThread(header), request)
	err = convertOwnerError(err, request.RequiredOwner)
	if err != nil {
		return err
	}
	fs.aliases.recordVacatedName(location)
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	delete(fs.entries, location)
	fs.recordEntryChange(header.NodeId, changeTime)
	return nil
}

func (fs *fileSystem) Rename(_ <-chan struct{}, input *fuse.RenameIn, sourceName, targetName string) fuse.Status {
	header := &input.InHeader
	if input.Flags&^unix.RENAME_NOREPLACE != 0 {
		return fuse.EINVAL
	}
	if code := cmp.Or(fs.checkSquashedAccess(header, input.NodeId, fuse.W_OK|fuse.X_OK), fs.checkSquashedAccess(header, input.Newdir, fuse.W_OK|fuse.X_OK)); !code.Ok() {
		return code
	}
	return fs.convertError(fs.runAtName(input.Newdir, targetName, header, func(target model.Location) error {
		source := fs.makeLocation(input.NodeId, sourceName)
		err := fs.renameEntry(input, source, target)
		if plain, isFound := fs.findPlainName(source, err); isFound {
			return fs.renameEntry(input, plain, target)
		}
		return err
	}))
}

func (fs *fileSystem) renameEntry(input *fuse.RenameIn, source, target model.Location) error {
	fs.mutex.Lock()
	moved := fs.entries[source]
	defer fs.beginDirectoryChange(moved)()
	defer fs.beginDirectoryChange(fs.entries[target])()
	fs.mutex.Unlock()
	if moved != nil { // The save before the rename must include mapped stores.
		fs.dropWriterPages(getThread(&input.InHeader), func(other *node) bool { return other.stat.Inode == moved.stat.Inode })
		defer fs.announceAdvances(&description{node: moved}, getThread(&input.InHeader))
	}
	request := &protocol.RenameRequest{
		Source: source, Target: target, NoReplace: input.Flags != 0, User: model.MakeUser(input.Uid),
		RequiredSourceOwner: fs.getRequiredOwner(&input.InHeader, input.NodeId, source), RequiredTargetOwner: fs.getRequiredOwner(&input.InHeader, input.Newdir, target),
	}
	changeTime, err := fs.client.RenameEntry(getThread(&input.InHeader), request)
	err = convertOwnerError(err, max(request.RequiredSourceOwner, request.RequiredTargetOwner))
	if err != nil {
		return err
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if delete(fs.entries, target); moved != nil && moved.lookupCount > 0 {
		fs.setEntry(target, moved)
	}
	fs.aliases.recordVacatedName(source)
	fs.recordEntryChange(input.NodeId, changeTime)
	fs.recordEntryChange(input.Newdir, changeTime)
	return nil
}
