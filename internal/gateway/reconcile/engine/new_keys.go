package engine

import (
	"context"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

// A key without a record is imported from its event, with no request to the bucket. That needs no order of events: any
// other event of the key finds a record, and then asks the bucket. An earlier event of a later delete has left either
// a tombstone or a mark in SkippedDeletes. See journal/decisions/imports-from-events.md.

// newKeyConcurrency bounds the lookups of directories that are not cached.
const newKeyConcurrency = 8

// describesFile reports whether h is the event of one version of a file that ranks by its commit.
func (h *Hints) describesFile(key string) bool {
	return h.Trusted != nil && len(h.Created) == 1 && len(h.Markers) == 0 && !h.HasOtherEvent && !h.IsForced &&
		!h.NeedsExport && h.Created[0] != bucket.NullVersion && !isMultipartETag(h.Trusted.ETag) &&
		!strings.HasSuffix(key, "/")
}

// NewKeys is the part of some hints that needs no request to the bucket.
type NewKeys struct {
	// Indexes has the index in those hints of each key of batch.
	Indexes []int
	batch   bucketsync.NewKeyBatch
}

// SelectNewKeys examines keys, which are on shard. It needs no serialization with the procedures of those keys.
func (e *Engine) SelectNewKeys(ctx context.Context, shard statemachine.ShardID, keys []KeyHints) (*NewKeys, error) {
	candidates := make([]bucketsync.NewKey, len(keys))
	err := e.runConcurrently(ctx, len(keys), newKeyConcurrency, func(ctx context.Context, index int) error {
		return e.describeNewKey(ctx, &keys[index], &candidates[index])
	})
	selected := &NewKeys{batch: bucketsync.NewKeyBatch{Keys: candidates}}
	for index := range keys {
		selected.Indexes = append(selected.Indexes, index)
	}
	selected.filterKeys(func(index int) bool { return candidates[index].Directory.Home() == shard })
	if err != nil || len(selected.Indexes) == 0 {
		return selected, err
	}
	results, err := bucketsync.SelectNewKeys.Call(ctx, e.Caller, shard, &selected.batch)
	if err != nil {
		return nil, err
	}
	storeTime := e.Store.GetTime().UnixNano()
	selected.batch.Generation, selected.batch.StoreTime = results.Generation, storeTime
	selected.filterKeys(func(index int) bool {
		key := &keys[selected.Indexes[index]]
		return results.IsNew[index] && key.Hints.Trusted.WriteTime > e.getTrustedTime(key.Key, results.DeleteBound, storeTime)
	})
	return selected, nil
}

func (n *NewKeys) filterKeys(isKept func(index int) bool) {
	keptCount := 0
	for index := range n.Indexes {
		if isKept(index) {
			n.Indexes[keptCount], n.batch.Keys[keptCount] = n.Indexes[index], n.batch.Keys[index]
			keptCount++
		}
	}
	n.Indexes, n.batch.Keys = n.Indexes[:keptCount], n.batch.Keys[:keptCount]
}

// describeNewKey leaves described empty if key needs a request to the bucket in any case.
func (e *Engine) describeNewKey(ctx context.Context, key *KeyHints, described *bucketsync.NewKey) error {
	if !key.Hints.describesFile(key.Key) {
		return nil
	}
	prefix, component := keymap.SplitKey(key.Key)
	directory, defaults, err := e.findInheritance(ctx, prefix)
	location := model.Location{Directory: directory, Name: keymap.EncodeFileName(component)}
	if err != nil || directory == 0 || e.UsedNames != nil && e.UsedNames.HasName(location) {
		return IgnoreStale(err)
	}
	event := key.Hints.Trusted
	*described = bucketsync.NewKey{
		Key: key.Key, Directory: directory, Permissions: defaults.File,
		Version:   keytable.Version{ID: key.Hints.Created[0], ETag: event.ETag, Size: event.Size},
		WriteTime: time.Unix(0, event.WriteTime).Truncate(namespace.WriteTimeResolution).UnixNano(),
	}
	return nil
}

// findInheritance returns the directory at prefix and its defaults, or 0 if it is absent or those are not final.
func (e *Engine) findInheritance(ctx context.Context, prefix string) (model.InodeID, Defaults, error) {
	if e.LookupName == nil {
		id, err := e.findDirectory(ctx, prefix)
		return id, e.Defaults, err
	}
	var last model.Stat
	lookupName := func(ctx context.Context, location model.Location) (_ model.Stat, err error) {
		last, err = e.LookupName(ctx, location)
		return last, err
	}
	defaults, isFinal, err := e.findDefaults(ctx, prefix, lookupName)
	if !isFinal || last.Kind != model.KindDirectory {
		return 0, defaults, err
	}
	return last.Inode, defaults, err
}

// ImportNewKeys returns once keys have their entries. It removes those from keys that have ceased to be new.
func (e *Engine) ImportNewKeys(ctx context.Context, shard statemachine.ShardID, keys *NewKeys) error {
	finishCommit := e.ComparedDirectories.excludeKeys(shard, keys)
	defer finishCommit()
	if len(keys.Indexes) == 0 {
		return nil
	}
	results, err := bucketsync.ImportNewKeys.Call(ctx, e.Caller, shard, &keys.batch)
	if err != nil {
		return err
	}
	keys.filterKeys(func(index int) bool { return results.IsNew[index] })
	importCount.Add(float64(len(keys.Indexes)))
	unverifiedImportCount.Add(float64(len(keys.Indexes)))
	return nil
}
