package keytable

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// The length limits of the lists in History.
const (
	maxSupersededCount = 4
	maxRecoveredCount  = 4096
)

func (t table) applyTransitions(txn *statemachine.Txn, batch *TransitionBatch) (*TransitionResults, error) {
	results := &TransitionResults{Applied: make([]bool, len(batch.Transitions))}
	generation := getGeneration(txn)
	var imports []Import
	var exports []Export
	var releases []Notice
	for index := range batch.Transitions {
		transition := &batch.Transitions[index]
		key := transition.Key
		record := getRecord(txn, key)
		if transition.HasUpload {
			renewDeletions(txn, key, record)
			results.Applied[index] = true
			continue
		}
		if transition.DirectoryRecord != nil {
			results.Applied[index] = applyDirectoryRecordStep(txn, key, record, transition.DirectoryRecord)
			continue
		}
		isExpired := transition.Import != nil && isObservationExpired(transition.Generation, generation)
		if isExpired || record.Sequence != transition.Sequence || record.Delivery != nil ||
			(record.Intent != nil) != (transition.Outcome != nil) {
			continue
		}
		switch {
		case transition.Import != nil:
			previous := record.Base.ID
			if !t.beginImport(txn, key, record, transition.Import) {
				continue
			}
			releases = record.appendImportRelease(releases, key, previous)
			if record.Delivery != nil {
				imports = append(imports, *transition.Import)
			}
		case transition.Intent != nil:
			if record.Mark == nil {
				continue // a new leader finds intents through their marks
			}
			record.Intent = transition.Intent
			dateReplayedSave(txn, record)
			record.addDisplacedBase()
			record.Sequence++
		case transition.Outcome != nil:
			if transition.Outcome.Nonce != record.Intent.Nonce {
				continue
			}
			if version := record.Intent.ReturnedVersion; version != "" && transition.Outcome.Applied {
				releases = append(releases, Notice{Key: key, Released: version})
			}
			exports = finishWrite(txn, key, record, transition.Outcome, exports)
		case transition.LateWrite != nil:
			adoptLateWrite(txn, key, record, transition.LateWrite)
		case transition.RemovedPointer != "":
			record.removeDisplaced(transition.RemovedPointer)
		case transition.EndsFormerSave:
			record.FormerSave = nil
		default:
			clearMark(txn, key, record, transition.ClearMark)
		}
		putRecord(txn, key, record)
		results.Applied[index] = true
	}
	GroupByShard(imports,
		func(request *Import) statemachine.ShardID { return request.Directory.Home() },
		func(shard statemachine.ShardID, group []Import) {
			importsSent.Send(txn, shard, &ImportBatch{txn.Shard, group})
		})
	GroupByShard(exports,
		func(export *Export) statemachine.ShardID { return export.File.Location.Directory.Home() },
		func(shard statemachine.ShardID, group []Export) { exportsSent.Send(txn, shard, &ExportBatch{group}) })
	SendNotices(txn, releases...)
	return results, nil
}

// beginImport leaves a Delivery in record if the entry is on another shard. It returns false if the
// entry is on this shard and refused the import, or if the record of a recovery has been reclaimed.
func (t table) beginImport(txn *statemachine.Txn, key string, record *Record, request *Import) bool {
	if request.Mode.IsRecovery() && request.Mode != ImportUnseen && record.History == nil {
		return false
	}
	request.Key, request.Previous = key, record.Base.ID
	if record.Save.isWithin(txn, request.RaceWindow) {
		request.MayBeRacing, request.IsRacing = true, request.IsRacing || txn.ClusterVersion < 4
	}
	record.attributeMarkerDelete(request)
	delivery := Delivery{
		Version: request.Version, IsRecovery: request.Mode.IsRecovery(), IsUnseen: request.Mode == ImportUnseen,
	}
	delivery.KeepsSave = request.HasSameBytes && !request.IsRacing && !request.MayBeRacing
	record.Sequence++
	switch {
	case request.Directory == 0:
	case request.Directory.Home() != txn.Shard:
		record.Delivery = new(delivery)
		return true
	case !t.namespace.ApplyImport(txn, request):
		return false
	}
	record.acceptDelivery(&delivery, request.Stamp)
	return true
}

func (t table) applyImports(txn *statemachine.Txn, batch *ImportBatch) {
	results := make([]ImportResult, len(batch.Imports))
	for index := range batch.Imports {
		request := &batch.Imports[index]
		results[index] = ImportResult{Key: request.Key, Accepted: t.namespace.ApplyImport(txn, request)}
		results[index].Stamp = request.Stamp
	}
	importsAnswered.Send(txn, batch.Source, &ImportResults{results})
}

func applyImportResults(txn *statemachine.Txn, answer *ImportResults) {
	var releases []Notice
	for _, result := range answer.Results {
		record := getRecord(txn, result.Key)
		if previous := record.Base.ID; result.Accepted {
			record.acceptDelivery(record.Delivery, result.Stamp)
			releases = record.appendImportRelease(releases, result.Key, previous)
		}
		record.Delivery = nil
		record.Sequence++
		putRecord(txn, result.Key, record)
		txn.Raise(makeKeySignal(result.Key))
	}
	SendNotices(txn, releases...)
}

func (r *Record) acceptDelivery(delivery *Delivery, stamp []byte) {
	if delivery.IsUnseen {
		r.LastImport = &LastImport{}
		return
	}
	if delivery.IsRecovery {
		r.History.Recovered = appendBounded(r.History.Recovered, hashVersion(delivery.Version.ID), maxRecoveredCount)
		if len(stamp) > 0 && delivery.Version.Size > 0 { // the version has its name back
			r.LastImport = &LastImport{Stamp: stamp, Version: delivery.Version.ID}
		}
		return
	}
	save := r.Save
	if r.recordImport(delivery.Version, stamp); delivery.KeepsSave {
		r.Save = save
	}
	r.Released, r.IsUnlinked, r.Owner = delivery.Released, delivery.IsUnlinked, delivery.Owner
	r.Successor = delivery.Successor
}

func (r *Record) setBase(version Version) {
	if history := r.History; history != nil {
		history.Inode, history.Change = 0, 0
		if r.Base.Exists() {
			history.Superseded = appendBounded(history.Superseded, hashVersion(r.Base.ID), maxSupersededCount)
		}
	}
	r.setLate(nil)
	r.resolveImportedVersion()
	r.Base, r.Save, r.IsBaseCopied = version, nil, false
	r.Released, r.IsUnlinked, r.Owner, r.Successor = false, false, nil, SuccessorUnknown
}

// finishWrite ends the intent of record, and appends to exports what the namespace must be told.
func finishWrite(txn *statemachine.Txn, key string, record *Record, outcome *Outcome, exports []Export) []Export {
	if outcome.RemainingWait > 0 {
		record.Intent.RemainingWait = outcome.RemainingWait
		return exports
	}
	intent, class := record.Intent, record.Mark.Class
	record.Intent, record.HasRecentWrite = nil, outcome.IsPremature
	record.Sequence++
	if record.History == nil && (outcome.Applied || outcome.IsAbandoned) {
		record.History = &History{}
	}
	if outcome.IsAbandoned {
		record.abandonWrite(txn, intent, outcome)
	}
	if !outcome.Applied {
		return exports
	}
	if intent.DetachesImport {
		detachLastImport(txn, key, record)
	}
	if !record.Mark.MayHaveDirectoryRecord {
		clearMark(txn, key, record, intent.MarkCount)
	}
	if intent.IsDelete() {
		markers, isInferred := outcome.CandidateMarkers, len(outcome.CandidateMarkers) > 0
		if !isInferred {
			markers = []model.VersionID{outcome.Version.ID}
		}
		for _, marker := range markers {
			deletion := Deletion{
				Marker: hashVersion(marker), Replaced: hashVersion(record.GetCurrent().ID), IsInferred: isInferred,
			}
			record.History.addDeletion(txn, deletion)
		}
		record.setBase(Version{})
		return exports
	}
	save := record.selectSave(txn, intent, outcome)
	record.setBase(outcome.Version)
	record.Save = save
	record.History.Inode, record.History.Change = intent.File.Inode, intent.Change
	return append(exports, Export{
		File: intent.File, Change: intent.Change, Revision: intent.Revision, Object: *record.Base.MakeRef(key),
		Class: class, HasOverriddenDelete: outcome.HasOverriddenDelete,
	})
}

func (t table) applyExports(txn *statemachine.Txn, batch *ExportBatch) {
	var notices []Notice
	for index := range batch.Exports {
		notices = append(notices, t.namespace.ApplyExport(txn, &batch.Exports[index])...)
	}
	SendNotices(txn, notices...)
}

// IsRecovery reports whether the version is not current, and so does not become the base.
func (m ImportMode) IsRecovery() bool {
	return m == ImportShadowed || m == ImportRestored || m == ImportUnseen
}

// IsDelete reports whether the write is a delete.
func (i *Intent) IsDelete() bool { return i.ID == "" }

func appendBounded[T any](list []T, element T, limit int) []T {
	return append(list[max(0, len(list)+1-limit):], element)
}
