package engine

import (
	"context"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// One listing without a delimiter shows whether a name is a file or a directory, whether that has a marker, and every
// key of a small one. So the first read of a document takes that listing, and then its HEAD beside its GET. See
// journal/decisions/cold-reads.md.

// discoveredVersionCount bounds the rows that a lookup imports for other names than its own.
const discoveredVersionCount = 128

// canDiscover is false for a store that differs from Amazon S3. Its listings can omit a key beside a prefix, or need a
// request for each directory.
func (e *Engine) canDiscover() bool { return !e.Store.CanReorderWrites() }

// discovery is a listing of the keys that start with a name.
type discovery struct {
	page *bucket.Page
	// prefix is that of the directory with the name.
	prefix string
	// startTime is on Engine.Clock.
	startTime time.Duration
}

func (e *Engine) listKeysOfName(ctx context.Context, keyPrefix, prefix string) (found *discovery, err error) {
	found = &discovery{prefix: prefix, startTime: e.Clock.Now()}
	found.page, err = e.Store.ListVersions(ctx, bucket.VersionsRequest{Prefix: keyPrefix, Limit: discoveredVersionCount})
	return found, err
}

// isComplete reports whether d has each key below its prefix.
func (d *discovery) isComplete() bool {
	if !d.page.IsTruncated {
		return true
	}
	versions := d.page.Versions
	if len(versions) == 0 {
		return false
	}
	lastKey := versions[len(versions)-1].Key
	return lastKey > d.prefix && !strings.HasPrefix(lastKey, d.prefix)
}

// selectDirectoryPage returns what a listing of the directory with a delimiter would have.
func (d *discovery) selectDirectoryPage() *bucket.Page {
	page := &bucket.Page{}
	for _, version := range d.page.Versions {
		suffix, isBelow := strings.CutPrefix(version.Key, d.prefix)
		switch component, _, isNested := strings.Cut(suffix, "/"); {
		case !isBelow:
		case !isNested:
			page.Versions = append(page.Versions, version)
		case isCurrentObject(&version):
			page.Prefixes = append(page.Prefixes, d.prefix+component+"/")
		}
	}
	page.Prefixes = slices.Compact(page.Prefixes)
	return page
}

func (d *discovery) hasCurrentObject() bool {
	return slices.ContainsFunc(d.page.Versions, func(version bucket.Version) bool {
		return strings.HasPrefix(version.Key, d.prefix) && isCurrentObject(&version)
	})
}

// discoverName is probeName for a name in parent, which is unlisted and covers events. It reports
// whether the name is only a directory, so that key needs no import.
func (e *Engine) discoverName(
	ctx context.Context, parent model.InodeID, key string, hints *Hints,
) (isOnlyDirectory bool, _ error) {
	found, err := e.listKeysOfName(ctx, key, key+"/")
	if err != nil {
		return false, err
	}
	hasOwnKey := describeOwnKey(found.page, key, hints)
	if !found.hasCurrentObject() {
		if hasOwnKey && isCurrentObject(&found.page.Versions[0]) {
			e.prefetchForReader(ctx, &found.page.Versions[0].ObjectRef)
		}
		if found.isComplete() {
			return false, nil
		}
		return false, e.probeSubdirectory(ctx, parent, found.prefix)
	}
	// An event below the prefix would have created the directory. So if this command creates it, and with coverage,
	// each key that the listing lacks still has its event to come.
	defaults, isFinal, err := e.findDefaults(ctx, found.prefix, e.LookupName)
	if err != nil {
		return false, err
	}
	ids, err := e.addSubdirectories(ctx, []bucketsync.Subdirectory{{
		Parent: parent, Prefix: found.prefix, Attributes: &defaults.Directory, NeedsMetadata: !isFinal,
		StartsListing: found.isComplete(),
	}}, true)
	switch {
	case err != nil:
		return false, err
	case ids[0] == 0:
		return false, e.probeSubdirectory(ctx, parent, found.prefix)
	case found.isComplete():
		err = e.applyDiscovery(ctx, ids[0], found)
	}
	return !hasOwnKey, err
}

// discoverDirectory lists the directory of entry if it is small. That replaces the HEAD of a marker that does not
// exist, and the requests of the next lookup.
func (e *Engine) discoverDirectory(ctx context.Context, entry *bucketsync.EntrySummary) error {
	if !entry.NeedsMetadata || entry.Sync.IsUnreadable || !e.canDiscover() {
		return nil
	}
	directory, err := e.getDirectory(ctx, entry.Stat.Inode)
	if err != nil || directory.Listed || directory.Covers(namespace.CoverageEvents) {
		return IgnoreStale(err)
	}
	err = e.extendCoverage(ctx, directory, namespace.CoverageEvents)
	if err != nil {
		return err
	}
	found, err := e.listKeysOfName(ctx, directory.Prefix, directory.Prefix)
	if err != nil || !found.isComplete() {
		return err
	}
	return e.applyDiscovery(ctx, directory.ID, found)
}

// applyDiscovery makes directory id listed, unless found has become too old for that.
func (e *Engine) applyDiscovery(ctx context.Context, id model.InodeID, found *discovery) error {
	// A query before the listing would make the lookup of any name depend on another shard. At most one generation
	// has begun since.
	generation, err := e.getGeneration(ctx, id.Home())
	if err != nil || e.Clock.Now()-found.startTime > generationLifetime {
		return err
	}
	return IgnoreStale(e.applyDirectoryPage(ctx, id, found.selectDirectoryPage(), max(generation, 1)-1))
}

// prefetchForReader starts the download of object beside its HEAD, if ctx is that of an open.
func (e *Engine) prefetchForReader(ctx context.Context, object *model.ObjectRef) {
	if e.PrefetchForReader != nil && object != nil {
		e.PrefetchForReader(ctx, object)
	}
}
