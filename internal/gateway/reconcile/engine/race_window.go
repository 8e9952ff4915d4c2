package engine

import (
	"cmp"
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// RaceWindow is how long a PUT is assumed to take at most, since the store does not say when one began.
// The zero value disables the check.
type RaceWindow struct{ Fixed, PerMiB time.Duration }

func (w RaceWindow) getDuration(size uint64) time.Duration {
	return w.Fixed + time.Duration(float64(w.PerMiB)*float64(size)/(1<<20)).Truncate(time.Millisecond)
}

// carriesSave reports whether the export of source brings the key bytes that a program saved or renamed there.
func carriesSave(state keyState, source *namespace.ExportSource) bool {
	stat, previous := &source.Snapshot.Stat, source.Sync.Source
	isRenamed := previous != nil && previous.Key != state.Name && state.Record.Mark.Directory != 0
	return stat.Size > 0 && (isRenamed || source.Sync.Revision != stat.Revision)
}

// checkRaceWindow sets the fields of request that keep an exported save if the PUT that replaced it can
// have begun before it. That PUT need not be current, which is nil for an absent key.
func (e *Engine) checkRaceWindow(ctx context.Context, state keyState, current *bucket.Object, request *keytable.Import) error {
	base, save := state.Record.Base, state.Record.Save
	if save == nil || e.RaceWindow == (RaceWindow{}) {
		return nil
	}
	if id, _ := parseExportMetadata(current); id == formatExportID(state.Name, save.Nonce) || current != nil && current.ETag == base.ETag {
		return nil // the object client has read the save, or its bytes remain
	}
	firstVersion := cmp.Or(save.FirstVersion, base.ID)
	history, err := e.readHistory(ctx, state.Name, firstVersion)
	if err != nil {
		return err
	}
	index := findHistoryIndex(history, state.Record.GetCurrent().ID) - 1
	for index >= 0 && history[index].ETag == base.ETag {
		index--
	}
	if index < 0 || history[index].isMarker {
		return nil
	}
	if isMultipartETag(history[index].ETag) && e.Store.RanksUploadsByStart() {
		return nil // it ranks above the export, so it began after it
	}
	export := history[max(findHistoryIndex(history, firstVersion), index+1)]
	leastInterval := save.Delay + history[index].writeTime.Sub(export.writeTime) - namespace.WriteTimeResolution
	request.RaceWindow = e.RaceWindow.getDuration(history[index].Size)
	request.IsRacing = request.IsRacing || max(leastInterval, save.Delay) < request.RaceWindow
	return nil
}
