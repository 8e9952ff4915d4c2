package reconcile

import (
	"context"
	"errors"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// An import and the export of a marker first store the permissions that they would leave exposed. These checks cover
// what the gateways cannot delay: the marker of an object client, and the expiry of a version that no host has read.

const (
	permissionCheckDelay = 100 * time.Millisecond
	permissionRetryDelay = 5 * time.Second
	// markerRestoreDelay is how long the first key of a directory must stay before its deleted marker is written again.
	markerRestoreDelay = 10 * time.Second
	// firstFullCheckDelay keeps frequent elections from preventing the check of all entries.
	firstFullCheckDelay = 10 * time.Minute
	// maxChangedDirectoryCount bounds changedDirectories. The next check of all entries covers the excess.
	maxChangedDirectoryCount = 100_000
)

// changedDirectories holds the directories whose entries a new cluster would give other permissions than before.
type changedDirectories struct {
	mutex   sync.Mutex
	ids     map[model.InodeID]struct{}
	pending trigger
}

func newChangedDirectories() *changedDirectories {
	return &changedDirectories{ids: map[model.InodeID]struct{}{}, pending: make(trigger, 1)}
}

func (d *changedDirectories) addDirectory(id model.InodeID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.ids) < maxChangedDirectoryCount {
		d.ids[id] = struct{}{}
	}
	d.pending.fire()
}

func (d *changedDirectories) takeDirectories() (ids map[model.InodeID]struct{}) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	ids, d.ids = d.ids, map[model.InodeID]struct{}{}
	return ids
}

func (s *Service) checkPermissions(ctx context.Context, id model.InodeID, isLocal bool) error {
	if id == model.RootDirectory {
		if err := s.StoreRootPermissions(ctx); err != nil {
			return err
		}
	}
	return (&engine.PermissionCheck{Engine: s.engine, IsLocal: isLocal, OnlyExposed: true}).CheckTree(ctx, id)
}

// checkChangedDirectories belongs to the node and not to a term, so that a transfer of leadership drops no check.
func (s *Service) checkChangedDirectories(ctx context.Context) {
	delay := permissionCheckDelay
	for s.changedDirectories.pending.wait(ctx) == nil && clock.Sleep(ctx, delay) == nil {
		delay = permissionCheckDelay
		for id := range s.changedDirectories.takeDirectories() {
			if s.checkPermissions(ctx, id, true) != nil {
				s.changedDirectories.addDirectory(id)
				delay = permissionRetryDelay
			}
		}
	}
}

// restoreDeletedMarkers writes the marker of each directory again that a new cluster would otherwise expose.
func (s *Service) restoreDeletedMarkers(ctx context.Context) {
	var previousKeys map[model.InodeID]string
	for s.unmarkedDirectories.pending.wait(ctx) == nil {
		ids, firstKeys := s.unmarkedDirectories.takeDirectories(), map[model.InodeID]string{}
		if clock.Sleep(ctx, markerRestoreDelay) != nil {
			return
		}
		for id := range ids {
			firstKey, err := s.engine.ProtectDirectory(ctx, id, previousKeys[id])
			if err != nil || firstKey != "" {
				firstKeys[id] = firstKey
				s.unmarkedDirectories.addDirectory(id)
			}
		}
		previousKeys = firstKeys
	}
}

// checkAllPermissions runs on the root's shard. It stores kept permissions before the version that has them can expire.
func (t *term) checkAllPermissions(ctx context.Context) error {
	root, err := t.service.engine.GetSummary(ctx, model.RootRef.Location)
	if root != nil && root.Stat.PermissionSource == model.PermissionsOwn {
		err = t.service.StoreRootPermissions(ctx) // The last leader can have crashed before it stored them.
	}
	interval := t.service.config.PermissionCheckInterval
	for delay := min(interval, firstFullCheckDelay); err == nil && clock.Sleep(ctx, delay) == nil; delay = interval {
		err = errors.Join(t.service.checkPermissions(ctx, model.RootDirectory, false),
			t.service.bucket.ProbeEarlierRecords(ctx))
	}
	return err
}

// probeEarlierRecords follows the finalization. If the term ends first, checkAllPermissions does it later.
func (t *term) probeEarlierRecords(ctx context.Context) error {
	err := awaitClusterVersion(ctx, 5)
	if err != nil {
		return err
	}
	return t.service.bucket.ProbeEarlierRecords(ctx)
}
