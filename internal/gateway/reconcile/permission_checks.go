package reconcile

import (
	"context"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// These checks store the permissions whose loss would expose a file, so that a new cluster or a recovery needs
// no earlier drain. See journal/unstored-permissions.md.

const (
	// permissionCheckDelay lets `chmod -R` reach the files of a directory before the check does.
	permissionCheckDelay = 10 * time.Second
	// firstFullCheckDelay keeps frequent elections from preventing the check of all entries.
	firstFullCheckDelay = 10 * time.Minute
	// maxChangedDirectoryCount bounds changedDirectories. The next check of all entries covers the excess.
	maxChangedDirectoryCount = 100_000
	permissionExportTimeout  = time.Minute
)

// changedDirectories holds the directories whose entries a new cluster would give other permissions than before.
type changedDirectories struct {
	mutex sync.Mutex
	// locations has an empty Name for a whole directory.
	locations map[model.Location]struct{}
	pending   trigger
}

func newChangedDirectories() *changedDirectories {
	return &changedDirectories{locations: map[model.Location]struct{}{}, pending: make(trigger, 1)}
}

func (d *changedDirectories) addDirectory(id model.InodeID) {
	d.addLocation(model.Location{Directory: id})
}

func (d *changedDirectories) addLocation(location model.Location) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.locations) < maxChangedDirectoryCount {
		d.locations[location] = struct{}{}
	}
	d.pending.fire()
}

func (d *changedDirectories) takeLocations() (locations map[model.Location]struct{}) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	locations, d.locations = d.locations, map[model.Location]struct{}{}
	return locations
}

func (s *Service) checkPermissions(ctx context.Context, id model.InodeID, isLocal bool) error {
	if id == model.RootDirectory {
		if err := s.StoreRootPermissions(ctx); err != nil {
			return err
		}
	}
	return s.newPermissionCheck(isLocal).CheckTree(ctx, id)
}

func (s *Service) newPermissionCheck(isLocal bool) *engine.PermissionCheck {
	check := &engine.PermissionCheck{Engine: s.engine, IsLocal: isLocal, OnlyExposed: true, AwaitExport: func(ctx context.Context, file model.FileRef) {
		ctx, cancel := context.WithTimeout(ctx, permissionExportTimeout)
		defer cancel()
		_ = s.AwaitExport(ctx, file) // The key stays marked, and is reported if it is stuck.
	}}
	check.StoreArchived = s.newArchivedStorer(func(string) {}) // The next check of all entries repeats a failure.
	return check
}

// checkChangedDirectories belongs to the node and not to a term, so that a transfer of leadership drops no check.
func (s *Service) checkChangedDirectories(ctx context.Context) {
	for s.changedDirectories.pending.wait(ctx) == nil && clock.Sleep(ctx, permissionCheckDelay) == nil {
		for location := range s.changedDirectories.takeLocations() {
			var err error
			if location.Name == "" {
				err = s.checkPermissions(ctx, location.Directory, true)
			} else {
				err = s.newPermissionCheck(true).CheckFile(ctx, location)
			}
			if err != nil {
				s.changedDirectories.addLocation(location)
			}
		}
	}
}

// checkAllPermissions runs on the root's shard. It stores kept permissions before the version that has them can expire.
func (t *term) checkAllPermissions(ctx context.Context) error {
	root, err := t.service.engine.GetSummary(ctx, model.RootRef.Location)
	if root != nil && t.service.engine.Defaults.NeedsProtection(root) && root.Stat.PermissionSource == model.PermissionsOwn {
		err = t.service.StoreFirstRootPermissions(ctx, root.Stat.Attributes) // Cluster version 2 did not store them.
	}
	interval := t.service.config.PermissionCheckInterval
	for delay := min(interval, firstFullCheckDelay); err == nil && clock.Sleep(ctx, delay) == nil; delay = interval {
		err = t.service.checkPermissions(ctx, model.RootDirectory, false)
	}
	return err
}
