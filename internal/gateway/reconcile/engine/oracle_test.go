package engine_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// The ids of the namespace's own commands and messages, and the first byte of the keys of its entries.
const (
	firstFileOperation statemachine.OperationID = 400
	entryTable         byte                     = 0x30
)

// oracle records what users did, by token, and checks the promises.
type oracle struct {
	world *world
	etags map[string]string
	saved map[string]bool
	// replacedFiles and replacedObjects hold the tokens that a user overwrote or deleted while they
	// were visible on that user's side.
	replacedFiles, replacedObjects map[string]bool
	foreignVersions                map[*modelVersion]bool
	// ambiguousTokens holds the replaced tokens that the gateway cannot tell from the loser of a race.
	ambiguousTokens map[string]bool
	// settledTokens holds the tokens that were on the mount, two rounds ago, when the program began.
	settledTokens map[string]bool
	// racingTokens holds the tokens that must stay on the mount although a user replaced them. retainedTokens must
	// stay in some current object.
	racingTokens, retainedTokens map[string]bool
	// windowTokens holds the exports that a PUT replaced within their window.
	windowTokens map[string]bool
	// saveTimes holds the time of the save of each token. renamedToken is that of the source of the running rename.
	saveTimes    map[string]time.Duration
	renamedToken string
	// racingCopies holds the copies in place of exports that a PUT replaced within their window. Their bytes must survive.
	racingCopies map[*modelVersion]bool
	// repeatedTokens holds the tokens that a repeated request wrote over themselves. They can survive, but only as a
	// conflict copy.
	repeatedTokens map[string]bool
	// copyableTokens holds the other replaced tokens that can survive only as a conflict copy.
	copyableTokens map[string]bool
	// creations holds the bucket's versionCount at the creation or first rename of the file of each token, and imports the
	// object write that a lookup last found at each path.
	creations                        map[string]int
	imports                          map[string]*modelVersion
	conflictCount                    int
	hasRename, hasEqualETags         bool
	hasLostEvent, hasAbandonedDelete bool
	hasChmod                         bool
}

func newOracle(w *world) *oracle {
	return &oracle{
		world: w, etags: map[string]string{"": "empty"}, saved: map[string]bool{},
		replacedFiles: map[string]bool{}, replacedObjects: map[string]bool{}, foreignVersions: map[*modelVersion]bool{},
		ambiguousTokens: map[string]bool{}, racingTokens: map[string]bool{}, racingCopies: map[*modelVersion]bool{},
		repeatedTokens: map[string]bool{},
		retainedTokens: map[string]bool{}, windowTokens: map[string]bool{}, saveTimes: map[string]time.Duration{},
		copyableTokens: map[string]bool{}, settledTokens: map[string]bool{}, creations: map[string]int{},
		imports: map[string]*modelVersion{},
	}
}

// newToken returns the body of a new write. If etag is empty, the write gets a new one.
func (o *oracle) newToken(etag string) string {
	token := fmt.Sprintf("t%03d", len(o.etags))
	o.etags[token], o.hasEqualETags = cmp.Or(etag, "e"+token), o.hasEqualETags || etag != ""
	return token
}

func (o *oracle) getETag(token string) string { return o.etags[token] }

func (o *oracle) getRecord(key string) *keytable.Record {
	return keytable.InspectRecord(o.world.simulator.NewView(keytable.GetShard(key, shardCount)), key)
}

// recordShadowedWrite records an upload that ranks below above. It must survive if the gateway wrote that.
func (o *oracle) recordShadowedWrite(token string, above *modelVersion) {
	o.saved[token], o.replacedObjects[token] = true, o.foreignVersions[above]
	if history := o.world.bucket.histories[above.Key]; len(history) > 1 {
		o.saved[history[1].token] = false // the upload now supersedes it in the history
		delete(o.racingCopies, history[1])
		// A late write stands for the version that it hides.
		for index := 1; history[index].isLate && index+1 < len(history); index++ {
			if hidden := history[index+1]; hidden.token != above.token && (o.foreignVersions[hidden] || hidden.exportTime == 0) {
				o.replacedObjects[hidden.token], o.copyableTokens[hidden.token] = true, true
			}
		}
		// It can have begun during that export.
		if save := o.getRecord(above.Key).Save; save != nil && save.MayOverlapUpload && !o.foreignVersions[history[1]] {
			o.copyableTokens[history[1].token] = true
		}
	}
	if o.foreignVersions[above] { // It no longer copies the export in place.
		above.exportTime = 0
	}
}

// recordReplacement records that an object client replaces or deletes current. The race rule is that an
// export survives each PUT within its window, as a retained copy and never beside the file.
func (o *oracle) recordReplacement(current *modelVersion, isPlainPut bool) {
	w, token := o.world, current.token
	isInWindow := current.exportTime != 0 && w.now-current.exportTime < w.raceWindow.Fixed
	o.ambiguousTokens[token] = o.ambiguousTokens[token] || current.isLate
	// Until its repair, a late write stands for the version that it hides.
	history := w.bucket.histories[current.Key]
	if older := history[slices.Index(history, current)+1:]; current.isLate && len(older) > 0 {
		o.recordReplacement(older[0], isPlainPut)
		o.ambiguousTokens[older[0].token] = true
	}
	if isInWindow && isPlainPut && o.foreignVersions[current] {
		o.racingCopies[current] = true
	}
	// A repair that gives a key its object client's bytes back is no save.
	isRepair := !o.hasRename && slices.ContainsFunc(history, func(version *modelVersion) bool {
		return version.token == token && o.foreignVersions[version]
	})
	if !isInWindow || !isPlainPut || o.foreignVersions[current] || isRepair {
		o.replacedObjects[token] = true
	} else {
		o.windowTokens[token] = true
	}
}

// recordRestoredBytes records that an object client writes etag to key again, while the export of those bytes is still
// its base or intent. The new version then stands for that export, even if a racing PUT lies between them.
func (o *oracle) recordRestoredBytes(key, etag string) {
	record := o.getRecord(key)
	canBeIntent := record.Intent != nil // An intent has written only versions above its base.
	for _, version := range o.world.bucket.histories[key] {
		isBase := record.Base.ID == version.Version.Version
		if version.ETag == etag && !o.foreignVersions[version] && (canBeIntent || isBase) {
			o.replacedObjects[version.token] = true
		}
		canBeIntent = canBeIntent && !isBase
	}
}

// recordAmbiguousUploads permits each upload below a marker that caused the refusal of a delete. If a load balancer
// had repeated that delete, the gateway would have seen the same responses, and the upload would have to survive.
func (o *oracle) recordAmbiguousUploads() {
	for _, history := range o.world.bucket.histories {
		isBelowMarker := false
		for _, version := range history {
			if !keytable.IsMultipartETag(version.ETag) {
				isBelowMarker = version.IsDeleteMarker && version.precedesRefusedDelete
			} else if isBelowMarker && version.exportTime == 0 {
				o.ambiguousTokens[version.token] = true
			}
		}
	}
}

// recordRename records that the file with token took the name path by a rename. The bucket had versionCount when
// the file was created or, if an object client wrote it, when the rename began.
func (o *oracle) recordRename(token string, versionCount int, path string) {
	imported := o.imports[path]
	if imported == nil || imported.number <= versionCount {
		return
	}
	o.retainedTokens[imported.token] = true
	saveTime, isSaved := o.saveTimes[token]
	if isSaved && imported.writeTime-saveTime < temporaryFileLifetime {
		o.racingTokens[imported.token] = true
	}
}

// recordTargetWithoutFile precedes a rename to location, at which a lookup has found no file. A directory that appears
// or vanishes during the call moves a file between its plain name and its alias. The program did not mean to replace
// that file, so it may get a conflict copy.
func (o *oracle) recordTargetWithoutFile(location model.Location) {
	name, isAlias := strings.CutSuffix(location.Name, keymap.EncodeAlias(""))
	if location.Name = name; !isAlias {
		location.Name += keymap.EncodeAlias("")
	}
	if entry := namespace.LoadEntry(o.world.simulator.NewView(location.Directory.Home()), location); entry.IsVisible() {
		o.copyableTokens[o.world.bucket.readToken(entry.Extents)] = true
	}
}

// checkUnseenObject permits the conflict copy of an object, unless the setup imported that.
func (o *oracle) checkUnseenObject(duplicate model.FileRef) {
	w := o.world
	token := w.bucket.readToken(mustCall(w, namespace.GetEntry.Operation, duplicate.Location.Directory.Home(),
		&duplicate.Location).Extents)
	o.ambiguousTokens[token] = o.ambiguousTokens[token] || !o.settledTokens[token]
}

func (o *oracle) listFileTokens(shard statemachine.ShardID, includesBusy bool) map[model.InodeID]string {
	tokens := map[model.InodeID]string{}
	kv.ScanPrefix(o.world.simulator.NewView(shard), []byte{entryTable}, func(_, value []byte) bool {
		if entry := kv.DecodeRecord[namespace.Entry](value); entry.State == namespace.EntryLive ||
			includesBusy && entry.State == namespace.EntryBusy {
			tokens[entry.Stat.Inode] = o.world.bucket.readToken(entry.Extents)
			if entry.Stat.ExtraLinkCount > 0 { // The token can outlive its replacement at one of the names.
				o.ambiguousTokens[tokens[entry.Stat.Inode]] = true
			}
		}
		return true
	})
	return tokens
}

// omitLockedLosers removes from previous the two tokens of a locked rename that has lost to an object, if its copy is
// not among the existing inodes. Both tokens have changed their inodes, but one is in the copy and the other keeps the
// name.
func (o *oracle) omitLockedLosers(shard statemachine.ShardID, existing, previous map[model.InodeID]string) {
	state := o.world.simulator.NewView(shard)
	kv.ScanPrefix(state, []byte{entryTable}, func(_, value []byte) bool {
		entry := kv.DecodeRecord[namespace.Entry](value)
		if entry.Displaced == nil || entry.Displaced.Revision+1 != entry.Stat.Revision {
			return true
		}
		_, isOldCopy := existing[entry.Displaced.Copy.Inode]
		if duplicate := namespace.LoadReferencedEntry(state, entry.Displaced.Copy); duplicate != nil && !isOldCopy {
			kept := []string{o.world.bucket.readToken(entry.Extents), o.world.bucket.readToken(duplicate.Extents)}
			maps.DeleteFunc(previous, func(_ model.InodeID, token string) bool { return slices.Contains(kept, token) })
		}
		return true
	})
}

// observeCommand calls apply and, if id is a file operation, records the tokens that it replaced.
func (o *oracle) observeCommand(shard statemachine.ShardID, id statemachine.OperationID, apply func()) {
	isObjectDelete := id == bucketsync.DropMovedFile.ID || id == bucketsync.DropDeletedFile.ID
	if handler, _ := registry.GetHandler(id); id < firstFileOperation || handler.Apply == nil || isObjectDelete {
		apply()
		return
	}
	previous, existing := o.listFileTokens(shard, false), o.listFileTokens(shard, true)
	apply()
	o.omitLockedLosers(shard, existing, previous)
	for shard := range listShards() {
		for inode, token := range o.listFileTokens(shard, true) {
			if previous[inode] == token {
				delete(previous, inode)
			}
		}
	}
	for _, token := range previous {
		o.recordDestruction(id, token)
	}
}

// checkExport checks that no reader of key sees token again after a newer version. A rename is a new
// write of old content, and the audit restores a version that a delete with an equal ETag shadowed.
// An object client can delete a late write before the gateway sees it, and its retry then follows.
func (o *oracle) checkExport(key, token string) {
	history := o.world.bucket.histories[key]
	index := slices.IndexFunc(history, func(version *modelVersion) bool {
		return version.token == token && (!version.isLate || version == history[0])
	})
	if token != "" && index > 0 && !o.hasRename && !o.hasEqualETags && !strings.Contains(o.etags[token], "-") {
		o.world.reportViolation("token %s reappears at key %q", token, key)
	}
}

// readMount returns the token of each file by path. Directories end in a slash.
func (w *world) readMount() map[string]string {
	tree := map[string]string{}
	var visit func(string, model.InodeID)
	visit = func(path string, id model.InodeID) {
		for _, entry := range mustCall(w, bucketsync.ListSummaries.Operation, id.Home(),
			&bucketsync.SummaryQuery{Directory: id, Limit: maxStepCount}).Entries {
			if child := path + entry.Location.Name; entry.Stat.Kind == model.KindDirectory {
				tree[child+"/"] = ""
				visit(child+"/", entry.Stat.Inode)
			} else {
				tree[child] = w.bucket.readToken(mustCall(w, namespace.GetEntry.Operation, id.Home(), &entry.Location).Extents)
			}
		}
	}
	visit("", model.RootDirectory)
	return tree
}

// readBucket returns the token of each current object by key.
func (w *world) readBucket() map[string]string {
	objects := map[string]string{}
	for key := range w.bucket.histories {
		if current := w.bucket.findVersion(key, ""); current != nil {
			objects[key] = current.token
		}
	}
	return objects
}

// convertToTree returns what readMount must return for objects.
func convertToTree(objects map[string]string) map[string]string {
	tree := map[string]string{}
	for key := range objects {
		names := keymap.EncodePrefix(key)
		for index := range names {
			tree[strings.Join(names[:index+1], "/")+"/"] = ""
		}
	}
	for key, token := range objects {
		path := keymap.EncodePath(key)
		if _, isDirectory := tree[path+"/"]; isDirectory {
			path += keymap.EncodeAlias("")
		}
		if token != "" {
			tree[path] = token
		}
	}
	return tree
}

// hasOrdinaryName reports whether a file of tree that is no conflict copy has token.
func hasOrdinaryName(tree map[string]string, token string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(tree)), func(path string) bool {
		return tree[path] == token && !strings.Contains(path, ".conflict-")
	})
}

// checkConvergence lists every directory without further faults, and checks the final state.
func (w *world) checkConvergence() {
	o := w.oracle
	w.chooser = defaultChooser{}
	w.logStep("CONVERGE")
	if w.violation == nil && w.holder != nil { // A lock keeps an empty implicit directory on the mount.
		w.checkLocks()
		w.runUntilIdle("unlock .")
	}
	w.checkLocks()
	for isListed := false; !isListed && w.violation == nil; {
		isListed, w.needsScan = true, o.hasLostEvent
		for _, directory := range w.listDirectories() {
			if !directory.Listed {
				isListed = false
				w.startActor("list "+directory.Prefix, false, func() {
					_ = w.newEngine(caller{world: w}).ListDirectory(background, directory.ID)
				})
			}
		}
		w.runUntilIdle()
	}
	if w.violation != nil {
		return
	}
	tree, objects := w.readMount(), w.readBucket()
	retained := listRetainedTokens(objects)
	if expected := convertToTree(objects); !maps.Equal(tree, expected) {
		w.reportViolation("the mount has %v, and the bucket has %v", tree, expected)
	}
	if len(w.pointers) > 0 {
		w.reportViolation("the pointers %v remain", w.pointers)
	}
	o.recordAmbiguousUploads()
	tokens := slices.Collect(maps.Values(tree))
	for _, token := range slices.Sorted(maps.Keys(o.saved)) {
		isPresent, isReplaced := slices.Contains(tokens, token), o.replacedFiles[token] || o.replacedObjects[token]
		// After a lost reply, an object client's delete marker can pass for the gateway's own.
		isAmbiguous := o.hasAbandonedDelete && strings.Contains(o.etags[token], "-")
		switch {
		case o.saved[token] && !isPresent && (!isReplaced && !o.windowTokens[token] || o.racingTokens[token]):
			w.reportViolation("token %s is lost; the mount has %v", token, tree)
		case o.saved[token] && !isPresent && !slices.Contains(retained, token) &&
			(!isReplaced || o.retainedTokens[token]):
			w.reportViolation("token %s has no retained copy; the mount has %v, and %v are retained", token, tree,
				retained)
		case o.racingTokens[token], o.ambiguousTokens[token], (o.repeatedTokens[token] || o.copyableTokens[token]) &&
			!hasOrdinaryName(tree, token):
		case token != "" && isPresent && (o.replacedFiles[token] || (isReplaced || o.windowTokens[token]) &&
			!o.hasRename && !o.hasEqualETags && !isAmbiguous):
			w.reportViolation("token %s was replaced, but the mount has %v", token, tree)
		}
	}
	for _, version := range slices.SortedFunc(maps.Keys(o.racingCopies), func(left, right *modelVersion) int {
		return left.number - right.number
	}) {
		etag := version.ETag
		hasETag := func(token string) bool { return trimPartCount(o.etags[token]) == trimPartCount(etag) }
		if !slices.ContainsFunc(slices.Concat(tokens, retained), hasETag) &&
			!slices.ContainsFunc(slices.Collect(maps.Keys(o.replacedFiles)), hasETag) {
			w.reportViolation("the bytes with ETag %s are lost; the mount has %v", etag, tree)
		}
	}
	for shard := range listShards() {
		if counts := mustCall(w, keytable.GetStatistics.Operation, shard, &wire.Empty{}).MarkCounts; counts != [2]uint64{} {
			w.reportViolation("shard %d still has %v marks", shard, counts)
		}
	}
}
