package nfs

import (
	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
)

// A listing is sorted by name, and a cookie is the hash of a name. So it stays valid while the directory changes, and
// on any gateway. One that the server does not remember costs a scan, and needs its entry to exist still.

const (
	maxCookieCount = 1 << 18
	// firstCookie follows the values that the protocol reserves.
	firstCookie = 3
	// minEntryBytes is about the size of an entry with a short name and the attributes that a client needs for readdir.
	minEntryBytes   = 64
	maxListedCount  = 4096
	listingEndBytes = 8
)

// entryAttributes can be returned without a lookup of the entry.
var entryAttributes = listAttributes(
	nfsv4.FATTR4_TYPE, nfsv4.FATTR4_RDATTR_ERROR, nfsv4.FATTR4_FILEID, nfsv4.FATTR4_MOUNTED_ON_FILEID)

type cookieKey struct {
	directory model.InodeID
	cookie    uint64
}

// makeCookie returns a value that is positive as an off_t.
func makeCookie(name string) uint64 { return firstCookie + xxhash.Sum64String(name)>>2 }

// scanDirectory calls visit with each entry whose name sorts after start, until that returns false.
func (c *client) scanDirectory(directory model.InodeID, start string, visit func(*protocol.DirectoryEntry) bool) error {
	return c.scanPages(&protocol.ReadDirectoryRequest{Directory: directory, After: start, Limit: maxListedCount}, visit)
}

func (c *client) scanPages(request *protocol.ReadDirectoryRequest, visit func(*protocol.DirectoryEntry) bool) error {
	request.AcceptsEmptyPage = true
	for {
		page, err := c.remote.ReadDirectory(c.remote.NewCallContext(), request)
		if err != nil {
			return err
		}
		for index := range page.Entries {
			request.After = page.Entries[index].Name
			if !visit(&page.Entries[index]) {
				return nil
			}
		}
		if !page.More {
			return nil
		}
	}
}

// findCookieName returns the name after which a listing of directory continues.
func (c *client) findCookieName(directory model.InodeID, cookie uint64) (string, error) {
	if cookie == 0 {
		return "", nil
	}
	name, isKnown := c.server.cookieNames.findValue(cookieKey{directory, cookie})
	if isKnown {
		return name, nil
	}
	err := c.scanDirectory(directory, "", func(entry *protocol.DirectoryEntry) bool {
		name, isKnown = entry.Name, makeCookie(entry.Name) == cookie
		return !isKnown
	})
	if err == nil && !isKnown {
		err = statusError(nfsv4.NFS4ERR_BAD_COOKIE)
	}
	return name, err
}

func (c *compound) readDirectory(arguments *nfsv4.Readdir4args) error {
	requested := makeBitmap(arguments.AttrRequest).intersect(supportedAttributes)
	if c.current.handle.kind != model.KindDirectory {
		return statusError(nfsv4.NFS4ERR_NOTDIR)
	}
	if requested.overlaps(writeOnlyAttributes) {
		return errInvalid
	}
	err := c.authorizeDirectory(&c.current, model.AccessRead)
	if err != nil {
		return err
	}
	if c.user.checkAccess(c.current.stat, model.AccessSearch) != nil {
		requested = requested.intersect(entryAttributes)
	}
	if c.current.isPruned {
		c.reply.AppendUint32(0, 0, 0, 1) // the cookie verifier, no entry, and the end of the listing
		return nil
	}
	c.awaitReplacement(c.current.stat.Inode, "")
	c.call.ReserveReply(len(c.reply.Bytes) + int(min(arguments.Maxcount, maxTransferBytes)))
	request := &protocol.ReadDirectoryRequest{
		Directory: c.current.stat.Inode, Limit: min(1+arguments.Maxcount/minEntryBytes, maxListedCount),
	}
	request.After, err = c.client.findCookieName(request.Directory, arguments.Cookie)
	if err != nil {
		return err
	}
	return c.appendEntries(request, requested, int(arguments.Maxcount))
}

// appendEntries appends a listing of at most maxBytes.
func (c *compound) appendEntries(request *protocol.ReadDirectoryRequest, requested bitmap, maxBytes int) error {
	limit := min(len(c.reply.Bytes)+maxBytes, int(c.session.limits.CaMaxresponsesize)) - listingEndBytes
	c.reply.AppendUint64(0) // Cookies need no verifier.
	start, isFull := len(c.reply.Bytes), len(c.reply.Bytes) > limit
	var entryErr error
	err := c.client.scanPages(request, func(entry *protocol.DirectoryEntry) bool {
		entryStart := len(c.reply.Bytes)
		entryErr = c.appendEntry(request.Directory, entry, requested)
		if len(c.reply.Bytes) > limit {
			c.reply.Bytes, isFull = c.reply.Bytes[:entryStart], true
		}
		return !isFull && entryErr == nil
	})
	switch {
	case err != nil:
		return err
	case entryErr != nil:
		return entryErr
	case isFull && len(c.reply.Bytes) == start:
		return statusError(nfsv4.NFS4ERR_TOOSMALL)
	}
	c.reply.AppendBool(false)
	c.reply.AppendBool(!isFull)
	return nil
}

// appendEntry omits an entry that has been removed since it was listed.
func (c *compound) appendEntry(directory model.InodeID, entry *protocol.DirectoryEntry, requested bitmap) error {
	listed := object{handle: fileHandle{inode: entry.Inode}, stat: &model.Stat{Kind: entry.Kind}}
	if !requested.isSubsetOf(entryAttributes) {
		location := model.Location{Directory: directory, Name: entry.Name}
		found, err := c.client.core.LookupName(location, remote.LookupOptions{})
		switch {
		case err == nil:
			listed = c.client.makeObject(location, found.Stat)
		case remote.IsGone(err):
			return nil
		case remote.IsOutcomeUnknown(err):
			return err
		default: // The client's own lookup then reports the error.
			requested = requested.intersect(entryAttributes)
		}
	}
	cookie := makeCookie(entry.Name)
	c.server.cookieNames.setValue(cookieKey{directory, cookie}, entry.Name)
	c.reply.AppendBool(true)
	c.reply.AppendUint64(cookie)
	c.reply.AppendString(entry.Name)
	c.appendAttributes(c.reply, &listed, requested)
	return nil
}
