package objects

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

// GetSelector returns the selector that names the version s.
func (s *Summary) GetSelector() Selector {
	if s.IsNull {
		return NullVersion
	}
	return Selector(s.Rank)
}

func getVersion(view *statemachine.View, request *GetRequest) GetResponse {
	version := findVersion(view, &request.Name, request.Selector)
	if (version == nil || version == request.Name.Base) && isMisrouted(view, &request.Name) {
		return GetResponse{IsMisrouted: true}
	}
	if version != nil && version.Content.BodyID != 0 && request.WithBody {
		version.Content = Content{Inline: view.Get(kv.MakeKey(tableBodies, version.Content.BodyID))}
	}
	return GetResponse{Version: version}
}

// findVersion returns the selected object version or delete marker, or nil.
func findVersion(reader kv.Reader, name *Name, selector Selector) *Version {
	var version *Version
	switch selector {
	case CurrentVersion:
		if version = getStoredOrBase(reader, name, name.makeKey(tableCurrent)); version == nil {
			version = findNewest(reader, name)
		}
	case NullVersion:
		rank := Rank(kv.GetUint64(reader, name.makeKey(tableNullRanks)))
		version = getStoredOrBase(reader, name, name.makeVersionKey(rank))
	default:
		version = kv.GetRecord[Version](reader, name.makeVersionKey(Rank(selector)))
	}
	if version != nil && version.Summary.Kind == Erased {
		return nil
	}
	return version
}

func getStoredOrBase(reader kv.Reader, name *Name, key []byte) *Version {
	if version := kv.GetRecord[Version](reader, key); version != nil {
		return version
	}
	return name.Base
}

// findNewest returns the stored record of name with the highest rank, or nil.
func findNewest(reader kv.Reader, name *Name) (newest *Version) {
	kv.ScanPrefix(reader, append(name.makeKey(tableVersions), 0), func(_, value []byte) bool {
		newest = kv.DecodeRecord[Version](value)
		return false
	})
	return newest
}

// checkCondition evaluates the condition of mutation against the current version.
func checkCondition(reader kv.Reader, mutation *Mutation) s3error.Code {
	condition := mutation.Condition
	if condition == (Condition{}) {
		return ""
	}
	current := getStoredOrBase(reader, &mutation.Name, mutation.Name.makeKey(tableCurrent))
	exists := current != nil && current.Summary.Kind == Object
	switch {
	case condition.IfAbsent && exists:
		return s3error.PreconditionFailed
	case condition.IfMatch == "":
		return ""
	case !exists:
		return s3error.NoSuchKey
	case condition.IfMatch != "*" && condition.IfMatch != current.Summary.ETag:
		return s3error.PreconditionFailed
	}
	return ""
}

func (w *writer) putObject(mutation *Mutation) Result {
	if code := checkCondition(w.txn, mutation); code != "" {
		return Result{Code: code}
	}
	version := mutation.Version
	version.Summary.Modified = w.txn.Time
	w.retainContent(&version.Content)
	w.addNewest(mutation, version)
	w.addEvent(mutation, mutation.Event, version.Summary)
	splitIfLarge(w.txn, &mutation.Name, version.Summary.Rank)
	return Result{Summary: version.Summary}
}

// addNewest gives version the highest rank. Without versioning it replaces the null version.
func (w *writer) addNewest(mutation *Mutation, version *Version) {
	name := &mutation.Name
	version.Summary.Rank = w.allocateRank()
	version.Summary.IsNull = mutation.Versioning != VersioningEnabled
	if version.Summary.IsNull {
		if previous := findVersion(w.txn, name, NullVersion); previous != nil {
			w.removeFromHistory(name, previous)
		}
		kv.SetUint64(w.txn, name.makeKey(tableNullRanks), uint64(version.Summary.Rank))
	}
	w.storeVersion(name, version, true)
}

func (w *writer) storeVersion(name *Name, version *Version, isNewest bool) {
	encoded := wire.Encode(version)
	w.txn.Set(name.makeVersionKey(version.Summary.Rank), encoded)
	switch {
	case !isNewest:
	case version.Summary.Kind == Object || name.Base != nil:
		w.txn.Set(name.makeKey(tableCurrent), encoded)
	default:
		w.txn.Delete(name.makeKey(tableCurrent))
	}
}

// removeFromHistory deletes version permanently. The caller updates tableCurrent.
func (w *writer) removeFromHistory(name *Name, version *Version) {
	if version.Summary.Rank == 0 {
		kv.SetRecord(w.txn, name.makeVersionKey(0), &Version{Summary: Summary{Kind: Erased}})
		return
	}
	w.releaseContent(&version.Content)
	w.txn.Delete(name.makeVersionKey(version.Summary.Rank))
	if version.Summary.IsNull {
		w.txn.Delete(name.makeKey(tableNullRanks))
	}
}

func (w *writer) deleteObject(mutation *Mutation) Result {
	if code := checkCondition(w.txn, mutation); code != "" {
		return Result{Code: code}
	}
	if mutation.Selector == CurrentVersion && mutation.Versioning != Unversioned {
		marker := &Version{Summary: Summary{Kind: DeleteMarker, Modified: w.txn.Time}}
		w.addNewest(mutation, marker)
		w.addEvent(mutation, DeleteMarkerCreated, marker.Summary)
		return Result{Summary: marker.Summary}
	}

	name := &mutation.Name
	version := findVersion(w.txn, name, mutation.Selector)
	if version == nil {
		return Result{}
	}
	w.removeFromHistory(name, version)
	if newest := findNewest(w.txn, name); newest != nil {
		w.storeVersion(name, newest, true)
	} else {
		w.txn.Delete(name.makeKey(tableCurrent))
	}
	w.addEvent(mutation, Removed, version.Summary)
	return Result{Summary: version.Summary}
}

func (w *writer) setTags(mutation *Mutation) Result {
	found := findVersion(w.txn, &mutation.Name, mutation.Selector)
	if code := CheckIsObject(found, mutation.Selector); code != "" {
		return Result{Code: code}
	}
	version := *found
	version.Tags = mutation.Version.Tags
	w.storeVersion(&mutation.Name, &version, !hasNewerVersion(w.txn, &mutation.Name, version.Summary.Rank))
	return Result{Summary: version.Summary}
}

// CheckIsObject returns the error code for a request whose selector found version, which may be
// nil. The code is empty if version is an object.
func CheckIsObject(version *Version, selector Selector) s3error.Code {
	switch {
	case version != nil && version.Summary.Kind == Object:
		return ""
	case selector == CurrentVersion:
		return s3error.NoSuchKey
	case version == nil:
		return s3error.NoSuchVersion
	}
	return s3error.MethodNotAllowed
}

func hasNewerVersion(reader kv.Reader, name *Name, rank Rank) bool {
	newest := findNewest(reader, name)
	return newest != nil && newest.Summary.Rank > rank
}

// hasMissingChunk reports whether a chunk of this shard was collected before content could retain it.
func hasMissingChunk(txn *statemachine.Txn, content *Content) bool {
	return slices.ContainsFunc(content.Extents, func(extent Extent) bool {
		return chunkref.Check(txn, extent.Chunk) != nil
	})
}

// retainContent stores an inline body and adds a reference to each chunk. Body ids increase, so
// the storage engine appends bodies and does not rewrite them in compactions.
func (w *writer) retainContent(content *Content) {
	if len(content.Inline) > 0 {
		content.BodyID = uint64(w.allocateRank())
		w.txn.Set(kv.MakeKey(tableBodies, content.BodyID), content.Inline)
		content.Inline = nil
	}
	for _, extent := range content.Extents {
		retainChunk(w.txn, extent.Chunk)
	}
}

func (w *writer) releaseContent(content *Content) {
	if content.BodyID != 0 {
		w.txn.Delete(kv.MakeKey(tableBodies, content.BodyID))
	}
	for _, extent := range content.Extents {
		releaseChunk(w.txn, extent.Chunk)
	}
}

func makeChunkKey(ref chunkref.Ref) []byte { return append([]byte{tableChunkUses}, ref.ID[:]...) }

// retainChunk counts a use of ref. All uses on a shard share one reference, because many objects
// share a pack and each reference is a message to the pack's shard.
func retainChunk(txn *statemachine.Txn, ref chunkref.Ref) {
	if kv.Increment(txn, makeChunkKey(ref)) == 1 {
		chunkref.Retain(txn, ref)
	}
}

func releaseChunk(txn *statemachine.Txn, ref chunkref.Ref) {
	key := makeChunkKey(ref)
	if useCount := kv.GetUint64(txn, key); useCount > 1 {
		kv.SetUint64(txn, key, useCount-1)
		return
	}
	txn.Delete(key)
	chunkref.Release(txn, ref)
}
