package engine

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// salvageSource follows an export of source that failed with exportErr, a status.DataLoss. If a client
// has deleted a version that holds some of its bytes, it keeps the others and returns errChanged.
func (e *Engine) salvageSource(ctx context.Context, source *namespace.ExportSource, exportErr error) error {
	request, isChecked := &namespace.DeletedVersions{File: source.File}, map[model.ObjectRef]bool{}
	for _, extent := range source.Snapshot.Extents {
		if extent.Object == nil || isChecked[*extent.Object] {
			continue
		}
		isChecked[*extent.Object] = true
		object, err := e.headObject(ctx, extent.Object.Key, extent.Object.Version)
		if err != nil {
			return err
		}
		if object == nil || object.ETag != extent.Object.ETag {
			request.Objects = append(request.Objects, *extent.Object)
		}
	}
	if len(request.Objects) == 0 {
		return exportErr // a missing chunk can return with its node
	}
	if _, err := namespace.SalvageFile.Call(ctx, e.Caller, source.File.Location.Directory.Home(), request); err != nil {
		return err
	}
	return errChanged
}
