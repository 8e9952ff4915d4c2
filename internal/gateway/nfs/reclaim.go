package nfs

import (
	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/client/session"
)

// A client whose state this gateway lacks reclaims its opens and locks before it sends anything else. That needs no
// grace period, because it gets back nothing that another host could have taken:
//
//   - A reader continues if the file still has the lineage of its handle.
//   - Any other open gets a lost view, which fails each use. Its committed writes are in a conflict copy.
//   - A lock is refused, and its user can change nothing until it closes that open.

func (c *compound) completeReclaim(isForOneFileSystem bool) error {
	if isForOneFileSystem {
		return c.current.checkPresence()
	}
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	if c.client.hasReclaimed {
		return statusError(nfsv4.NFS4ERR_COMPLETE_ALREADY)
	}
	c.client.hasReclaimed = true
	return nil
}

func (c *client) checkReclaimPeriod() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasReclaimed {
		return statusError(nfsv4.NFS4ERR_NO_GRACE)
	}
	return nil
}

func (c *openCall) reclaimOpen() error {
	handle := c.current.handle
	if handle.kind != model.KindFile {
		return checkRegularKind(handle.kind)
	}
	err := c.client.checkReclaimPeriod()
	if err != nil {
		return err
	}
	c.creation = nil
	file := c.client.lockFile(handle.inode)
	defer c.client.unlockFile(file)
	switch existing := findView(file.views, handle); {
	case existing == nil:
	case existing.file == nil:
		return c.finishOpen(file, existing, nil, false)
	case c.mode == readMode:
		return c.joinView(file, existing)
	default:
		return errStale
	}
	var opened *session.File
	if c.mode == readMode {
		opened, err = c.openLineage()
	}
	if isTimeout(err) {
		return errDelay
	}
	return c.finishOpen(file, &view{handle: handle, file: opened}, opened, false)
}

// openLineage opens the current file handle for reading, if its file still has the content that it stands for.
func (c *compound) openLineage() (*session.File, error) {
	opened, err := c.openNewest(readMode)
	if err == nil && getLineage(new(opened.GetStat())) != c.current.handle.lineage {
		opened.Close()
		return nil, errStale
	}
	return opened, err
}

// openNewest opens the file of the current file handle outside any view.
func (c *compound) openNewest(mode openMode) (*session.File, error) {
	err := c.client.resolveObject(&c.current)
	if err != nil {
		return nil, err
	}
	options := (&openCall{compound: c, mode: mode}).makeOpenOptions()
	opened, err := c.client.core.OpenFile(c.user.getCaller(), c.current.getRef(), options)
	return opened, convertMissing(err)
}

// reclaimLock requires the mutex of the openFile.
func (c *compound) reclaimLock(open *openState) error {
	if c.client.checkReclaimPeriod() == nil {
		c.client.setLostLock(open, true)
	}
	return statusError(nfsv4.NFS4ERR_NO_GRACE)
}

func (c *client) setLostLock(open *openState, hasLostLock bool) {
	if open.hasLostLock == hasLostLock {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	open.hasLostLock = hasLostLock
	if hasLostLock {
		c.lostLockCounts[open.uid]++
	} else if c.lostLockCounts[open.uid] > 1 {
		c.lostLockCounts[open.uid]--
	} else {
		delete(c.lostLockCounts, open.uid)
	}
}

// checkReclaimedLocks fails while uid has an open whose lock it could not reclaim.
func (c *client) checkReclaimedLocks(uid uint32) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lostLockCounts[uid] > 0 {
		return remote.ErrLockLost
	}
	return nil
}
