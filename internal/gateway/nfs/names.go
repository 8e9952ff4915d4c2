package nfs

import (
	"cmp"
	"errors"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
)

const changeAccess = model.AccessWrite | model.AccessSearch

// recordEntryChange follows a change of the entries of directory at changeTime. Other hosts can have changed them too,
// so the result is not atomic, and the client revalidates what it has cached of them.
func (c *compound) recordEntryChange(directory *object, changeTime int64) nfsv4.ChangeInfo4 {
	before := getChangeAttribute(directory.stat)
	changeTime = max(changeTime, directory.stat.ChangeTime+1)
	directory.stat = c.client.makeDirectoryObject(directory.location, *directory.stat, changeTime).stat
	return nfsv4.ChangeInfo4{Before: before, After: getChangeAttribute(directory.stat)}
}

func (c *compound) createEntry(arguments *nfsv4.Create4args) error {
	request := &protocol.CreateRequest{CallID: c.callID}
	switch arguments.Objtype.GetType() {
	case nfsv4.NF4DIR:
		request.Kind = model.KindDirectory
	case nfsv4.NF4LNK:
		request.Kind = model.KindSymlink
		request.SymlinkTarget = string(arguments.Objtype.(*nfsv4.Createtype4_NF4LNK).Linkdata)
	case nfsv4.NF4FIFO:
		request.Kind = model.KindFIFO
	case nfsv4.NF4SOCK:
		request.Kind = model.KindSocket
	case nfsv4.NF4BLK, nfsv4.NF4CHR:
		return errNotOwner // as mknod on a file system without devices
	default:
		return statusError(nfsv4.NFS4ERR_BADTYPE)
	}
	change, err := parseAttributeChange(&arguments.Createattrs)
	if err == nil {
		request.Location, err = c.resolveName(&c.current, arguments.Objname, model.AccessSearch)
	}
	if err == nil {
		request.Attributes, err = c.prepareCreation(change, request.Kind)
	}
	if err != nil {
		return err
	}
	stat, err := c.findRepeatedCreation(request.Location)
	if stat == nil && err == nil {
		stat = &model.Stat{}
		*stat, err = c.client.core.CreateEntry(c.user.getCaller(), request)
	}
	if err != nil {
		return err
	}
	results := &nfsv4.Create4resok{Attrset: change.listed.listWords()}
	results.Cinfo = c.recordEntryChange(&c.current, stat.ChangeTime)
	c.current = c.client.makeObject(request.Location, *stat)
	return c.appendResults(results)
}

// leavingEntry is an entry that a request removes, renames or replaces.
type leavingEntry struct {
	location model.Location
	// stat is nil if the name is absent.
	stat *model.Stat
	// requiredOwner is that of protocol.RemoveRequest.
	requiredOwner model.User
}

// findLeavingEntry fails unless the caller may take the entry name from directory.
func (c *compound) findLeavingEntry(directory *object, name string) (leaving leavingEntry, err error) {
	leaving.location, err = c.resolveName(directory, name, changeAccess)
	if err != nil {
		return leaving, err
	}
	entry, err := c.client.core.LookupName(leaving.location, remote.LookupOptions{})
	if err == nil {
		leaving.stat = &entry.Stat
	} else if !errors.Is(err, remote.ErrNotFound) {
		return leaving, err
	}
	leaving.requiredOwner, err = c.user.checkRemoval(directory.stat, leaving.stat)
	return leaving, err
}

func (c *compound) sendRemoval(removed *leavingEntry, mayBeReplaced bool) (changeTime int64, err error) {
	return c.client.core.RemoveEntry(c.user.getCaller(), &protocol.RemoveRequest{
		Location: removed.location, IsDirectory: removed.stat.Kind == model.KindDirectory,
		RequiredOwner: removed.requiredOwner, CallID: c.callID, MayBeReplaced: mayBeReplaced,
	})
}

func (c *compound) removeEntry(name string) error {
	_, hasApplied, err := c.findAppliedCall()
	if err != nil {
		return err
	}
	if hasApplied && c.authorizeDirectory(&c.current, 0) == nil {
		return c.appendResults(new(c.recordEntryChange(&c.current, 0)))
	}
	removed, err := c.findLeavingEntry(&c.current, name)
	if err != nil || removed.stat == nil {
		return cmp.Or(err, remote.ErrNotFound)
	}
	changeTime, err := c.sendRemoval(&removed, false)
	if err != nil {
		return err
	}
	return c.appendResults(new(c.recordEntryChange(&c.current, changeTime)))
}

func (c *compound) renameEntry(arguments *nfsv4.Rename4args) error {
	_, hasApplied, err := c.findAppliedCall()
	if err != nil {
		return err
	}
	if hasApplied && cmp.Or(c.authorizeDirectory(&c.saved, 0), c.authorizeDirectory(&c.current, 0)) == nil {
		return c.appendRenameResults(0)
	}
	defer c.takeReplacement(arguments.Newname)()
	source, err := c.findLeavingEntry(&c.saved, arguments.Oldname)
	if err != nil {
		return err
	}
	target, err := c.findLeavingEntry(&c.current, arguments.Newname)
	if err != nil || source.stat == nil {
		return cmp.Or(err, remote.ErrNotFound)
	}
	if source.stat.Kind == model.KindDirectory && source.location.Directory != target.location.Directory {
		err = c.user.checkAccess(source.stat, model.AccessWrite) // Its ".." changes.
	}
	if err != nil {
		return err
	}
	var changeTime int64
	switch {
	case !isSillyRename(&source, &target):
		c.expectCreatorClose(source.stat, target.stat != nil)
		changeTime, err = c.client.core.RenameEntry(c.user.getCaller(), &protocol.RenameRequest{
			Source: source.location, Target: target.location,
			RequiredSourceOwner: source.requiredOwner, RequiredTargetOwner: target.requiredOwner, CallID: c.callID,
		})
	case !c.deferRemoval(&source):
		changeTime, err = c.sendRemoval(&source, true)
	}
	switch {
	case err != nil:
		return err
	case target.stat != nil && target.stat.Inode == source.stat.Inode: // Both names stay.
		unchanged := nfsv4.ChangeInfo4{Before: getChangeAttribute(c.saved.stat), After: getChangeAttribute(c.saved.stat)}
		return c.appendResults(&nfsv4.Rename4resok{SourceCinfo: unchanged, TargetCinfo: unchanged})
	}
	return c.appendRenameResults(changeTime)
}

func (c *compound) appendRenameResults(changeTime int64) error {
	return c.appendResults(&nfsv4.Rename4resok{
		SourceCinfo: c.recordEntryChange(&c.saved, changeTime),
		TargetCinfo: c.recordEntryChange(&c.current, changeTime),
	})
}

func (c *compound) linkFile(name string) error {
	if c.saved.handle.kind == 0 || c.saved.handle.kind == model.KindDirectory {
		return checkRegularKind(c.saved.handle.kind)
	}
	location, err := c.resolveName(&c.current, name, changeAccess)
	if err != nil {
		return err
	}
	_, hasApplied, err := c.findAppliedCall()
	if err != nil {
		return err
	}
	if hasApplied {
		return c.appendResults(new(c.recordEntryChange(&c.current, 0)))
	}
	err = c.client.resolveObject(&c.saved)
	if err != nil {
		return err
	}
	request := &protocol.LinkRequest{File: c.saved.getRef(), Location: location, CallID: c.callID}
	stat, err := c.client.core.LinkFile(c.user.getCaller(), request)
	if err != nil {
		return err
	}
	c.saved.stat = nil
	return c.appendResults(new(c.recordEntryChange(&c.current, stat.ChangeTime)))
}
