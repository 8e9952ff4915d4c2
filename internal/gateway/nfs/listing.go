package nfs

import (
	"cmp"
	"slices"
	"sort"
	"time"
	"weak"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
)

// A cookie is the hash of a name. A directory of up to maxHashOrderCount entries is listed in the order of its cookies,
// so any gateway continues from any cookie, whether or not its entry still exists. A request reads the whole
// directory for that, unless it continues the host's last listing and the directory has not changed.
//
// A larger directory is listed by name. One of its cookies that the server does not remember costs a scan, and needs
// its entry to exist still.

const (
	maxCookieCount    = 1 << 18
	maxHashOrderCount = 1 << 16
	// sortedListingLifetime frees the memory of a sortedListing.
	sortedListingLifetime = 5 * time.Second
	// hashOrderFlag marks the cookies of a listing in their own order.
	hashOrderFlag = 1 << 62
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

// listedEntry is an entry with the cookie after which the listing continues.
type listedEntry struct {
	*protocol.DirectoryEntry
	cookie uint64
}

// sortedListing has all entries whose cookies exceed start, when their directory had changeTime. It is never changed.
type sortedListing struct {
	directory  model.InodeID
	changeTime int64
	start      uint64
	entries    []listedEntry
}

// makeCookie returns the cookie of name in a listing by name. It is below hashOrderFlag.
func makeCookie(name string) uint64 {
	return min(firstCookie+xxhash.Sum64String(name)>>2, hashOrderFlag-1)
}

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
		err = errIO // Linux reports NFS4ERR_BAD_COOKIE as the end of the directory.
	}
	return name, err
}

// listByHash returns the first entries of directory whose cookies exceed cookie, in that order. isComplete is false if
// there are over maxHashOrderCount. With cookie 0 the entries are then arbitrary.
func (c *client) listByHash(
	directory model.InodeID, cookie uint64,
) (entries []listedEntry, isComplete bool, err error) {
	isComplete = true
	sortEntries := func() {
		slices.SortFunc(entries, func(a, b listedEntry) int { return cmp.Compare(a.cookie, b.cookie) })
		isComplete = isComplete && len(entries) <= maxHashOrderCount
		entries = entries[:min(len(entries), maxHashOrderCount)]
	}
	err = c.scanDirectory(directory, "", func(entry *protocol.DirectoryEntry) bool {
		if entryCookie := makeCookie(entry.Name) | hashOrderFlag; entryCookie > cookie {
			entries = append(entries, listedEntry{new(*entry), entryCookie})
		}
		if len(entries) == 2*maxHashOrderCount { // The directory has grown during the listing.
			sortEntries()
		}
		return cookie != 0 || len(entries) <= maxHashOrderCount
	})
	sortEntries()
	return entries, isComplete, err
}

// continueByHash is listByHash that reuses the last result for the same state of directory. The host caches the reply
// for as long as the change time stays, so no older one will do.
func (c *client) continueByHash(directory *model.Stat, cookie uint64) (_ []listedEntry, isComplete bool, err error) {
	last := c.lastListing.Load()
	isCurrent := last != nil && last.directory == directory.Inode && last.changeTime == directory.ChangeTime
	if isCurrent && cookie != 0 && cookie >= last.start {
		index := sort.Search(len(last.entries), func(index int) bool { return last.entries[index].cookie > cookie })
		return last.entries[index:], true, nil
	}
	entries, isComplete, err := c.listByHash(directory.Inode, cookie)
	c.lastListing.CompareAndSwap(last, nil)
	if err == nil && isComplete && len(entries) > maxListedCount {
		added := &sortedListing{directory.Inode, directory.ChangeTime, cookie, entries}
		c.lastListing.Store(added)
		stored := weak.Make(added) // The timer must not keep a listing that another has replaced.
		time.AfterFunc(sortedListingLifetime, func() { c.lastListing.CompareAndSwap(stored.Value(), nil) })
	}
	return entries, isComplete, err
}

// scanListing calls visit with each entry after cookie of the directory with stat, until that returns false.
// pageLimit is the number of entries that visit is expected to take.
func (c *client) scanListing(
	stat *model.Stat, cookie uint64, pageLimit uint32, visit func(listedEntry) bool,
) error {
	directory := stat.Inode
	for cookie == 0 || cookie&hashOrderFlag != 0 {
		entries, isComplete, err := c.continueByHash(stat, cookie)
		if err != nil {
			return err
		}
		if cookie == 0 && !isComplete {
			break
		}
		for _, entry := range entries {
			if !visit(entry) {
				return nil
			}
			cookie = entry.cookie
		}
		if isComplete {
			return nil
		}
	}
	lastName, err := c.findCookieName(directory, cookie)
	if err != nil {
		return err
	}
	request := &protocol.ReadDirectoryRequest{Directory: directory, After: lastName, Limit: pageLimit}
	return c.scanPages(request, func(entry *protocol.DirectoryEntry) bool {
		listed := listedEntry{entry, makeCookie(entry.Name)}
		c.server.cookieNames.setValue(cookieKey{directory, listed.cookie}, entry.Name)
		return visit(listed)
	})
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
	return c.appendEntries(arguments.Cookie, requested, int(arguments.Maxcount))
}

// appendEntries appends at most maxBytes of the listing of the current directory, from after cookie.
func (c *compound) appendEntries(cookie uint64, requested bitmap, maxBytes int) error {
	limit := min(len(c.reply.Bytes)+maxBytes, int(c.session.limits.CaMaxresponsesize)) - listingEndBytes
	c.reply.AppendUint64(0) // Cookies need no verifier.
	start, isFull := len(c.reply.Bytes), len(c.reply.Bytes) > limit
	var entryErr error
	directory, pageLimit := c.current.stat.Inode, uint32(min(1+maxBytes/minEntryBytes, maxListedCount))
	err := c.client.scanListing(c.current.stat, cookie, pageLimit, func(entry listedEntry) bool {
		entryStart := len(c.reply.Bytes)
		entryErr = c.appendEntry(directory, entry, requested)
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
func (c *compound) appendEntry(directory model.InodeID, entry listedEntry, requested bitmap) error {
	listed := object{handle: fileHandle{inode: entry.Inode}, stat: &model.Stat{Kind: entry.Kind}}
	if !requested.isSubsetOf(entryAttributes) {
		location := model.Location{Directory: directory, Name: entry.Name}
		found, err := c.client.core.LookupName(location, remote.LookupOptions{})
		switch {
		case err == nil:
			listed = c.client.makeObject(location, found.Stat)
			if !c.reportSize(&listed) {
				requested = requested.intersect(entryAttributes)
			}
		case remote.IsGone(err):
			return nil
		case remote.IsOutcomeUnknown(err):
			return err
		default: // The client's own lookup then reports the error.
			requested = requested.intersect(entryAttributes)
		}
	}
	c.reply.AppendBool(true)
	c.reply.AppendUint64(entry.cookie)
	c.reply.AppendString(entry.Name)
	c.appendAttributes(c.reply, &listed, requested)
	return nil
}
