package restore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
)

// This file selects the versions to restore. See journal/decisions/restore-selection.md.

// minExpiryAge is the time for which a lifecycle rule keeps a noncurrent version at least.
const minExpiryAge = 24 * time.Hour

var errVersionExpired = errors.New("the bucket no longer has the key's versions of that time, if it existed then")

// isRequested is meaningful if it was false for every newer version of the key.
func (r *restorer) isRequested(version *bucket.Version) bool {
	return version.Version == r.request.Version || !version.LastModified.After(r.request.Time)
}

// listsByStart reports whether the store lists the versions of a key by the start of their writes, although their end
// decides which is current.
func (r *restorer) listsByStart() bool {
	isByStart, _ := r.Bucket.ListsVersionsByStart() // No restore writes before the probe.
	return isByStart
}

// sortByEnd sorts the history of one key from a store that listsByStart. Its times have whole seconds, so the listing
// decides a tie.
func sortByEnd(history []bucket.Version) {
	slices.SortStableFunc(history, func(left, right bucket.Version) int {
		switch {
		case left.IsLatest == right.IsLatest:
			return compareWriteTimes(right, left)
		case left.IsLatest:
			return -1
		}
		return 1
	})
}

// readHistory returns the history of key, from its current version back to the first that satisfies isLast, or to the
// oldest.
func (r *restorer) readHistory(
	ctx context.Context, key string, isLast func(*bucket.Version) bool,
) (history []bucket.Version, isFound bool, err error) {
	needsSort := r.listsByStart()
	if err := r.Bucket.ScanHistory(ctx, key, func(version *bucket.Version) bool {
		history = append(history, *version)
		return needsSort || !isLast(version)
	}); err != nil {
		return nil, false, err
	}
	if needsSort {
		sortByEnd(history)
	}
	if index := slices.IndexFunc(history, func(version bucket.Version) bool { return isLast(&version) }); index >= 0 {
		return history[:index+1], true, nil
	}
	return history, false, nil
}

// selectVersion returns the requested version of key, or nothing if the key did not exist then.
func (r *restorer) selectVersion(ctx context.Context, key string) ([]bucket.Version, error) {
	history, isFound, err := r.readHistory(ctx, key, r.isRequested)
	if !isFound || history[len(history)-1].IsDeleteMarker {
		return nil, err
	}
	return history[len(history)-1:], nil
}

// listHistories returns the history of each key in one page of the subtree, down to its requested version at least.
func (r *restorer) listHistories(ctx context.Context) (histories [][]bucket.Version, err error) {
	query := bucket.VersionsRequest{KeyMarker: r.request.After}
	if r.request.Key != "" {
		query.Prefix = r.request.Key + "/"
	}
	page, err := r.Bucket.ListVersions(ctx, query)
	if err != nil {
		return nil, err
	}
	lastKey := ""
	for index, version := range page.Versions {
		if index == 0 || version.Key != lastKey {
			histories, lastKey = append(histories, nil), version.Key
		}
		histories[len(histories)-1] = append(histories[len(histories)-1], version)
	}
	if r.listsByStart() {
		for _, history := range histories {
			sortByEnd(history)
		}
	}
	if !page.IsTruncated {
		return histories, nil
	}
	r.reply.Next = cmp.Or(lastKey, page.NextKeyMarker)
	last, _, err := r.readHistory(ctx, r.reply.Next, r.isRequested)
	return append(histories[:max(0, len(histories)-1)], last), err
}

// selectPage is selectVersion for each key in one page of the subtree. It reports the files whose requested version has
// expired. changedPrefixes have a current marker, but none of the requested time.
func (r *restorer) selectPage(ctx context.Context) (selected []bucket.Version, changedPrefixes []string, err error) {
	histories, err := r.listHistories(ctx)
	if err != nil {
		return nil, nil, err
	}
	var oldestVersions []bucket.Version
	for _, history := range histories {
		switch index := slices.IndexFunc(history, func(version bucket.Version) bool { return r.isRequested(&version) }); {
		case len(history) == 0 || strings.HasPrefix(history[0].Key, keymap.ReservedPrefix):
		case index >= 0 && !history[index].IsDeleteMarker:
			selected = append(selected, history[index])
		case index < 0 && !strings.HasSuffix(history[0].Key, "/"):
			oldestVersions = append(oldestVersions, history[len(history)-1])
		case index < 0 && !history[0].IsDeleteMarker:
			changedPrefixes = append(changedPrefixes, history[0].Key)
		}
	}
	return selected, changedPrefixes, admin.RunConcurrently(ctx, oldestVersions, r.reportIfExpired)
}

// reportIfExpired lists the key of oldest as failed if that version, which follows the requested time, has replaced
// another.
func (r *restorer) reportIfExpired(ctx context.Context, oldest *bucket.Version) error {
	if r.request.CauseByStuckKey[oldest.Key] != "" {
		return nil
	}
	r.changeKey(ctx, RestoredKey{Key: oldest.Key, Time: r.request.Time}, func(*RestoredKey) (isChanged bool, err error) {
		if err := r.FetchMetadata(ctx, oldest); err != nil {
			return false, err
		}
		// A client can delete a key that never existed, so a recent delete marker shows nothing.
		if engine.DescribeExport(&oldest.Object).Replaced != "" ||
			oldest.IsDeleteMarker && r.Bucket.GetTime().Sub(oldest.LastModified) >= minExpiryAge {
			return false, errVersionExpired
		}
		return false, nil
	})
	return ctx.Err()
}
