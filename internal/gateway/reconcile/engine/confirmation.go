package engine

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// confirmedSizes are the sizes of the PUTs at the ends of whose race windows a save is confirmed.
var confirmedSizes = [...]uint64{256 << 10, 3 << 20, 8 << 20}

func (w RaceWindow) listConfirmationAges() (ages []time.Duration) {
	for _, size := range confirmedSizes {
		ages = append(ages, w.getDuration(size))
	}
	return ages
}

// UploadLister is implemented by bucket.Client.
type UploadLister interface {
	HasUploads(ctx context.Context, key string) (bool, error)
}

// CheckSave observes whether the export of save is still current. If not, it passes the key to importKeys.
// A failed request proves nothing, so its result only postpones the check.
func (e *Engine) CheckSave(ctx context.Context, save keytable.DueSave, uploads UploadLister, importKeys Importer) keytable.Confirmation {
	confirmation := keytable.Confirmation{Key: save.Key, Version: save.Version}
	if save.NeedsUploadListing && e.Store.RanksUploadsByStart() { // An upload that completes before this listing is current at the HEAD.
		hasUploads, err := uploads.HasUploads(ctx, save.Key)
		confirmation.HasNoUploads = err == nil && !hasUploads
	}
	confirmation.Uptime = int64(e.Clock.Now())
	current, err := e.Store.Head(ctx, save.Key, "")
	confirmation.IsCurrent, confirmation.StoreTime = err == nil && current.Version == save.Version, e.Store.GetTime().UnixNano()
	if !confirmation.IsCurrent {
		_ = importKeys(ctx, []KeyHints{forceKey(save.Key)}) // The next check repeats it.
	}
	return confirmation
}

// CommitConfirmations stores results of CheckSave for keys of shard.
func (e *Engine) CommitConfirmations(ctx context.Context, shard statemachine.ShardID, confirmations []keytable.Confirmation) error {
	_, err := keytable.ConfirmSaves.Call(ctx, e.Caller, shard, &keytable.ConfirmationBatch{Confirmations: confirmations, Ages: e.RaceWindow.listConfirmationAges()})
	return err
}
