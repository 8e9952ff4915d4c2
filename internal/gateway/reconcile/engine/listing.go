package engine

import (
	"context"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// ListDirectory returns once directory id is listed.
func (e *Engine) ListDirectory(ctx context.Context, id model.InodeID) (err error) {
	for isListed := false; !isListed && err == nil; {
		isListed, err = e.ListNextPage(ctx, id)
	}
	return err
}

// ListNextPage continues the first listing of directory id by one page, from where any gateway has left it. The
// directory's events are imported from before the first request, so a key that the listing misses has an event.
func (e *Engine) ListNextPage(ctx context.Context, id model.InodeID) (isListed bool, _ error) {
	directory, err := e.GetCurrentDirectory(ctx, id)
	if err != nil || directory.Listed {
		return err == nil, err
	}
	err = e.extendCoverage(ctx, directory, namespace.CoverageEvents)
	if err != nil {
		return false, err
	}
	generation, err := e.getGeneration(ctx, id.Home())
	if err != nil {
		return false, err
	}
	// A KeyMarker without a VersionMarker skips the key's noncurrent versions.
	query := bucket.VersionsRequest{Prefix: directory.Prefix, Delimiter: "/"}
	if strings.HasPrefix(directory.ListingMarker, directory.Prefix) {
		query.KeyMarker = directory.ListingMarker
	}
	page, err := e.listDirectoryPage(ctx, query)
	if err == nil {
		err = e.applyDirectoryPage(ctx, id, page, generation)
	}
	return err == nil && !page.IsTruncated, err
}

func (e *Engine) applyDirectoryPage(ctx context.Context, id model.InodeID, page *bucket.Page, generation uint64) error {
	if len(page.Prefixes) > 0 {
		subdirectories := make([]bucketsync.Subdirectory, len(page.Prefixes))
		for index, prefix := range page.Prefixes {
			subdirectories[index] = bucketsync.Subdirectory{Parent: id, Prefix: prefix}
		}
		if _, err := e.addSubdirectories(ctx, subdirectories, true); err != nil {
			return err
		}
	}
	listing := bucketsync.Listing{Directory: id, IsLast: !page.IsTruncated, Marker: page.NextKeyMarker}
	if page.IsTruncated {
		listing.NameBound = findNameBound(page)
	}
	for index := range page.Versions {
		if version := &page.Versions[index]; isCurrentObject(version) {
			listing.Objects = append(listing.Objects, makeListedObject(page, index))
		} else if isDeletedMarker(version) {
			listing.HasDeletedMarker = true
		}
	}
	return e.applyListings(ctx, generation, listing)
}

func isCurrentObject(version *bucket.Version) bool {
	return version.IsLatest && !version.IsDeleteMarker && !IsReserved(version.Key)
}

func makeListedObject(page *bucket.Page, index int) bucketsync.ListedObject {
	version := &page.Versions[index]
	_, component := keymap.SplitKey(version.Key)
	return bucketsync.ListedObject{
		Component: component, Version: keytable.NewVersion(&version.ObjectRef), WriteTime: version.LastModified.UnixNano(),
		MayHavePredecessor: !isFirstVersion(page, index),
	}
}

// applyListings runs namespace.ApplyListings for directories that have one home.
func (e *Engine) applyListings(ctx context.Context, generation uint64, listings ...bucketsync.Listing) error {
	batch := &bucketsync.ListingBatch{
		Listings: listings, StoreTime: e.Store.GetTime().UnixNano(), Generation: generation, Attributes: e.Defaults.File,
	}
	_, err := bucketsync.ApplyListings.Call(ctx, e.Caller, listings[0].Directory.Home(), batch)
	return err
}

func (e *Engine) extendCoverage(
	ctx context.Context, directory *namespace.Directory, coverage namespace.Coverage,
) error {
	if directory.Covers(coverage) {
		return nil
	}
	return e.applyListings(ctx, 0, bucketsync.Listing{Directory: directory.ID, Coverage: coverage})
}

func (e *Engine) getGeneration(ctx context.Context, shard statemachine.ShardID) (uint64, error) {
	statistics, err := keytable.GetStatistics.Call(ctx, e.Caller, shard, &wire.Empty{})
	if err != nil {
		return 0, err
	}
	return statistics.Generation, nil
}

// listDirectoryPage returns a page of versions, without the prefixes that hold no current object.
// ListObjectVersions reports those too, and ListObjectsV2 does not.
func (e *Engine) listDirectoryPage(ctx context.Context, query bucket.VersionsRequest) (*bucket.Page, error) {
	page, err := e.Store.ListVersions(ctx, query)
	if err == nil {
		page.Prefixes, err = e.selectLivePrefixes(ctx, query.Prefix, page.Prefixes)
	}
	return page, err
}

// selectLivePrefixes returns those of prefixes that hold a current object. They are sorted and
// directly under parent.
func (e *Engine) selectLivePrefixes(ctx context.Context, parent string, prefixes []string) ([]string, error) {
	if prefixes = slices.DeleteFunc(prefixes, IsReserved); len(prefixes) == 0 {
		return nil, nil
	}
	var live []string
	last := prefixes[len(prefixes)-1]
	query := bucket.ListRequest{Prefix: parent, Delimiter: "/", StartAfter: strings.TrimSuffix(prefixes[0], "/")}
	err := e.visitObjectPages(ctx, query, func(page *bucket.Page) bool {
		isPastLast := len(page.Versions) > 0 && page.Versions[len(page.Versions)-1].Key > last
		for _, prefix := range page.Prefixes {
			if _, isCandidate := slices.BinarySearch(prefixes, prefix); isCandidate {
				live = append(live, prefix)
			}
			isPastLast = isPastLast || prefix >= last
		}
		return !isPastLast
	})
	return live, err
}

func (e *Engine) visitObjectPages(ctx context.Context, query bucket.ListRequest, visit func(*bucket.Page) bool) error {
	for {
		page, err := e.Store.List(ctx, query)
		if err != nil || !visit(page) || !page.IsTruncated {
			return err
		}
		query.ContinuationToken = page.NextContinuationToken
	}
}

// listIfEmpty lists a directory that has no keys, which removes it.
func (e *Engine) listIfEmpty(ctx context.Context, directory *namespace.Directory) error {
	if keys, err := e.listFirstKeys(ctx, directory.Prefix, 1); err != nil || len(keys) > 0 {
		return err
	}
	return e.ListDirectory(ctx, directory.ID)
}
