package engine

import (
	"context"
	"log/slog"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// applyOverriddenDelete follows the export of source as version of key, under If-Match. If the store let that condition pass on a
// deleted key, the file becomes a conflict copy, whose export releases key. After a failure the file keeps its name.
func (e *Engine) applyOverriddenDelete(ctx context.Context, key string, source *namespace.ExportSource, version keytable.Version) {
	if e.Store.IfMatchNeedsObject() || source.File.Inode == 0 || strings.HasSuffix(key, "/") {
		return
	}
	var history []historyItem
	err := e.Store.ScanHistory(ctx, key, func(item *bucket.Version) bool {
		history = append(history, historyItem{Version: keytable.NewVersion(&item.ObjectRef), isMarker: item.IsDeleteMarker})
		return len(history) < 2
	})
	if len(history) == 2 && history[0].ID == version.ID && history[1].isMarker {
		request := &namespace.DeletedVersions{File: source.File, Objects: []model.ObjectRef{*version.MakeRef(key)}}
		if previous := source.Sync.Source; previous != nil { // The result of the export can be in transit.
			request.Objects = append(request.Objects, *previous)
		}
		_, err = bucketsync.DropMovedFile.Call(ctx, e.Caller, source.File.Location.Directory.Home(), request)
	}
	if err != nil && ctx.Err() == nil {
		slog.Warn("an export was not checked for a delete that it has overridden", "key", key, "error", err)
	}
}
