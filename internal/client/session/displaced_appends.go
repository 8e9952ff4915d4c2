package session

import (
	"cmp"
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
)

// An append goes to the end of the newest revision, although another handle can have an unsaved size. Its bytes are
// then displaced: a program that knows of both changes assumes other offsets, so its next overwrite or truncation can
// remove them by accident.

// isAppending reports whether the unsaved changes of h include O_APPEND writes.
func (h *openHandle) isAppending() bool { return h.writing.timer != nil }

// recordDisplacedAppend follows an O_APPEND write at offset.
func (h *openHandle) recordDisplacedAppend(offset uint64) {
	hasOtherSize := func(other *openHandle) bool {
		return other != h && other.hasChanges() && other.Kind() != handle.Appended && other.Size() != offset
	}
	hasOwnEnd := h.Copy() != nil || h.Kind() != handle.Appended && h.isOutdated() // No merge moves these bytes.
	if !h.session.config.KeepsViews && (hasOwnEnd || slices.ContainsFunc(h.inode.writers, hasOtherSize)) {
		h.inode.hasDisplacedAppends = true
	}
}

// protectDisplacedBytes precedes a change of h. If possible, it first moves displaced bytes to the offsets that caller
// assumes. Otherwise the save of a change that can remove some leaves a retained copy.
func (h *openHandle) protectDisplacedBytes(ctx context.Context, caller Caller, changed span) error {
	if changed.offset == appendOffset || changed == (span{}) { // A truncation to 0 depends on no offset.
		return nil
	}
	isOwnAppender := func(other *openHandle) bool {
		return h.inode.hasDisplacedAppends && other.isAppending() && (other == h || other.opener == caller.Actor)
	}
	for _, appender := range h.inode.listWriters(isOwnAppender) { // Only saved bytes can be moved or retained.
		err := appender.save(ctx, &saveOptions{caller: caller})
		if remote.IsOutcomeUnknown(err) { // Its own fsync or close reports a refusal.
			return err
		}
	}
	err := h.saveFollowedTruncation(ctx, caller)
	if err == nil && h.inode.hasDisplacedAppends && changed.offset < h.Size() {
		h.MarkUnprovenChange()
	}
	return err
}

// saveFollowedTruncation precedes a use of offsets through h. It publishes the truncation of another handle of caller
// or an ancestor, if that has followed saves: the newest revision still has the removed bytes before the saved ones.
func (h *openHandle) saveFollowedTruncation(ctx context.Context, caller Caller) error {
	isDue := func(other *openHandle) bool {
		// The save of an outdated handle would be a conflict copy.
		return other != h && other.hasChanges() && other.HasOnlySavedWrites() && !other.isOutdated()
	}
	if h.HasOnlySavedWrites() || !slices.ContainsFunc(h.inode.writers, isDue) {
		return nil
	}
	lineage := h.session.listLineage(caller.Actor)
	due := h.inode.listWriters(func(other *openHandle) bool {
		return isDue(other) && slices.Contains(lineage, other.opener)
	})
	if len(due) == 0 {
		return nil
	}
	latest := slices.MaxFunc(due, func(a, b *openHandle) int { // The others follow its save.
		return cmp.Compare(a.authors.lastSequence, b.authors.lastSequence)
	})
	err := latest.save(ctx, &saveOptions{caller: caller})
	if remote.IsOutcomeUnknown(err) { // Its own fsync or close reports a refusal.
		return err
	}
	return nil
}
