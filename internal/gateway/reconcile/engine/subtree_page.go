package engine

import (
	"context"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// pageDirectory is a directory that has keys in one page, directly or below it.
type pageDirectory struct {
	prefix  string
	parent  *pageDirectory
	depth   int
	listing bucketsync.Listing
}

// pageTree holds the directories of one page.
type pageTree struct {
	byPrefix map[string]*pageDirectory
	byDepth  [][]*pageDirectory
}

func (t *pageTree) addDirectory(directory *pageDirectory) *pageDirectory {
	if directory.depth == len(t.byDepth) {
		t.byDepth = append(t.byDepth, nil)
	}
	t.byPrefix[directory.prefix] = directory
	t.byDepth[directory.depth] = append(t.byDepth[directory.depth], directory)
	return directory
}

func (t *pageTree) getOrAddDirectory(prefix string) *pageDirectory {
	if directory := t.byPrefix[prefix]; directory != nil {
		return directory
	}
	parentPrefix, _ := keymap.SplitKey(prefix[:len(prefix)-1])
	parent := t.getOrAddDirectory(parentPrefix)
	return t.addDirectory(&pageDirectory{prefix: prefix, parent: parent, depth: parent.depth + 1})
}

// importPage imports the keys of page that are in covered. A directory with no keys outside that
// range becomes listed in the same command.
func (r *rangeImport) importPage(
	ctx context.Context, page *bucket.Page, covered bucketsync.KeyRange, generations []uint64,
) error {
	tree, keyCount := pageTree{byPrefix: map[string]*pageDirectory{}}, uint64(0)
	tree.addDirectory(&pageDirectory{prefix: r.root.Prefix, listing: bucketsync.Listing{Directory: r.root.ID}})
	maxKeyLength := 0
	for index := range page.Versions {
		if version := &page.Versions[index]; isCurrentObject(version) && version.Key <= covered.Last {
			prefix, _ := keymap.SplitKey(version.Key)
			listing := &tree.getOrAddDirectory(prefix).listing
			listing.Objects = append(listing.Objects, makeListedObject(page, index))
			keyCount, maxKeyLength = keyCount+1, max(maxKeyLength, len(version.Key))
		}
	}
	for index := range page.Versions {
		if version := &page.Versions[index]; isDeletedMarker(version) && tree.byPrefix[version.Key] != nil {
			tree.byPrefix[version.Key].listing.HasDeletedMarker = true
		}
	}
	var listings []bucketsync.Listing
	for _, level := range tree.byDepth {
		if err := r.createLevel(ctx, level); err != nil {
			return err
		}
		for _, directory := range level {
			listing := directory.listing
			if listing.Directory == 0 {
				continue
			}
			if strings.HasPrefix(covered.After, directory.prefix) || strings.HasPrefix(covered.Last, directory.prefix) {
				r.mutex.Lock()
				r.spanning[listing.Directory] = struct{}{}
				r.mutex.Unlock()
			} else {
				listing.Coverage, listing.IsLast = namespace.CoverageAll, true
			}
			if listing.IsLast || len(listing.Objects) > 0 || listing.HasDeletedMarker {
				listings = append(listings, listing)
			}
		}
	}
	if err := r.applyLeavesFirst(ctx, &tree, listings, generations); err != nil {
		return err
	}
	r.recordPage(keyCount, maxKeyLength)
	return nil
}

// applyLeavesFirst completes a directory that has subdirectories only after their keys are imported,
// because it can be renamed from then on.
func (r *rangeImport) applyLeavesFirst(
	ctx context.Context, tree *pageTree, listings []bucketsync.Listing, generations []uint64,
) error {
	hasSubdirectory := map[model.InodeID]bool{}
	for _, directory := range tree.byPrefix {
		if directory.parent != nil {
			hasSubdirectory[directory.parent.listing.Directory] = true
		}
	}
	var parents []bucketsync.Listing
	for index := range listings {
		if listing := &listings[index]; listing.IsLast && hasSubdirectory[listing.Directory] {
			parents = append(parents, makeCompleteListing(listing.Directory))
			listing.Coverage, listing.IsLast = 0, false
		}
	}
	if err := r.applyListingsByShard(ctx, listings, generations); err != nil {
		return err
	}
	return r.applyListingsByShard(ctx, parents, generations)
}

// createLevel sets the ids of directories of one depth. The id stays 0 where the namespace knows
// that the directory is absent.
func (r *rangeImport) createLevel(ctx context.Context, level []*pageDirectory) error {
	var children []*pageDirectory
	for _, directory := range level {
		if directory.parent != nil && directory.parent.listing.Directory != 0 {
			children = append(children, directory)
		}
	}
	getShard := func(child **pageDirectory) statemachine.ShardID { return (*child).parent.listing.Directory.Home() }
	return runByShard(ctx, r.engine, children, getShard, func(ctx context.Context, group []*pageDirectory) error {
		subdirectories := make([]bucketsync.Subdirectory, len(group))
		for index, child := range group {
			subdirectories[index] = bucketsync.Subdirectory{Parent: child.parent.listing.Directory, Prefix: child.prefix}
		}
		ids, err := r.engine.addSubdirectories(ctx, subdirectories, true)
		for index, id := range ids {
			group[index].listing.Directory = id
		}
		return err
	})
}

func (r *rangeImport) applyListingsByShard(
	ctx context.Context, listings []bucketsync.Listing, generations []uint64,
) error {
	getShard := func(listing *bucketsync.Listing) statemachine.ShardID { return listing.Directory.Home() }
	return runByShard(ctx, r.engine, listings, getShard, func(ctx context.Context, group []bucketsync.Listing) error {
		return r.engine.applyListings(ctx, generations[getShard(&group[0])], group...)
	})
}

// runByShard calls run concurrently with the items of each shard.
func runByShard[Item any](
	ctx context.Context, e *Engine, items []Item, getShard func(*Item) statemachine.ShardID,
	run func(context.Context, []Item) error,
) error {
	var groups [][]Item
	keytable.GroupByShard(items, getShard, func(_ statemachine.ShardID, group []Item) { groups = append(groups, group) })
	return e.runConcurrently(ctx, len(groups), subtreeConcurrency, func(ctx context.Context, index int) error {
		return run(ctx, groups[index])
	})
}
