package nfs

import (
	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// readHeaderBytes is the size of the results of a READ without its data.
const readHeaderBytes = 8

func (c *compound) readFile(arguments *nfsv4.Read4args) error {
	err := checkRegularKind(c.current.handle.kind)
	if err != nil {
		return err
	}
	if isAnonymous(arguments.Stateid) {
		return c.readWithoutOpen(arguments)
	}
	found, err := c.findFileState(arguments.Stateid)
	if err != nil {
		return err
	}
	// A client fills partly written pages through a write-only open, whose user need not be permitted to read.
	v := found.open.view
	if v.file != nil && !found.open.mayRead.Load() {
		err = c.user.checkOpenAccess(v.file.GetStat().Attributes, readMode)
	}
	if err != nil {
		return err
	}
	return c.appendView(v, arguments)
}

func (c *compound) readWithoutOpen(arguments *nfsv4.Read4args) error {
	err := c.client.checkReservations(c.current.handle.inode, "", readMode, errLocked)
	if err != nil {
		return err
	}
	if v := c.client.findView(c.current.handle); v != nil && v.getContent() != nil {
		err = c.user.checkOpenAccess(v.file.GetStat().Attributes, readMode)
		if err != nil {
			return err
		}
		return c.appendView(v, arguments)
	}
	opened, err := c.openHandleRevision()
	if err != nil {
		return err
	}
	defer opened.Close()
	return c.appendContent(opened, arguments)
}

// appendView reads again if v has advanced meanwhile, so that no reply has new bytes with the old end of the file.
func (c *compound) appendView(v *view, arguments *nfsv4.Read4args) error {
	for start := len(c.reply.Bytes); ; c.reply.Bytes = c.reply.Bytes[:start] {
		if v.getContent() == nil || arguments.Offset < v.lag.readableOffset.Load() {
			return errIO
		}
		replacementCount := v.file.GetStatus().Advances.Replacements
		v.readTime.Store(int64(clock.Now()))
		err := c.appendContent(v.file, arguments)
		v.readTime.Store(int64(clock.Now()))
		if err != nil || v.file.GetStatus().Advances.Replacements == replacementCount {
			return err
		}
	}
}

// appendContent reads straight into the reply.
func (c *compound) appendContent(file *session.File, arguments *nfsv4.Read4args) error {
	size := file.GetStat().Size
	offset := min(arguments.Offset, size)
	byteCount := int(min(uint64(arguments.Count), maxTransferBytes, size-offset))
	err := c.checkReplySize(readHeaderBytes + byteCount)
	if err != nil {
		return err
	}
	header := len(c.reply.Bytes)
	c.call.ReserveReply(header + readHeaderBytes + byteCount)
	c.reply.AppendUint32(0, 0)
	readCount, err := file.ReadPages(c.user.getCaller(), c.reply.Extend(byteCount), offset)
	c.reply.Bytes = c.reply.Bytes[:header+readHeaderBytes+readCount]
	if readCount < byteCount || offset+uint64(readCount) == size {
		c.reply.SetUint32(header, 1)
	}
	c.reply.SetUint32(header+4, uint32(readCount))
	c.reply.AppendPadding()
	return err
}

// openHandleRevision opens the current file handle for reading, if its file still has the content that it stands for.
func (c *compound) openHandleRevision() (*session.File, error) {
	opened, err := c.openNewest(readMode)
	if err == nil && !c.current.handle.isExtendedBy(new(opened.GetStat())) {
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
