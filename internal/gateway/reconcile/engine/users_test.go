package engine_test

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const hostName = "h1"

// operation is a verb and its paths, such as "rename a b". Upper-case verbs are those of object
// clients, and take keys:
//
//	PUT, DELETE
//	PRIVATE    a PUT that states mode 0600
//	REPEAT     a PUT with the bytes of the current or last version
//	MULTIPART  an upload that began before the current version was written, and so ranks below it
//	COPY       a server-side copy, which keeps the gateway's metadata
//	EDIT       a PUT of new bytes with the metadata of the current version
//	STEP       moves the store's clock ahead by an hour; its key is unused
//
// Among the lower-case verbs, these need an explanation:
//
//	lock     opens and locks a file, or tries to as a second owner while one is locked
//	commit   saves through the locked handle, and unlocks; its path is unused
//	unlock   unlocks without a save; its path is unused
//	wait     advances the clocks; its path is unused
//	elect    gives each shard a new leader; its path is unused
//	reclaim  lets one interval of every periodic reclamation pass; its path is unused
type operation string

func (o operation) isObjectSide() bool { return o[0] <= 'Z' }

// listUploadKeys returns the keys of the uploads that program completes.
func listUploadKeys(program []operation) (keys []string) {
	for _, next := range program {
		if key, isUpload := strings.CutPrefix(string(next), "MULTIPART "); isUpload {
			keys = append(keys, key)
		}
	}
	return keys
}

func (w *world) startNextOperation() {
	next := w.program[0]
	w.program = w.program[1:]
	w.logStep("START %s", next)
	fields := strings.Fields(string(next))
	if next.isObjectSide() {
		w.runObjectOperation(fields[0], fields[1], fields[len(fields)-1])
		return
	}
	w.startActor(string(next), true, func() {
		m := mount{w, w.newEngine(caller{world: w})}
		err := m.runFileOperation(fields[0], fields[1], fields[len(fields)-1])
		w.logStep("END %s: %v", next, err)
	})
}

func (w *world) runObjectOperation(verb, source, key string) {
	b, history := w.bucket, w.bucket.histories[key]
	if index := slices.Index(b.uploadKeys, key); verb == "MULTIPART" && index >= 0 {
		b.uploadKeys = slices.Delete(b.uploadKeys, index, index+1)
	}
	var etag string
	var metadata map[string]string
	switch original := b.findVersion(source, ""); {
	case verb == "MARK" || verb == "HIDE":
		w.permissions.putMarker(verb, key)
		return
	case verb == "STEP":
		b.clockOffset += time.Hour
		return
	case verb == "MULTIPART" && len(history) > 0:
		token := w.oracle.newToken("")
		w.oracle.etags[token] += "-2"
		w.oracle.recordShadowedWrite(token, history[0])
		b.insertVersion(key, 1, token, w.oracle.getETag(token), nil)
		return
	case verb == "COPY" && original != nil:
		etag, metadata = original.ETag, original.Metadata.User
		w.oracle.recordRestoredBytes(key, etag)
	case verb == "EDIT" && original != nil:
		metadata = original.Metadata.User
	case verb == "PRIVATE":
		verb, metadata = "PUT", privateMetadata
	case verb == "REPEAT":
		for _, version := range history {
			etag = cmp.Or(etag, version.ETag)
		}
	}
	current, isMarker := b.findVersion(key, ""), strings.HasSuffix(key, "/") && verb == "PUT"
	if current != nil { // A marker has the bytes of a copied marker, although only that has a token.
		w.oracle.recordReplacement(current, verb == "PUT" && (!isMarker || current.ETag != w.oracle.getETag("")))
	} else if len(history) > 0 && history[0].isLate {
		w.oracle.recordReplacement(history[0], verb == "PUT")
	}
	delete(w.oracle.imports, key)
	switch {
	case verb == "DELETE":
		b.insertVersion(key, 0, "", "", nil)
	case isMarker:
		b.insertVersion(key, 0, "", w.oracle.getETag(""), nil)
	default:
		token := w.oracle.newToken(etag)
		w.oracle.saved[token] = true
		if version := b.insertVersion(key, 0, token, w.oracle.getETag(token), metadata); current != nil &&
			current.ETag == etag {
			version.exportTime = current.exportTime
		}
	}
	w.oracle.foreignVersions[b.histories[key][0]] = true
}

func (w *world) orderWrites(pair *namespace.WritePair) *namespace.WriteOrder {
	clock := &namespace.ClockReading{Term: w.simulator.Term, TermStart: w.simulator.Uptime, Uptime: w.simulator.Uptime}
	return &namespace.WriteOrder{Pair: *pair, IsObjectOlder: pair.OrderByAge(clock, clock)}
}

// mount runs file operations with the steps of package mountserver.
type mount struct {
	*world
	engine *engine.Engine
}

func (m mount) runFileOperation(verb, path, targetPath string) error {
	startTime, versionCount := m.simulator.Uptime, m.bucket.versionCount
	location, file, err := m.lookupPath(path)
	if err != nil {
		return err
	}
	switch verb {
	case "save":
		if m.checksNames && file != nil { // the check of an open for writing
			err = m.engine.CheckName(background, location)
			if err == nil {
				location, file, err = m.lookupPath(path)
			}
		}
		if err != nil {
			return err
		}
		return m.saveFile(location, file, nil)
	case "commit":
		return m.commitLockedEdit()
	case "unlock":
		holder := m.holder
		m.holder = nil
		return m.requestLock(holder.file, holderOwner, model.LockNone)
	case "wait":
		m.advanceClock()
	case "elect":
		for shard := range listShards() {
			m.electLeader(shard)
		}
	case "reclaim":
		return m.reclaimRecords()
	case "mkdir":
		request := protocol.CreateRequest{ID: m.newID(), Location: location, Kind: model.KindDirectory}
		request.Attributes = m.engine.Defaults.Directory
		_, err = runMutation(m, namespace.Create, namespace.CreateCommand{Request: request})
	case "hide", "close", "open", "give", "touch":
		return m.runPermissionOperation(verb, location, file)
	}
	if file == nil {
		return err
	}
	inode, isDirectory := file.Stat.Inode, file.Stat.Kind == model.KindDirectory
	if (verb == "remove" || verb == "rename") && m.holder != nil {
		m.holder.path = ""
	}
	switch {
	case verb == "lock" && !isDirectory:
		err = m.lockFile(path, location, file)
	case verb == "list" && isDirectory:
		if err = m.engine.ListDirectory(background, inode); err == nil {
			err = m.engine.FillPage(background, &bucketsync.SummaryQuery{Directory: inode, Limit: 100})
		}
	case verb == "import" && isDirectory:
		err = m.engine.NewSubtreeImport().Run(background, inode)
	case verb == "remove":
		_, err = runMutation(m, namespace.Remove, namespace.RemoveCommand{
			Request: protocol.RemoveRequest{ID: m.newID(), Location: location, IsDirectory: isDirectory},
		})
	case verb == "chmod":
		request := protocol.SetAttributesRequest{
			ID: m.newID(), File: model.FileRef{Location: location, Inode: inode}, Mask: protocol.SetMode,
		}
		m.oracle.hasChmod = true
		request.Attributes.Mode = file.Stat.Attributes.Mode + 1
		_, err = runMutation(m, namespace.SetAttributes, namespace.SetAttributesCommand{Request: request})
	case verb == "link":
		request := protocol.LinkRequest{File: model.FileRef{Location: location, Inode: inode}}
		if request.Location, _, err = m.lookupPath(targetPath); err == nil {
			request.ID, m.oracle.hasRename = m.newID(), true
			check := m.checkTarget(engine.Target{Location: request.Location})
			_, err = runMutation(m, namespace.Link, namespace.LinkCommand{Request: request, TargetCheck: check})
		}
	case verb == "rename":
		request := protocol.RenameRequest{Source: location}
		var target *model.Snapshot
		if request.Target, target, err = m.lookupPath(targetPath); err == nil {
			if target == nil || target.Stat.Kind == model.KindDirectory {
				m.oracle.recordTargetWithoutFile(request.Target)
			}
			request.ID, m.oracle.hasRename = m.newID(), true
			request.EarlierImport.IndexBeforeCall = m.findImportBefore(request.Target, startTime)
			isSourceImported := m.findImportBefore(location, startTime) != 0
			var reply *protocol.FileReply
			m.oracle.renamedToken = m.bucket.readToken(file.Extents)
			reply, err = m.renameEntry(request)
			// An import can have replaced the source since its lookup.
			if err == nil && reply.Outcome == protocol.OutcomeApplied && path != targetPath &&
				reply.Snapshot.Stat.Inode == inode && reply.Snapshot.Stat.Revision == file.Stat.Revision {
				token := m.bucket.readToken(file.Extents)
				if createdCount, wasCreated := m.oracle.creations[token]; wasCreated {
					m.oracle.recordRename(token, createdCount, targetPath)
				} else if isSourceImported {
					m.oracle.recordRename(token, versionCount, targetPath)
					m.oracle.creations[token] = m.bucket.versionCount
				}
			}
		}
	}
	return err
}

// findImportBefore returns the index of the import at location if that preceded uptime, and otherwise 0.
func (m mount) findImportBefore(location model.Location, uptime int64) uint64 {
	if entry := namespace.LoadEntry(m.simulator.NewView(location.Directory.Home()), location); entry != nil &&
		entry.Imported != nil && entry.Imported.Uptime < uptime {
		return entry.Imported.Index
	}
	return 0
}

func (m mount) newID() model.RequestID {
	m.requestID.Sequence++
	return m.requestID
}

// lookupPath returns the location of path, which is "." for the root, and the file there or nil.
func (m mount) lookupPath(path string) (location model.Location, file *model.Snapshot, err error) {
	location = model.RootRef.Location
	file = &model.Snapshot{Stat: model.Stat{Inode: model.RootDirectory, Kind: model.KindDirectory}}
	for name := range strings.SplitSeq(path, "/") {
		if name == "." {
			break
		}
		if file == nil || file.Stat.Kind != model.KindDirectory {
			return location, nil, status.Errorf(status.NotDirectory, "an ancestor of %q is not a directory", path)
		}
		location, file = model.Location{Directory: file.Stat.Inode, Name: name}, nil
		query := &namespace.FileQuery{File: model.FileRef{Location: location}}
		result, err := namespace.Lookup.Call(background, m.engine.Caller, location.Directory.Home(), query)
		query.Origin.NamesChecked = true
		for needsCheck := status.Is(err, status.Unlisted); needsCheck; {
			if err = m.engine.CheckName(background, location); err == nil {
				result, err = namespace.Lookup.Call(background, m.engine.Caller, location.Directory.Home(), query)
			}
			needsCheck = err == nil && result.Reply.Snapshot.Stat.PermissionSource == model.PermissionsUnknown
		}
		if err == nil {
			file = &result.Reply.Snapshot
			m.oracle.checkPermissions(file)
		} else if !status.Is(err, status.NotFound) {
			return location, nil, err
		}
	}
	if current := m.bucket.findVersion(path, ""); file != nil && m.oracle.foreignVersions[current] &&
		current.token == m.bucket.readToken(file.Extents) {
		m.oracle.imports[path] = current
	}
	return location, file, nil
}

func (m mount) saveFile(location model.Location, base *model.Snapshot, unlock *model.Lock) error {
	isNew := base == nil
	if isNew {
		request := protocol.CreateRequest{ID: m.newID(), Location: location, Kind: model.KindFile, Exclusive: true}
		if m.hasPermissions {
			request.Attributes = publicDefaults.File
		}
		check := m.checkTarget(engine.Target{Location: location})
		created, err := runMutation(m, namespace.Create, namespace.CreateCommand{Request: request, TargetCheck: check})
		if err != nil {
			return err
		}
		base = &created.Snapshot
	}
	if base.Stat.Kind != model.KindFile {
		return status.Errorf(status.IsDirectory, "%q is a directory", location.Name)
	}
	token := m.oracle.newToken("")
	size := uint64(len(token))
	m.oracle.saveTimes[token] = m.now
	if m.permissions.secretTokens[m.bucket.readToken(base.Extents)] {
		m.permissions.secretTokens[token] = true
	}
	if isNew {
		m.oracle.creations[token] = m.bucket.versionCount
	}
	reply, err := runMutation(m, namespace.Save, namespace.SaveCommand{Request: protocol.SaveRequest{
		ID: m.newID(), File: model.FileRef{Location: location, Inode: base.Stat.Inode}, Base: base.Stat.Revision,
		BaseSize: base.Stat.Size,
		Size:     size, Writes: model.Extents{{Length: size, Data: []byte(token)}}, BaseSnapshot: base, Unlock: unlock,
	}})
	m.oracle.saved[token] = err == nil && reply.Outcome != protocol.OutcomeUnlinked
	return err
}

func runMutation[Command any](
	m mount, operation statemachine.Command[Command, namespace.Result], command Command,
) (*protocol.FileReply, error) {
	origin, id, location := any(&command).(namespace.Mutation).GetHeader()
	*origin = namespace.Origin{Host: hostName, NamesChecked: true}
	for {
		result, err := operation.Call(background, m.engine.Caller, location.Directory.Home(), &command)
		if err == nil && result.Step == namespace.StepInProgress {
			result, err = namespace.AwaitResult.Call(background, m.engine.Caller, location.Directory.Home(), &id)
		}
		switch {
		case status.Is(err, status.Unlisted), err == nil && result.Code == status.Unlisted:
			if err == nil {
				origin.Attempt = result.NextAttempt
			}
			err = m.checkNames(&command, *location)
		case err != nil:
		case result.Step == namespace.StepPrepare:
			if origin.PreparedDirectory = result.Reply.Snapshot.Stat.Inode; operation.ID == namespace.Rename.ID {
				err = m.engine.NewSubtreeImport().Run(background, origin.PreparedDirectory)
			} else if operation.ID == namespace.Remove.ID {
				err = m.engine.ListDirectory(background, origin.PreparedDirectory)
			}
		case result.Unordered != nil:
			origin.Attempt = result.NextAttempt
			origin.AddOrder(m.orderWrites(result.Unordered))
		case result.Step == namespace.StepRetry && result.Code == status.OK:
			origin.Attempt, *location = result.NextAttempt, result.Reply.Location
		default:
			return &result.Reply, result.GetError()
		}
		if err != nil {
			return nil, err
		}
	}
}

// checkNames follows a command that has met an unverified entry at location or at its target.
func (m mount) checkNames(command any, location model.Location) error {
	target := location
	switch command := command.(type) {
	case *namespace.RenameCommand:
		target = command.Request.Target
	case *namespace.LinkCommand:
		target = command.Request.Location
	}
	return cmp.Or(m.engine.CheckName(background, location), m.engine.CheckName(background, target))
}
