package nfs

import (
	"regexp"
	"strconv"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
)

// Before Linux replaces or unlinks a file that is in use, it renames the file to a hidden name, which it removes after
// the last close: a silly rename. A view needs no name, so the server removes the file at once, and the hidden name
// reaches neither other hosts nor the bucket. Linux ignores the failure of its later REMOVE.
//
// A recent client unlinks an open file without that, so its silly rename of one precedes a RENAME onto the name. The
// file then keeps its name until that replaces it, atomically. After any other silly rename, the lookups of other hosts
// wait until the host has answered a callback, and its RENAME has applied if it has sent one.

// sillyNamePattern matches the fileid and a counter.
var sillyNamePattern = regexp.MustCompile(`^\.nfs([0-9a-f]{16})[0-9a-f]{8}$`)

// parseSillyRename returns the inode that the name of target has, or 0 if no silly rename leads there from source.
func parseSillyRename(source, target model.Location) model.InodeID {
	match := sillyNamePattern.FindStringSubmatch(target.Name)
	if match == nil || source.Directory != target.Directory {
		return 0
	}
	inode, _ := strconv.ParseUint(match[1], 16, 64) // The pattern allows only valid numbers.
	return model.InodeID(inode)
}

// isSillyRename is false for FIFOs and sockets. A client uses them without an OPEN, so only a name keeps them valid.
func isSillyRename(source, target *leavingEntry) bool {
	isRemovable := source.stat.Kind == model.KindFile || source.stat.Kind == model.KindSymlink
	return isRemovable && target.stat == nil && parseSillyRename(source.location, target.location) == source.stat.Inode
}

// replacementTimeout is how long the second RENAME of a replacement can take to arrive.
const replacementTimeout = 5 * time.Second

// kernelPattern matches the release in the implementation name of Linux.
var kernelPattern = regexp.MustCompile(`^Linux (\d+)\.(\d+)`)

// preservesUnlinked reports whether a client follows OPEN4_RESULT_PRESERVE_UNLINKED, as Linux does since 5.18.
func preservesUnlinked(implementations []nfsv4.NfsImplId4) bool {
	for _, implementation := range implementations {
		match := kernelPattern.FindStringSubmatch(implementation.NiiName)
		if match != nil {
			major, _ := strconv.Atoi(match[1]) // The pattern allows only digits.
			minor, _ := strconv.Atoi(match[2])
			return major > 5 || major == 5 && minor >= 18
		}
	}
	return false
}

// replacement is an acknowledged silly rename whose file still has its name. A client has at most one in a directory,
// which its kernel keeps locked until the second RENAME.
type replacement struct {
	name string
	// timer removes the file, in case that the client has meant an unlink. done is closed after either end.
	timer *time.Timer
	done  chan struct{}
}

// deferRemoval reports whether the silly rename of removed belongs to a replacement, and then expects the rest of that.
func (c *compound) deferRemoval(removed *leavingEntry) bool {
	owner, location, caller := c.client, removed.location, c.user.getCaller()
	// The flag of an OPEN covers only its own handle, which must be the one that the client has for the name.
	handle := owner.getCachedHandle(owner.makeHandle(location, removed.stat), removed.stat)
	if !owner.preservesUnlinked || owner.findView(handle) == nil {
		return false
	}
	added := &replacement{name: location.Name, done: make(chan struct{})}
	added.timer = time.AfterFunc(time.Hour, func() {
		defer owner.endReplacement(location.Directory, added)
		entry, err := owner.core.LookupName(location, remote.LookupOptions{})
		if err == nil && entry.Stat.Inode == removed.stat.Inode && entry.Stat.Revision == removed.stat.Revision {
			request := &protocol.RemoveRequest{Location: location, RequiredOwner: removed.requiredOwner}
			_, err = owner.core.RemoveEntry(caller, request)
		}
		if remote.IgnoreGone(err) != nil {
			owner.server.logError("the removal of a silly-renamed file failed", owner.hostName, err)
		}
	})
	_, isTaken := owner.replacements.LoadOrStore(location.Directory, added)
	if isTaken {
		added.timer.Stop()
		return false
	}
	added.timer.Reset(replacementTimeout)
	return true
}

func (c *client) findReplacement(directory model.InodeID) *replacement {
	value, _ := c.replacements.Load(directory)
	found, _ := value.(*replacement)
	return found
}

func (c *client) endReplacement(directory model.InodeID, ended *replacement) {
	c.replacements.Delete(directory)
	close(ended.done)
}

// takeReplacement precedes a RENAME to name in the current directory. If that fails, the target stays, as POSIX asks.
// The caller calls finish after it.
func (c *compound) takeReplacement(name string) (finish func()) {
	if c.current.stat != nil {
		directory := c.current.stat.Inode
		found := c.client.findReplacement(directory)
		if found != nil && found.name == name && found.timer.Stop() {
			c.ownReplacement = found
			return func() { c.client.endReplacement(directory, found) }
		}
	}
	return func() {}
}

// awaitReplacement keeps the host from seeing a name in directory that it believes to be absent. name "" means any.
func (c *compound) awaitReplacement(directory model.InodeID, name string) {
	found := c.client.findReplacement(directory)
	if found != nil && found != c.ownReplacement && (name == "" || name == found.name) {
		<-found.done
	}
}
