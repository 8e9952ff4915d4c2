package session

import (
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// An object write gives an inode content that the openers of its handles may never have been allowed to read, for
// example when a public temporary file loses its rename to a private object. So a handle crosses an import only if its
// name and permissions are those of its open, or its openers could open the file now.

// Opener is the caller of an open at OpenTime, on clock.Now. Its actor can have ended, and its ids been reused.
type Opener struct {
	Caller
	OpenTime time.Duration
}

// AccessCheck reports whether opener has access, a set of the model.Access bits, to the file or directory with stat.
// It is called without the Session's mutex.
type AccessCheck func(opener Opener, stat *model.Stat, access uint32) bool

// SetAccessCheck must precede the first open. Without it, no opener counts as having access.
func (s *Session) SetAccessCheck(check AccessCheck) { s.accessCheck = check }

// accessState is the part of a handle that describes its last successful access check, which begins as its open.
type accessState struct {
	opener Opener
	// otherOpeners has one for each further user and group that has reopened the handle.
	otherOpeners []Opener
	// access is what the opens of the handle need.
	access         uint32
	location       model.Location
	permissions    model.Attributes
	importRevision model.Revision
}

// addOpener follows the reopening of the handle by caller, who then reads whatever it advances to.
func (a *accessState) addOpener(caller Caller) {
	isSame := func(known Opener) bool { return known.User == caller.User && known.Group == caller.Group }
	if !isSame(a.opener) && !slices.ContainsFunc(a.otherOpeners, isSame) {
		a.otherOpeners = append(a.otherOpeners, Opener{caller, clock.Now()})
	}
}

// needsAccessCheck reports whether h must not advance to newer before checkAccess.
func (h *openHandle) needsAccessCheck(newer *model.Stat) bool {
	checked, file := &h.access, h.inode
	if newer.GetChangingImportRevision() <= checked.importRevision {
		return false
	}
	return file.Ref.Location != checked.location || newer.Attributes.GetPermissions() != checked.permissions
}

// checkAccess reports whether h may advance to newer, as far as permissions decide that. It can release the mutex.
func (h *openHandle) checkAccess(ctx context.Context, newer *model.Stat) (isPermitted bool, err error) {
	if !h.needsAccessCheck(newer) {
		return true, nil
	}
	s, checked, location, inode := h.session, h.access, h.inode.Ref.Location, newer.Inode
	if s.accessCheck == nil || s.config.SharesOpens { // A shared handle has many openers.
		return false, nil
	}
	// Only a lookup reads the permissions of an object that was imported from a listing or an event.
	var entry remote.Entry
	s.runUnlocked(func() {
		entry, err = s.remote.LookupName(ctx, location, remote.LookupOptions{})
		if err != nil || entry.Snapshot.Stat.Inode != inode {
			return
		}
		for _, opener := range append([]Opener{checked.opener}, checked.otherOpeners...) {
			isPermitted = s.accessCheck(opener, &entry.Snapshot.Stat, checked.access)
			if isPermitted && location != checked.location {
				isPermitted, err = s.checkPathAccess(ctx, opener, location.Directory)
			}
			if !isPermitted {
				return
			}
		}
	})
	isPermitted = isPermitted && len(h.access.otherOpeners) == len(checked.otherOpeners)
	if isPermitted {
		stat := &entry.Snapshot.Stat
		h.access.location, h.access.permissions = location, stat.Attributes.GetPermissions()
		h.access.importRevision = stat.ImportRevision
	}
	return isPermitted, remote.IgnoreGone(err)
}

// checkPathAccess reports whether opener may search directory and its ancestors below the root. It runs without the
// mutex.
func (s *Session) checkPathAccess(ctx context.Context, opener Opener, directory model.InodeID) (bool, error) {
	for depth := 0; directory != s.remote.Root().Inode; depth++ {
		if directory == model.RootDirectory || depth > keymap.MaxKeyBytes {
			return false, nil
		}
		location, stat, err := s.remote.LocateDirectory(ctx, directory)
		if remote.IsOutcomeUnknown(err) {
			return false, err
		}
		if err != nil || !s.accessCheck(opener, &stat, model.AccessSearch) {
			return false, nil
		}
		directory = location.Directory
	}
	return true, nil
}
