package admin

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	// causeRecovery is the cause of a conflict copy that holds a RecoveredSave.
	causeRecovery  = "recovery"
	markPageLength = 1000
)

func (s *Server) serveRecovery(ctx context.Context, conn *rpc.Conn, request *recoveryRequest) (*recoveryReply, error) {
	leader, err := s.Node.GetLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	caller, reply := shard.RecoveryCaller{Leader: leader}, &recoveryReply{}
	switch step := request.Step; {
	case request.Shard == statemachine.SystemShard || step > stepAnnotate:
		err = status.Errorf(status.InvalidArgument, "shard %d has no recovery step %d", request.Shard, step)
	case step == stepSuspend:
		err = s.suspendShard(ctx, caller, request, reply)
	case step == stepExport:
		err = s.exportRemainder(ctx, caller, request, reply)
	case step == stepListDeletes:
		err = readUncleared(ctx, leader, func(view *statemachine.View) { reply.Obsolete, reply.Cursor = listPendingDeletes(view, request.Cursor) })
	case step == stepDelete:
		err = runConcurrently(ctx, request.Obsolete, s.deleteIfCurrent)
	case step == stepClear:
		var progress *namespace.Clearing
		if progress, err = namespace.Clear.Call(ctx, caller, request.Shard, &namespace.Clearing{Start: request.Cursor, CounterFloor: request.CounterFloor}); err == nil {
			reply.Cursor = progress.Start
		}
	case step == stepResume:
		if _, err = statemachine.Resume.Call(ctx, caller, request.Shard, &wire.Empty{}); err == nil {
			slog.Warn("shard recovered", "audit", true, "shard", request.Shard, "operator", conn.Identity().Name)
		}
	case step == stepAnnotate:
		err = s.restoreAnnotations(ctx, leader, reply)
	}
	return reply, err
}

// suspendShard takes two calls. The second one outlasts the leases, the commands and the exports
// that preceded the first.
func (s *Server) suspendShard(ctx context.Context, caller shard.RecoveryCaller, request *recoveryRequest, reply *recoveryReply) error {
	if len(request.Cursor) == 0 {
		reply.Cursor = []byte{1}
	} else if err := clock.Sleep(ctx, s.LeaseDuration); err != nil {
		return err
	}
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

// listPendingDeletes has a cursor of a keytable.Class and a key.
func listPendingDeletes(view *statemachine.View, cursor []byte) (versions []model.ObjectRef, next []byte) {
	if len(cursor) == 0 {
		cursor = []byte{0}
	}
	versions, last := keytable.ListPendingDeletes(view, keytable.Class(cursor[0]), string(cursor[1:]), markPageLength)
	if last != "" {
		next = append([]byte{cursor[0]}, last...)
	} else if keytable.Class(cursor[0]+1) < keytable.ClassCount {
		next = []byte{cursor[0] + 1}
	}
	return versions, next
}

func (s *Server) exportRemainder(ctx context.Context, caller shard.RecoveryCaller, request *recoveryRequest, reply *recoveryReply) error {
	remainder := &namespace.Remainder{}
	if err := readUncleared(ctx, caller.Leader, func(view *statemachine.View) { remainder = namespace.ScanRemainder(view, request.Cursor) }); err != nil {
		return err
	}
	reply.Cursor, reply.LastChangeTime = remainder.Next, remainder.LastChangeTime
	var mutex sync.Mutex
	err := runConcurrently(ctx, remainder.Exports, func(ctx context.Context, export *namespace.PendingExport) error {
		save, err := s.exportSave(ctx, export)
		mutex.Lock()
		defer mutex.Unlock()
		reply.Saves = append(reply.Saves, save)
		if sync := &export.Source.Sync; save.LossCause != "" {
			slog.Warn("save lost", "audit", true, "path", save.Key, "host", sync.Host, "cause", save.LossCause)
		} else if sync.Source != nil && sync.Source.Key != save.Key {
			reply.Obsolete = append(reply.Obsolete, *sync.Source)
		}
		if save.ConflictKey != "" {
			conflict := &namespace.Conflict{OriginalPath: keymap.EncodePath(save.Key), Host: export.Source.Sync.Host, Cause: causeRecovery, Time: export.Source.Snapshot.Stat.ChangeTime}
			remainder.Annotations = append(remainder.Annotations, namespace.Annotation{Path: save.ConflictKey, Conflict: conflict})
		}
		return err
	})
	if err == nil && len(remainder.Annotations) > 0 {
		_, err = namespace.StoreAnnotations.Call(ctx, caller, request.Shard, &namespace.AnnotationList{Annotations: remainder.Annotations})
	}
	return err
}

// exportSave replaces a version that is known to precede the save. Any other one keeps the name.
func (s *Server) exportSave(ctx context.Context, export *namespace.PendingExport) (RecoveredSave, error) {
	save := RecoveredSave{Key: export.Key}
	isStored, err := s.storeSave(ctx, export.Key, &export.Source, func(current *bucket.Object) (bool, error) { return s.precedesSave(ctx, current, export) })
	if err == nil && !isStored {
		save.ConflictKey = export.ConflictKey
		_, err = s.storeSave(ctx, export.ConflictKey, &export.Source, func(*bucket.Object) (bool, error) { return true, nil })
	}
	if status.Is(err, status.DataLoss) {
		return RecoveredSave{Key: export.Key, LossCause: err.Error()}, nil
	}
	return save, err
}

// storeSave reports whether key has the bytes of source afterwards.
func (s *Server) storeSave(ctx context.Context, key string, source *namespace.ExportSource, mayReplace func(*bucket.Object) (bool, error)) (bool, error) {
	for {
		current, err := s.headCurrent(ctx, key)
		if err != nil {
			return false, err
		}
		if isReplaceable, err := mayReplace(current); err != nil {
			return false, err
		} else if !isReplaceable {
			if stat := &source.Snapshot.Stat; stat.Kind == model.KindDirectory || current.Version == "" || current.Size != stat.Size {
				return stat.Kind == model.KindDirectory, nil // a marker has no content to keep
			}
			state, err := s.compareContent(ctx, source.Snapshot.Extents, &current.ObjectRef)
			return state == StateSynchronized, err
		}
		upload := engine.NewUpload(key, source, rand.Uint64(), current.Version)
		upload.Condition.ETag = current.ETag
		if _, err = s.Content.Upload(ctx, upload); !status.Is(err, status.Stale) {
			return true, err
		}
	}
}

// precedesSave reports whether the replica knew current, or was writing it, while it held the save.
func (s *Server) precedesSave(ctx context.Context, current *bucket.Object, export *namespace.PendingExport) (bool, error) {
	if record := export.Record; record != nil {
		switch intent := record.Intent; {
		case bucket.IsSameVersion(&current.ObjectRef, record.GetCurrent().MakeRef(export.Key)):
			return true, nil
		case intent == nil || current.Refusal != nil:
			return false, nil
		case intent.IsDelete():
			return current.Version == "", nil
		default:
			return s.Syncer.IsOwnWrite(ctx, current, intent.Nonce, intent.Size)
		}
	}
	for _, known := range []*model.ObjectRef{export.Source.Sync.Source, export.Source.Sync.Replaced} {
		if known != nil && known.Key == export.Key {
			return bucket.IsSameVersion(&current.ObjectRef, known), nil
		}
	}
	return current.Version == "", nil
}

func (s *Server) deleteIfCurrent(ctx context.Context, version *model.ObjectRef) error {
	current, err := s.headCurrent(ctx, version.Key)
	if err == nil && current.Version == version.Version {
		_, err = s.Bucket.Delete(ctx, version.Key, bucket.Condition{ETag: version.ETag})
	}
	return engine.IgnoreStale(err)
}

func (s *Server) restoreAnnotations(ctx context.Context, leader *shard.Leader, reply *recoveryReply) error {
	var annotations []namespace.Annotation
	if err := leader.Read(ctx, func(view *statemachine.View) { annotations = namespace.ListAnnotations(view) }); err != nil || len(annotations) == 0 {
		return err
	}
	err := runConcurrently(ctx, annotations, func(ctx context.Context, annotation *namespace.Annotation) (err error) {
		if annotation.Location, err = s.importPath(ctx, encodeEntryPath(annotation.Path)); err == nil && annotation.Location.Directory != 0 {
			_, err = namespace.ApplyAnnotation.Call(ctx, s.Node, annotation.Location.Directory.Home(), annotation)
		}
		*annotation = namespace.Annotation{Path: annotation.Path}
		return err
	})
	if reply.Cursor = []byte{1}; err == nil {
		_, err = namespace.StoreAnnotations.Call(ctx, leader, leader.Shard, &namespace.AnnotationList{Annotations: annotations})
	}
	return err
}

// importPath imports each component of path, and returns the location of the last one. That is zero
// if its directory does not exist.
func (s *Server) importPath(ctx context.Context, path string) (model.Location, error) {
	location := model.RootRef.Location
	for name := range strings.FieldsFuncSeq(path, func(character rune) bool { return character == '/' }) {
		parent, err := s.Resolver.LookupName(ctx, location)
		if location = (model.Location{Directory: parent.Inode, Name: name}); err == nil && parent.Kind == model.KindDirectory {
			err = s.Syncer.CheckName(ctx, location)
		}
		if err != nil || parent.Kind != model.KindDirectory {
			return model.Location{}, err
		}
	}
	return location, nil
}
