package recovery

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/version"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// Server performs the steps of Run on the shards that its gateway leads.
type Server struct{ *admin.Server }

// Register adds the handlers of s to its node.
func (s *Server) Register() {
	rpc.Handle(s.Node.Mux(), recoveryMethod, admin.AllowedRoles, s.serveRecovery)
	namespace.RegisterRecovery(s.Node.Config().Registry)
}

func (s *Server) serveRecovery(ctx context.Context, conn *rpc.Conn, request *recoveryRequest) (*recoveryReply, error) {
	leader, err := s.Node.GetLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	ctx = context.WithValue(bucket.WithPermissionRecords(ctx), skippedKeysKey{}, request.SkippedKeys)
	caller, reply := shard.RecoveryCaller{Leader: leader}, &recoveryReply{}
	switch step := request.Step; {
	case request.Shard == statemachine.SystemShard || step >= stepCount:
		err = status.Errorf(status.InvalidArgument, "shard %d has no recovery step %d", request.Shard, step)
	case step == stepSuspend && request.ToolVersion < 5 && version.GetActive() >= 5:
		err = status.Errorf(status.InvalidArgument,
			"an earlier release of duplexfs recover would lose saved data: run that of the gateways")
	case step == stepSuspend:
		err = suspendShard(ctx, caller, request, reply)
	case step == stepAwaitLeases: // outlasts the leases, the commands and the exports that preceded stepSuspend
		if err = clock.Sleep(ctx, s.LeaseDuration); err == nil {
			err = suspendShard(ctx, caller, request, reply)
		}
	case step == stepAnnounceRemovals:
		err = s.announceRemovals(ctx, request.Removed)
	case step == stepStoreRevocations:
		err = s.storeRevocations(ctx, request.Keys)
	case step == stepListRevocations:
		reply.Serials, reply.Cursor, err = s.listReservedNames(ctx, revocationPrefix, request.Cursor)
	case step == stepScanDirectories:
		err = readUncleared(ctx, leader, func(view *statemachine.View) {
			reply.Remainder = *namespace.ScanDirectories(view, request.Cursor)
		})
		reply.Cursor, reply.HasLostPage = reply.Remainder.Next, leader.HasSkippedLostPage()
	case step == stepKeepUnpublished:
		err = keepUnpublished(ctx, caller, request, reply)
	case step == stepScanUndelivered:
		err = readUncleared(ctx, leader, func(view *statemachine.View) {
			reply.Undelivered = *namespace.ScanUndelivered(view, request.Cursor, request.Applied)
		})
		reply.Cursor = reply.Undelivered.Next
	case step == stepRepairMarkers:
		err = s.repairMarkers(ctx, caller, request)
	case step == stepKeepOrphanedDraft && request.Draft != nil:
		_, err = namespace.KeepOrphanedDraft.Call(ctx, caller, request.Shard,
			&namespace.OrphanedDraft{Draft: *request.Draft, InodeFloor: request.CounterFloor})
	case step == stepListDepartures:
		err = readUncleared(ctx, leader, func(view *statemachine.View) {
			reply.Departures = namespace.ListDepartures(view, request.Selected)
		})
	case step == stepScanFiles:
		err = readUncleared(ctx, leader, func(view *statemachine.View) {
			reply.Remainder = *namespace.ScanFiles(view, request.Cursor, request.Selected)
		})
		reply.Cursor = reply.Remainder.Next
	case step == stepInspectMarkedKeys:
		var keys []string
		if err = readUncleared(ctx, leader, func(view *statemachine.View) {
			keys, reply.Cursor = listMarkedKeys(view, request.Cursor)
		}); err == nil {
			reply.Keys, err = s.inspectKeys(ctx, leader, slices.DeleteFunc(keys, keymap.IsRetainedKey))
		}
	case step == stepInspectKeys:
		reply.Keys, err = s.inspectKeys(ctx, leader, request.Keys)
	case step == stepStoreAnnotations:
		err = s.storeEntryAnnotations(ctx, caller, request.Orders)
	case step == stepExport:
		reply.Results, err = s.exportEntries(ctx, caller, request.Orders)
	case step == stepDelete:
		reply.Undeleted, err = s.deleteVersions(ctx, request.Obsolete)
	case step == stepStorePermissions:
		reply.PermissionOrders, err = s.runPermissionOrders(ctx, caller, request.PermissionOrders)
	case step == stepRemoveDirectoryRecords:
		err = s.removeDirectoryRecords(ctx, request.Keys)
	case step == stepStoreReport:
		err = storeReportRows(ctx, caller, request.Rows...)
	case step == stepReadReport:
		err = leader.Read(ctx, func(view *statemachine.View) {
			if reply.Rows = namespace.ListReportRows(view, string(request.Cursor), recoveryBatchLength); len(reply.Rows) > 0 {
				reply.Cursor = []byte(reply.Rows[len(reply.Rows)-1].Name)
			}
		})
	case step == stepStoreRetainedCopies:
		reply.Cursor, err = s.storeRetainedCopies(ctx, caller, request.Cursor)
	case step == stepRecordWrite:
		_, err = keytable.RecordDirectWrite.Call(ctx, caller, request.Shard, &request.Write)
	case step == stepRecordSaves:
		err = s.recordSaves(ctx, caller, request.Exported)
	case step == stepListDisplaced:
		reply.Displaced, reply.Cursor, err = s.readPointers(ctx, request.Cursor)
	case step == stepKeepDisplaced:
		err = s.keepDisplacedVersions(ctx, caller, request.Displaced)
	case step == stepRemovePointers:
		err = admin.RunConcurrently(ctx, request.Displaced, func(ctx context.Context, version *model.ObjectRef) error {
			return s.Bucket.RemovePointer(ctx, version.Key, version.Version)
		})
	case step == stepClear || step == stepResetKeyRecords:
		command, progress := namespace.Clear, &namespace.Clearing{
			Start: request.Cursor, CounterFloor: request.CounterFloor, KeepsAuditTables: true,
		}
		if step == stepResetKeyRecords {
			command = namespace.ResetKeyRecords
		}
		if progress, err = command.Call(ctx, caller, request.Shard, progress); err == nil {
			reply.Cursor = progress.Start
		}
	case step == stepResume:
		if _, err = statemachine.Resume.Call(ctx, caller, request.Shard, &wire.Empty{}); err == nil {
			slog.Warn("shard recovered", "audit", true, "shard", request.Shard, "operator", conn.Identity().Name)
		}
	case step == stepAnnotate:
		err = s.restoreAnnotations(ctx, caller, reply)
	}
	return reply, err
}

func suspendShard(
	ctx context.Context, caller shard.RecoveryCaller, request *recoveryRequest, reply *recoveryReply,
) error {
	suspension, err := statemachine.Suspend.Call(ctx, caller, request.Shard, &statemachine.Suspension{})
	if err != nil {
		return err
	}
	reply.Suspension = *suspension
	return caller.Read(ctx, func(view *statemachine.View) { reply.HighestCounter = namespace.GetHighestCounter(view) })
}

// readUncleared skips a shard that an interrupted recovery has exported and begun to clear.
func readUncleared(ctx context.Context, leader *shard.Leader, read func(*statemachine.View)) error {
	return leader.Read(ctx, func(view *statemachine.View) {
		if suspension := statemachine.GetSuspension(view); suspension != nil && !suspension.IsClearing {
			read(view)
		}
	})
}

// listMarkedKeys has a cursor of a keytable.Class and a key.
func listMarkedKeys(view *statemachine.View, cursor []byte) (keys []string, next []byte) {
	if len(cursor) == 0 {
		cursor = []byte{0}
	}
	if keys = keytable.ListMarkedKeys(view, keytable.Class(cursor[0]), string(cursor[1:]),
		recoveryBatchLength); len(keys) > 0 {
		next = append([]byte{cursor[0]}, keys[len(keys)-1]...)
	} else if keytable.Class(cursor[0]+1) < keytable.ClassCount {
		next = []byte{cursor[0] + 1}
	}
	return keys, next
}

func (s *Server) inspectKeys(ctx context.Context, leader *shard.Leader, names []string) ([]inspectedKey, error) {
	keys, records := make([]inspectedKey, len(names)), map[string]*keytable.Record{}
	err := leader.Read(ctx, func(view *statemachine.View) {
		for index, name := range names {
			keys[index].Current.Key, records[name] = name, keytable.InspectRecord(view, name)
			keys[index].LastImport = keytable.InspectLastImport(view, name)
			keys[index].MayHaveDirectoryRecord = records[name].Mark != nil && records[name].Mark.MayHaveDirectoryRecord
			if history := records[name].History; history != nil {
				keys[index].ExportedInode = history.Inode
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return keys, admin.RunConcurrently(ctx, keys, func(ctx context.Context, key *inspectedKey) error {
		// an export meets the refusal again
		if err := s.compareWithRecord(ctx, key, records[key.Current.Key]); !admin.IsKeyRefused(err) {
			return err
		}
		return s.probeWrites(ctx)
	})
}

// compareWithRecord completes key, which has only its name.
func (s *Server) compareWithRecord(ctx context.Context, key *inspectedKey, record *keytable.Record) error {
	current, err := s.headRecoveredKey(ctx, key.Current.Key)
	if err != nil {
		return err
	}
	key.Current = *keytable.NewVersion(&current.ObjectRef).MakeRef(key.Current.Key)
	if current.Version == "" {
		if deleteTime, err := s.Syncer.FindUnknownDelete(ctx, key.Current.Key, record); err != nil {
			return err
		} else if !deleteTime.IsZero() {
			key.UnknownDeleteTime = deleteTime.UnixNano()
		}
	}
	switch intent := record.Intent; {
	case key.isVersion(record.GetCurrent().MakeRef(key.Current.Key)):
		key.IsKnown, key.IsLate, key.Owner = true, record.Late != nil, record.GetOwner()
		key.IsReleased, key.IsUnlinked = record.IsUnreferenced(), record.IsUnlinked
	case intent == nil || current.Refusal != nil:
	case intent.IsDelete() || current.Version == "":
		key.IsKnown = intent.IsDelete() && current.Version == ""
	default:
		if key.IsKnown, err = s.Syncer.IsOwnWrite(ctx, current, intent.Nonce, intent.Size); key.IsKnown {
			key.Owner = &keytable.Owner{Inode: intent.File.Inode, Change: intent.Change, Revision: intent.Revision}
		}
	}
	return err
}

func (s *Server) storeEntryAnnotations(ctx context.Context, caller shard.RecoveryCaller, orders []exportOrder) error {
	exporters, err := s.newExporters(ctx, caller, orders)
	if err != nil {
		return err
	}
	annotations := make([]namespace.Annotation, len(orders))
	for index, order := range orders {
		annotations[index] = exporters[index].entry.MakeAnnotation(order.Prefix + order.Location.Name)
	}
	return storeAnnotations(ctx, caller, annotations...)
}

func storeAnnotations(ctx context.Context, caller shard.RecoveryCaller, annotations ...namespace.Annotation) error {
	_, err := namespace.StoreAnnotations.Call(ctx, caller, caller.Shard,
		&namespace.AnnotationList{Annotations: annotations})
	return err
}

func storeReportRows(ctx context.Context, caller shard.RecoveryCaller, rows ...namespace.ReportRow) error {
	_, err := namespace.StoreReportRows.Call(ctx, caller, caller.Shard, &namespace.ReportRows{Rows: rows})
	return err
}

func (s *Server) restoreAnnotations(ctx context.Context, caller shard.RecoveryCaller, reply *recoveryReply) error {
	var annotations []namespace.Annotation
	if err := caller.Read(ctx, func(view *statemachine.View) {
		annotations = namespace.ListAnnotations(view)
	}); err != nil || len(annotations) == 0 {
		return err
	}
	if root, err := s.Resolver.LookupName(ctx, model.RootRef.Location); root.Inode == 0 {
		return cmp.Or(err, status.Errorf(status.Unavailable, "the root directory has not been created again yet"))
	}
	err := admin.RunConcurrently(ctx, annotations, func(ctx context.Context, annotation *namespace.Annotation) error {
		err := s.applyAnnotation(ctx, annotation)
		if isAbsent := status.Is(err, status.NotFound); isAbsent && len(annotation.ExtendedAttributes) == 0 {
			err = nil
		} else if isAbsent || admin.IsKeyRefused(err) {
			save := RecoveredSave{Key: annotation.Path, LossCause: "extended attributes or conflict record: " + err.Error()}
			err = storeReportRows(ctx, caller, makeExceptionRow("annotation "+annotation.Path, save))
		}
		*annotation = namespace.Annotation{Path: annotation.Path}
		return err
	})
	if reply.Cursor = []byte{1}; err == nil {
		err = storeAnnotations(ctx, caller, annotations...)
	}
	return err
}

// applyAnnotation fails with status.NotFound if the path of annotation has no entry.
func (s *Server) applyAnnotation(ctx context.Context, annotation *namespace.Annotation) error {
	prefix, name := keymap.SplitKey(annotation.Path)
	names := []string{name}
	if component := keymap.DecodeName(name); keymap.IsAlias(name) && component != "" {
		// The object has its alias once the directory is imported, and its plain name if that no longer exists.
		names = []string{keymap.EncodeName(component), name}
	}
	for _, candidate := range names {
		location, err := s.importPath(ctx, admin.EncodeEntryPath(prefix+candidate))
		if err != nil {
			return err
		}
		if location.Directory == 0 {
			continue
		}
		if entry, err := s.Resolver.LookupName(ctx, location); err != nil {
			return err
		} else if entry.Inode != 0 && (candidate == name || entry.Kind != model.KindDirectory) {
			annotation.Location = location
			_, err = namespace.ApplyAnnotation.Call(ctx, s.Node, location.Directory.Home(), annotation)
			return err
		}
	}
	return status.Errorf(status.NotFound, "the path no longer exists")
}

// importPath imports each component of path, and returns the location of the last one. That is zero
// if its directory does not exist.
func (s *Server) importPath(ctx context.Context, path string) (model.Location, error) {
	location := model.RootRef.Location
	for name := range strings.FieldsFuncSeq(path, func(character rune) bool { return character == '/' }) {
		parent, err := s.Resolver.LookupName(ctx, location)
		if location = (model.Location{Directory: parent.Inode, Name: name}); err == nil &&
			parent.Kind == model.KindDirectory {
			err = s.Syncer.CheckName(ctx, location)
		}
		if err != nil || parent.Kind != model.KindDirectory {
			return model.Location{}, err
		}
	}
	return location, nil
}
