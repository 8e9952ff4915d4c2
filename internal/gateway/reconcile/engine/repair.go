package engine

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

const (
	basePageLength       = 1001
	auditedHistoryLength = 1000
	rangePageCount       = 8
)

// Repair compares directories of the bucket with the key table, and imports the differences.
type Repair struct {
	Engine     *Engine
	ImportKeys Importer
	// Throttle, if not nil, is called with the item count of each page. Only a throttled repair
	// descends into prefixes that have no directory; otherwise their first keys are checked.
	Throttle func(ctx context.Context, itemCount int) error
	// NeedsAudit, if not nil, selects among the noncurrent versions that the gateway can have shadowed.
	NeedsAudit func(key string, version model.VersionID) bool
	// RangeConcurrency, if not 0, divides a prefix of several pages into ranges, and compares that many at a time.
	RangeConcurrency int
}

// ComparePrefix repairs the keys and the subdirectories directly under prefix.
func (r *Repair) ComparePrefix(ctx context.Context, prefix string) error {
	return r.compareRange(ctx, bucket.VersionsRequest{Prefix: prefix, Delimiter: "/"}, "", r.RangeConcurrency > 0)
}

// compareRanges divides the keys from query onwards by those of the key table.
func (r *Repair) compareRanges(ctx context.Context, query bucket.VersionsRequest) error {
	ranges, ctx := errgroup.WithContext(ctx)
	ranges.SetLimit(r.RangeConcurrency)
	request := keytable.RangeQuery{Prefix: query.Prefix, After: query.KeyMarker, Limit: basePageLength}
	for pageCount := 1; ; pageCount++ {
		bases, err := r.listBases(ctx, &request)
		if err == nil && len(bases) < request.Limit {
			err = r.compareRange(ctx, query, "", false)
		}
		if len(bases) < request.Limit {
			return cmp.Or(ranges.Wait(), err)
		}
		if request.After = bases[len(bases)-1].Key; pageCount%rangePageCount == 0 {
			start, lastKey := query, request.After
			ranges.Go(func() error { return r.compareRange(ctx, start, lastKey, false) })
			query.KeyMarker, query.VersionMarker = lastKey, ""
		}
	}
}

func (r *Repair) listBases(ctx context.Context, request *keytable.RangeQuery) ([]keytable.KeyVersion, error) {
	caller := r.Engine.Caller
	reply, err := keytable.ListBases.Call(ctx, caller, model.GetPrefixShard(request.Prefix, caller.ShardCount()), request)
	if err != nil {
		return nil, err
	}
	return reply.Bases, nil
}

// compareRange repairs the pages from query until one passes lastKey, or all if that is "".
func (r *Repair) compareRange(ctx context.Context, query bucket.VersionsRequest, lastKey string, mayDivide bool) error {
	suspects := r.newSuspectFinder()
	for lastKey == "" || query.KeyMarker <= lastKey {
		page, err := r.Engine.Store.ListVersions(ctx, query)
		if err != nil {
			return err
		}
		if mayDivide && page.IsTruncated {
			return r.compareRanges(ctx, query)
		}
		keys, err := r.findDifferences(ctx, &query, page)
		if err != nil {
			return err
		}
		if r.NeedsAudit != nil {
			keys = suspects.appendSuspects(keys, page, r.NeedsAudit)
		}
		if err := r.ImportKeys(ctx, keys); err != nil {
			return err
		}
		if r.Throttle != nil {
			if err := r.Throttle(ctx, len(page.Versions)+len(page.Prefixes)); err != nil {
				return err
			}
		}
		if err := r.repairSubdirectories(ctx, query.Prefix, page.Prefixes); err != nil || !page.IsTruncated {
			return err
		}
		query.KeyMarker, query.VersionMarker = page.NextKeyMarker, ""
		// One page of a long history is enough, since the next pass starts from its newest version again.
		if r.NeedsAudit != nil && (len(page.Versions) < auditedHistoryLength || page.Versions[0].Key != page.NextKeyMarker) {
			query.VersionMarker = page.NextVersionMarker
		}
	}
	return nil
}

// CompareRemovedPrefixes repairs each prefix that has tombstones on shard and no directory. The scan
// of directories would miss a version there that a delete shadowed and whose event was lost.
func (r *Repair) CompareRemovedPrefixes(ctx context.Context, shard statemachine.ShardID) error {
	current, err := r.Engine.getGeneration(ctx, shard)
	var previous string
	for query := (keytable.Reclamation{Generation: max(current, 1) - 1}); err == nil && query.Generation <= current; {
		var page *keytable.PrefixPage
		if page, err = keytable.ListTombstonePrefixes.Call(ctx, r.Engine.Caller, shard, &query); err != nil {
			return err
		}
		var missing []string
		for missing, err = r.selectMissingPrefixes(ctx, page.Prefixes); err == nil &&
			len(missing) > 0; missing = missing[1:] {
			if missing[0] != previous {
				previous, err = missing[0], r.ComparePrefix(ctx, missing[0])
			}
		}
		if query.After = page.Next; query.After == "" {
			query.Generation++
		}
	}
	return err
}

// selectMissingPrefixes returns those of prefixes that have no directory.
func (r *Repair) selectMissingPrefixes(ctx context.Context, prefixes []string) (missing []string, err error) {
	for _, prefix := range slices.DeleteFunc(prefixes, IsReserved) {
		if id, err := r.Engine.findDirectory(ctx, prefix); err != nil {
			return nil, err
		} else if id == 0 {
			missing = append(missing, prefix)
		}
	}
	return missing, nil
}

// findDifferences returns the keys in the range of page whose current version is not their base.
func (r *Repair) findDifferences(
	ctx context.Context, query *bucket.VersionsRequest, page *bucket.Page,
) ([]KeyHints, error) {
	differences := make(map[string]*model.ObjectRef, len(page.Versions))
	for index := range page.Versions {
		if version := &page.Versions[index]; isCurrentObject(version) {
			differences[version.Key] = &version.ObjectRef
		}
	}
	request := keytable.RangeQuery{Prefix: query.Prefix, After: query.KeyMarker, Limit: basePageLength}
	if page.IsTruncated {
		request.Last = page.NextKeyMarker
	}
	for {
		bases, err := r.listBases(ctx, &request)
		if err != nil {
			return nil, err
		}
		var deleted []KeyHints
		for _, base := range bases {
			if version, isListed := differences[base.Key]; !isListed {
				deleted = append(deleted, forceKey(base.Key))
			} else if bucket.IsSameVersion(version, &model.ObjectRef{Version: base.Version, ETag: base.ETag}) {
				delete(differences, base.Key)
				// All directory markers have one ETag, so only a HEAD tells whether this one was overwritten.
				if base.Version == bucket.NullVersion && strings.HasSuffix(base.Key, "/") {
					deleted = append(deleted, KeyHints{base.Key, Hints{HasOtherEvent: true}})
				}
			}
			request.After = base.Key
		}
		deleted = slices.DeleteFunc(deleted, func(key KeyHints) bool { return r.Engine.isBeingDeleted(ctx, key.Key) })
		if len(bases) < request.Limit {
			historyByKey := extractHistories(page, differences)
			for _, key := range slices.Sorted(maps.Keys(differences)) {
				deleted = append(deleted, KeyHints{
					key, Hints{IsForced: true, ListedETag: differences[key].ETag, History: historyByKey[key]},
				})
			}
			return deleted, nil
		}
		if err := r.ImportKeys(ctx, deleted); err != nil {
			return nil, err
		}
	}
}

// isBeingDeleted reports whether the gateway's own delete explains the absence of key. An import would
// wait for the outcome of that delete, which after a failover takes bucket.WriteLifetime.
func (e *Engine) isBeingDeleted(ctx context.Context, key string) bool {
	reply, err := e.getRecord(ctx, key)
	return err == nil && reply.Record.Intent != nil && reply.Record.Intent.IsDelete()
}

func (r *Repair) repairSubdirectories(ctx context.Context, parent string, prefixes []string) error {
	missing, err := r.selectMissingPrefixes(ctx, prefixes)
	if err == nil {
		missing, err = r.Engine.selectLivePrefixes(ctx, parent, missing)
	}
	for ; err == nil && len(missing) > 0; missing = missing[1:] {
		if r.Throttle != nil {
			err = r.ComparePrefix(ctx, missing[0])
			continue
		}
		var keys []KeyHints
		if keys, err = r.Engine.listFirstKeys(ctx, missing[0], probeKeyCount); err == nil {
			err = r.ImportKeys(ctx, keys)
		}
	}
	return err
}

// suspectFinder finds the noncurrent versions that a conditional write can have shadowed: multipart
// uploads, versions with the ETag of an older one and, with canReorder, those that can have overlapped the next write.
type suspectFinder struct {
	canReorder bool
	key        string
	// newerTime is the write time of the previous item of the listing.
	newerTime time.Time
	// newerVersions holds the oldest noncurrent version seen so far with each ETag.
	newerVersions map[string]model.VersionID
}

func (r *Repair) newSuspectFinder() *suspectFinder {
	return &suspectFinder{canReorder: r.Engine.Store.CanReorderWrites()}
}

func (f *suspectFinder) appendSuspects(
	keys []KeyHints, page *bucket.Page, needsAudit func(string, model.VersionID) bool,
) []KeyHints {
	for index := range page.Versions {
		version := &page.Versions[index]
		// It is negative if SeaweedFS lists a version below one that it has replaced.
		gap := f.newerTime.Sub(version.LastModified)
		canOverlap := f.canReorder && gap >= 0 && gap <= bucket.WriteLifetime+namespace.WriteTimeResolution
		if f.newerTime = version.LastModified; version.IsLatest || version.IsDeleteMarker || IsReserved(version.Key) {
			continue
		}
		if version.Key != f.key {
			f.key, f.newerVersions = version.Key, map[string]model.VersionID{}
		}
		suspects := []model.VersionID{f.newerVersions[version.ETag]}
		f.newerVersions[version.ETag] = version.Version
		if canOverlap || isMultipartETag(version.ETag) {
			suspects = append(suspects, version.Version)
		}
		suspects = slices.DeleteFunc(suspects, func(suspect model.VersionID) bool {
			return suspect == "" || !needsAudit(version.Key, suspect)
		})
		if len(suspects) > 0 {
			keys = append(keys, KeyHints{version.Key, Hints{Created: suspects}})
		}
	}
	return keys
}

// VisitKeys calls visit for each current object below prefix, up to concurrency at a time.
func (e *Engine) VisitKeys(
	ctx context.Context, prefix string, concurrency int, visit func(context.Context, string) error,
) error {
	var visitErr error
	err := e.visitObjectPages(ctx, bucket.ListRequest{Prefix: prefix}, func(page *bucket.Page) bool {
		visitErr = e.runConcurrently(ctx, len(page.Versions), concurrency, func(ctx context.Context, index int) error {
			return visit(ctx, page.Versions[index].Key)
		})
		return visitErr == nil
	})
	return cmp.Or(err, visitErr)
}

// IsOrphan reports whether key has a base but no entry, which means that its deletion is pending.
func (e *Engine) IsOrphan(ctx context.Context, key string) (bool, error) {
	reply, err := e.getRecord(ctx, key)
	if err != nil || !reply.Record.Base.Exists() {
		return false, err
	}
	source, err := e.readSource(ctx, key, 0)
	return err == nil && source.File.Inode == 0, err
}
