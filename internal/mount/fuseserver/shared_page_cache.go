package fuseserver

import (
	"bytes"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The descriptions of one node share its page cache, and a mapping uses a cached page without a request. So no page
// may be filled with bytes that differ from those of another handle that can have mapped it. A later mmap drops the
// pages if its description is direct, and the check then applies to their next fill.

var errSharedPageCache = status.Errorf(status.DataLoss,
	"another revision of the file is mapped through the same bind mount or /proc link, and would show these bytes")

// checkOtherMappings precedes the reply to input, which fills pages of target with content, the bytes of filler.
func (s *server) checkOtherMappings(input *fuse.ReadIn, target *node, filler *session.File, content []byte) error {
	for _, other := range s.listOtherHandles(target, filler) {
		if !mayBeMapped(input, target.number, getOpener(other)) {
			continue
		}
		expected := make([]byte, len(content))
		byteCount, err := other.PeekAt(expected, input.Offset)
		if err != nil || !bytes.Equal(expected[:byteCount], content[:byteCount]) {
			return errSharedPageCache
		}
	}
	return nil
}

// mayBeMapped reports whether the caller of input or opener maps the requested pages of the st_ino number,
// apart from the mapping whose fault input is. /proc does not say through which description.
func mayBeMapped(input *fuse.ReadIn, number uint64, opener caller.Thread) bool {
	thread := getThread(&input.InHeader)
	process, call := thread.GetProcess(), thread.ReadCall()
	hasMappings := func(mapper caller.Thread, count int) bool {
		return mapper.MayHaveMappings(number, input.Offset, uint64(input.Size), count)
	}
	return (opener != process || call.IsRead()) && hasMappings(opener, 1) || hasMappings(process, 2)
}

// listOtherHandles returns the files of the descriptions of target whose content can differ from that of filler. It
// omits those that wait for their next lock, as SQLite's do, because dropSharedPages precedes their next access.
func (s *server) listOtherHandles(target *node, filler *session.File) (files []*session.File) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, opened := range target.descriptions {
		if opened.file.GetHandleID() != filler.GetHandleID() && opened.isReadable() {
			files = append(files, opened.file)
		}
	}
	return slices.DeleteFunc(files, func(other *session.File) bool {
		return hasSameContent(new(other.GetStat()), new(filler.GetStat())) || filler.ExcludesByLock(other)
	})
}

// dropSharedPages follows the grant of a lock through locked, whose pages another handle can have filled.
func (s *server) dropSharedPages(locked *description) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := locked.node
	isOther := func(other *description) bool { return other.file.GetHandleID() != locked.file.GetHandleID() }
	if target.pages.isCached && (target.pages.hasSecondaryPages || slices.ContainsFunc(target.descriptions, isOther)) {
		s.dropPages(target)
	}
}
