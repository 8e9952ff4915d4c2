package recovery

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// A shard that is behind can have outdated permissions for a directory without a current marker. The bucket's history
// decides if it can. Otherwise the directory gets permissions that expose neither candidate, and the report says so.
// See journal/bugs/recovery-changed-inherited-permissions.md.

// markerPlan describes the marker that a recovery writes.
type markerPlan struct {
	permissions model.Attributes
	former      []namespace.FormerPermissions
	// lossCause is set if permissions are only the narrowest candidate.
	lossCause string
}

// restrictTo handles a further candidate for the permissions. origin names where it comes from.
func (m *markerPlan) restrictTo(candidate model.Attributes, origin string) {
	if candidate = candidate.GetPermissions(); candidate == m.permissions {
		return
	}
	common := m.permissions.Intersect(candidate)
	common.Mode = common.Mode&m.permissions.Mode&candidate.Mode | (m.permissions.Mode|candidate.Mode)&syscall.S_ISVTX
	m.lossCause = fmt.Sprintf("the directory had %s and %s %s; it gets %s, which exposes neither",
		formatPermissions(m.permissions), origin, formatPermissions(candidate), formatPermissions(common))
	m.permissions = common
}

func getParentPrefix(prefix string) string {
	parent, _ := keymap.SplitKey(strings.TrimSuffix(prefix, "/"))
	return parent
}

func (s *Server) hasKeyBelow(ctx context.Context, prefix string) (bool, error) {
	page, err := s.Bucket.List(ctx, bucket.ListRequest{Prefix: prefix, Limit: 1})
	if err != nil {
		return true, err
	}
	return len(page.Versions) > 0 || page.IsTruncated, nil
}

func (s *Server) storeDirectoryPermissions(
	ctx context.Context, caller shard.RecoveryCaller, order *permissionOrder,
) error {
	if order.Directory == model.RootDirectory {
		return s.Syncer.StoreFirstRootPermissions(ctx, *order.Inherited)
	}
	// A marker would restore a directory whose keys have all been deleted or moved.
	hasKey, err := s.hasKeyBelow(ctx, order.Prefix)
	if !hasKey || err != nil && !admin.IsKeyRefused(err) {
		return err
	}
	var suspension statemachine.Suspension
	err = readUncleared(ctx, caller.Leader, func(view *statemachine.View) {
		suspension = *statemachine.GetSuspension(view)
	})
	if err != nil {
		return err
	}
	plan := &markerPlan{permissions: *order.Inherited, former: order.FormerPermissions}
	err = ignoreKeyRefusal(s.completeMissingMarker(ctx, plan, order, &suspension))
	if err == nil && plan.lossCause != "" {
		save := RecoveredSave{Key: order.Prefix, LossCause: plan.lossCause}
		err = storeReportRows(ctx, caller, makeExceptionRow("directory "+order.Prefix, save))
	}
	if err != nil {
		return err
	}
	return s.storeKeyPermissions(ctx, caller,
		&unstoredPermissions{key: order.Prefix, permissions: plan.permissions, former: plan.former})
}

// completeMissingMarker corrects plan, which has the permissions of the surviving entry, by what the bucket shows.
func (s *Server) completeMissingMarker(
	ctx context.Context, plan *markerPlan, order *permissionOrder, suspension *statemachine.Suspension,
) error {
	current, err := s.headRecoveredKey(ctx, order.Prefix)
	if err != nil || hasPermissions(current) && current.Version != "" {
		return err
	}
	parent, err := s.Syncer.ReadStoredInheritance(ctx, getParentPrefix(order.Prefix))
	if err != nil {
		return err
	}
	stored, isProven, err := s.findKeptMarkerPermissions(ctx, order.Prefix, current, parent.Current)
	if err != nil {
		return err
	}
	if stored != nil && (suspension.IsBehind || stored.Current == plan.permissions) {
		if isProven { // A later chmod would have given the directory a pending marker.
			plan.permissions, plan.former = stored.Current, engine.MergeFormerPermissions(stored.Former, plan.former)
		} else {
			plan.restrictTo(stored.Current, "a former marker")
		}
		return nil
	}
	if suspension.IsBehind && current.Version == "" && parent.Current != plan.permissions {
		storeTime := time.Unix(0, suspension.LastCommandTime).Add(time.Until(s.Bucket.GetTime()))
		continuity, err := s.Syncer.FindContinuity(ctx, order.Prefix, storeTime.Add(namespace.WriteTimeResolution))
		if err != nil {
			return err
		}
		if continuity != engine.ContinuityProven {
			plan.restrictTo(parent.Current, "can have been created again with")
			return nil
		}
	}
	if order.IsInherited { // Its keys have inherited from the nearest marker above, and not from the directory.
		plan.former = parent.ListUntil(s.Bucket.GetTime())
	}
	return nil
}

// findKeptMarkerPermissions returns what the deleted marker of prefix has left to the directory, or nil. current is the
// current version of that key, and inherited are the permissions that the directory has otherwise.
func (s *Server) findKeptMarkerPermissions(
	ctx context.Context, prefix string, current *bucket.Object, inherited model.Attributes,
) (_ *engine.StoredInheritance, isProven bool, _ error) {
	if current.Version != "" {
		return nil, false, nil
	}
	permissions, isProven, err := s.Syncer.FindDeletedPermissions(ctx, prefix, inherited)
	if permissions == nil {
		return nil, false, err
	}
	if !isProven {
		return &engine.StoredInheritance{Current: *permissions}, false, nil
	}
	stored, err := s.Syncer.ReadStoredInheritance(ctx, prefix)
	if err != nil {
		return nil, false, err
	}
	return &engine.StoredInheritance{Current: *permissions, Former: stored.Former}, true, nil
}

// restrictRemovedMarker handles plan, a pending marker whose key the lost gateways have exported, and which has been
// deleted since.
func (e *entryExporter) restrictRemovedMarker(ctx context.Context, plan *markerPlan, current *bucket.Object) error {
	hasKey, err := e.hasKeyBelow(ctx, e.key)
	if err != nil {
		return err
	}
	if !hasKey {
		plan.lossCause = "the directory is back, although a later change can have removed or renamed it"
		return nil
	}
	parent, err := e.Syncer.ReadStoredInheritance(ctx, getParentPrefix(e.key))
	if err != nil {
		return err
	}
	stored, _, err := e.findKeptMarkerPermissions(ctx, e.key, current, parent.Current)
	if stored != nil {
		plan.restrictTo(stored.Current, "its deleted marker")
	} else if err == nil {
		plan.restrictTo(parent.Current, "can have been created again with")
	}
	return err
}

// listFormerPermissions returns those for the export of source, a marker, over current.
func (e *entryExporter) listFormerPermissions(
	ctx context.Context, source *namespace.ExportSource, current *bucket.Object,
) ([]namespace.FormerPermissions, error) {
	former := e.order.FormerPermissions
	if origin := source.Sync.Source; origin != nil && origin.Key != e.key { // A move gives each key a new time.
		return nil, nil
	}
	if len(former) == 0 || current.Version == "" {
		return former, nil
	}
	stored, err := e.Syncer.ReadMarkerInheritance(ctx, current)
	if stored != nil {
		former = engine.MergeFormerPermissions(stored.Former, former)
	}
	return former, ignoreKeyRefusal(err)
}
