package engine

import (
	"context"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A new cluster gives an object without permissions those of the nearest marker. So a marker with other permissions is
// exported only once the bucket has those of the entries that it would expose.

const (
	// pendingExportTimeout bounds the wait of one attempt, which occupies a worker that those exports can need.
	pendingExportTimeout      = 2 * time.Second
	pendingExportPollInterval = 25 * time.Millisecond
	maxPendingExportCount     = 4096
)

// pendingExport is an entry whose permissions reach the bucket with the export of its change.
type pendingExport struct {
	file   model.FileRef
	change uint64
}

type pendingExports struct {
	mutex       sync.Mutex
	exports     []pendingExport
	isTruncated bool
}

func (p *pendingExports) addExport(export pendingExport) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.exports) == maxPendingExportCount {
		p.isTruncated = true
		return
	}
	p.exports = append(p.exports, export)
}

// protectEntriesOfMarker precedes the export of source. It does nothing unless that changes a marker's permissions.
func (e *Engine) protectEntriesOfMarker(ctx context.Context, source *namespace.ExportSource) error {
	stat := &source.Snapshot.Stat
	if stat.Kind != model.KindDirectory || source.Sync.PermissionChange == nil {
		return nil
	}
	return e.ProtectEntries(ctx, source.File.Location.Directory, stat.Attributes)
}

// ProtectEntries returns once the bucket has the permissions of each imported entry that would be exposed if it
// inherited from permissions in directory id. It waits for no worker of a key.
func (e *Engine) ProtectEntries(ctx context.Context, id model.InodeID, permissions model.Attributes) error {
	if e.Permissions == nil {
		return nil
	}
	check := &PermissionCheck{Engine: e, IsLocal: true, OnlyExposed: true}
	err := check.checkSubtree(ctx, inheritingDirectory{id, e.Defaults.InheritFrom(permissions)})
	exports := check.pending.exports
	for deadline := e.Clock.Now() + pendingExportTimeout; err == nil; {
		exports = slices.DeleteFunc(exports, func(export pendingExport) bool { return e.isExported(ctx, export) })
		if len(exports) == 0 && !check.pending.isTruncated {
			return nil
		}
		if len(exports) == 0 || e.Clock.Now() > deadline {
			return status.Errorf(status.Unavailable,
				"the permissions of a directory wait for the export of entries that they would expose")
		}
		err = e.Clock.Sleep(ctx, pendingExportPollInterval)
	}
	return err
}

// exposesUnexportedChange reports whether d would expose the file entry until the export of its change states its
// permissions. A record cannot have them, because the version had others.
func (d Defaults) exposesUnexportedChange(entry *bucketsync.EntrySummary) bool {
	sync := &entry.Sync
	canLackPermissions := sync.Source != nil && sync.Revision <= entry.Stat.ImportRevision && !sync.HasStatedPermissions
	return canLackPermissions && entry.Stat.Kind != model.KindDirectory && !entry.NeedsMetadata &&
		entry.Change > sync.Change && entry.Stat.Attributes.IsExposedBy(d.File)
}

func makePendingExport(entry *bucketsync.EntrySummary) pendingExport {
	return pendingExport{model.FileRef{Location: entry.Location, Inode: entry.Stat.Inode}, entry.Change}
}

// addPendingMarkers adds the unexported markers of directories, which have their own permissions by now.
func (c *PermissionCheck) addPendingMarkers(ctx context.Context, directories []model.InodeID) error {
	flushedShards := map[statemachine.ShardID]bool{}
	for _, id := range directories {
		directory, err := c.getDirectory(ctx, id)
		if err == nil && !flushedShards[id.Home()] { // A message changes a marker.
			flushedShards[id.Home()] = true
			err = statemachine.FlushOutbox(ctx, c.Caller, directory.Location.Directory.Home(), id.Home())
		}
		var marker *bucketsync.EntrySummary
		if err == nil {
			marker, err = c.GetSummary(ctx, model.Location{Directory: id})
		}
		if IgnoreStale(err) != nil {
			return err
		}
		if marker != nil && marker.Change > marker.Sync.Change {
			c.pending.addExport(makePendingExport(marker))
		}
	}
	return nil
}

// isExported is also true for an entry that has left its name.
func (e *Engine) isExported(ctx context.Context, export pendingExport) bool {
	entry, err := e.GetSummary(ctx, export.file.Location)
	return err == nil && (entry == nil || entry.Stat.Inode != export.file.Inode || entry.Sync.Change >= export.change)
}
