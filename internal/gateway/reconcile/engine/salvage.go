package engine

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// salvageSource follows an export of source to key that failed with exportErr, a status.DataLoss. If a
// client has deleted a version that holds some of its bytes, it keeps the others and returns errChanged.
func (e *Engine) salvageSource(ctx context.Context, key string, source *namespace.ExportSource, exportErr error) error {
	reply, err := e.getRecord(ctx, key)
	if err != nil {
		return err
	}
	if record := &reply.Record; record.History != nil && record.History.Inode == source.File.Inode && !record.Released &&
		!source.Sync.RefersTo(key, record.Base.ID) {
		return exportErr // the entry has not received the result of its last export, whose version is intact
	}
	request, err := e.findDeletedVersions(ctx, source)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(source.Snapshot.Extents, request.HasExtent) {
		return exportErr // a missing chunk can return with its node
	}
	if _, err := namespace.SalvageFile.Call(ctx, e.Caller, source.File.Location.Directory.Home(), request); err != nil {
		return err
	}
	return errChanged
}

// findDeletedVersions returns the versions that source refers to, and that the bucket no longer has.
func (e *Engine) findDeletedVersions(
	ctx context.Context, source *namespace.ExportSource,
) (*namespace.DeletedVersions, error) {
	deleted := &namespace.DeletedVersions{File: source.File}
	for _, object := range listReferencedVersions(source) {
		found, err := e.headListedObject(ctx, object.Key, object.Version)
		if err != nil {
			return nil, err
		}
		if found == nil || !bucket.IsSameVersion(&found.ObjectRef, &object) {
			deleted.Objects = append(deleted.Objects, object)
		}
	}
	return deleted, nil
}

// listReferencedVersions returns the distinct versions of the extents of source and of its Sync.Source.
func listReferencedVersions(source *namespace.ExportSource) (objects []model.ObjectRef) {
	addObject := func(object *model.ObjectRef) {
		if object != nil && !slices.Contains(objects, *object) {
			objects = append(objects, *object)
		}
	}
	addObject(source.Sync.Source)
	for _, extent := range source.Snapshot.Extents {
		addObject(extent.Object)
	}
	return objects
}
