package engine_test

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
)

// recordHandledVersions is engine.Engine.RecordHandled. The result outlasts each term, which drops the most events.
func (w *world) recordHandledVersions(key string, versions ...model.VersionID) {
	for _, version := range versions {
		if version != bucket.NullVersion && !w.forgetsVersions {
			w.handledVersions = append(w.handledVersions, model.ObjectRef{Key: key, Version: version})
		}
	}
}

// isHandled reports whether a gateway can acknowledge event without any work.
func (w *world) isHandled(event engine.KeyHints) bool {
	hints := &event.Hints
	isUnhandled := func(version model.VersionID) bool {
		return !slices.Contains(w.handledVersions, model.ObjectRef{Key: event.Key, Version: version})
	}
	return !hints.HasOtherEvent && !hints.IsForced && !hints.NeedsExport &&
		!slices.ContainsFunc(slices.Concat(hints.Created, hints.Markers), isUnhandled)
}
