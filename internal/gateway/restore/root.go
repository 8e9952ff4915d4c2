package restore

import (
	"cmp"
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
)

// The versions of reconcile.RootKey serve as the markers of the root directory.

// findRootDefaults returns what a key inherited from the root directory if it was first written at creationTime.
func (r *restorer) findRootDefaults(ctx context.Context, creationTime time.Time) (engine.Defaults, error) {
	history, err := r.listMarkerVersions(ctx, reconcile.RootKey)
	if err != nil {
		return engine.Defaults{}, err
	}
	if len(history) == 0 || history[len(history)-1].IsDeleteMarker {
		return r.Syncer.FindDefaults(ctx, "")
	}
	atCreation, err := r.findVersionAt(ctx, reconcile.RootKey, creationTime)
	atRequest, requestErr := r.findVersionAt(ctx, reconcile.RootKey, r.request.Time)
	// The oldest version has the permissions from before the first change.
	version, defaults := cmp.Or(atCreation, atRequest, new(history[len(history)-1])), r.Syncer.GetDefaults()
	if err := cmp.Or(err, requestErr, r.FetchMetadata(ctx, version)); err != nil || version.Refusal != nil {
		return defaults, cmp.Or(err, version.Refusal)
	}
	_, attributes := version.GetAttributes(defaults.Directory)
	return defaults.InheritFrom(attributes), nil
}

// restoreRoot gives the root directory the permissions that it had at the requested time.
func (r *restorer) restoreRoot(ctx context.Context) error {
	defaults, err := r.findRootDefaults(ctx, r.request.Time)
	if err != nil {
		return err
	}
	root, err := r.Resolver.LookupName(ctx, model.RootRef.Location)
	if err != nil || root.PermissionSource != model.PermissionsOwn ||
		root.Attributes.GetPermissions() == defaults.Directory {
		return err
	}
	if r.reply.Keys = append(r.reply.Keys, RestoredKey{Key: "/", Time: r.request.Time}); r.request.IsDryRun {
		return nil
	}
	return r.Syncer.SetRootPermissions(ctx, defaults.Directory)
}
