package engine

import (
	"context"
	"strings"
	"sync"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

const (
	// maxExaminedMoveCount bounds the walks, and the marks, that CheckMovesFrom reads from one shard.
	maxExaminedMoveCount = 4096
	movePageLength       = 256
)

// moveSearch is one call of CheckMovesFrom.
type moveSearch struct {
	*Engine
	prefix string
	// storedByPrefix has the permissions of the markers that it has read.
	storedByPrefix sync.Map
}

// CheckMovesFrom fails with errKeysRemain if a directory move has yet to copy a key below prefix into a private
// directory. It reads no listing, so it serves a prefix of any size. A shard with more walks or marks than
// maxExaminedMoveCount counts as having such a move.
func (e *Engine) CheckMovesFrom(ctx context.Context, prefix string) error {
	search := &moveSearch{Engine: e, prefix: prefix}
	// A move is a message before it has a walk, and again before it has marks. The first two steps spare the flushes
	// while a move is stuck.
	for _, step := range []func(context.Context, statemachine.ShardID) error{
		search.checkWalks, search.checkMarks, search.flushOutboxes, search.checkWalks, search.flushOutboxes,
		search.checkMarks,
	} {
		err := e.runConcurrently(ctx, e.Caller.ShardCount(), resolveConcurrency, func(ctx context.Context, index int) error {
			return step(ctx, statemachine.ShardID(index+1))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *moveSearch) flushOutboxes(ctx context.Context, source statemachine.ShardID) (err error) {
	for target := statemachine.ShardID(1); err == nil && int(target) <= s.Caller.ShardCount(); target++ {
		if target != source {
			err = statemachine.FlushOutbox(ctx, s.Caller, source, target)
		}
	}
	return err
}

func (s *moveSearch) checkWalks(ctx context.Context, shard statemachine.ShardID) error {
	list, err := bucketsync.ListWalks.Call(ctx, s.Caller, shard, &namespace.DirectoryPage{Limit: maxExaminedMoveCount})
	if err == nil && len(list.Walks) == maxExaminedMoveCount {
		return errKeysRemain
	}
	for index := 0; err == nil && index < len(list.Walks); index++ {
		err = s.checkMove(ctx, list.Walks[index].PreviousPrefix, list.Walks[index].Prefix)
	}
	return err
}

func (s *moveSearch) checkMarks(ctx context.Context, shard statemachine.ShardID) error {
	query, isChecked := &keytable.MarkQuery{Class: keytable.ClassMove, Limit: movePageLength}, map[[2]string]bool{}
	for range maxExaminedMoveCount / movePageLength {
		marks, err := keytable.ListMarks.Call(ctx, s.Caller, shard, query)
		if err != nil || len(marks.Keys) == 0 {
			return err
		}
		sources, err := s.ReadSources(ctx, marks.Keys)
		for index := 0; err == nil && index < len(sources); index++ {
			source := sources[index]
			if source == nil {
				source, err = s.readSource(ctx, marks.Keys[index], 0)
			}
			if err != nil || source.Sync.Source == nil {
				continue
			}
			oldPrefix, _ := keymap.SplitKey(source.Sync.Source.Key)
			newPrefix, _ := keymap.SplitKey(marks.Keys[index])
			if move := [2]string{oldPrefix, newPrefix}; !isChecked[move] {
				isChecked[move], err = true, s.checkMove(ctx, oldPrefix, newPrefix)
			}
		}
		if err != nil || len(marks.Keys) < movePageLength {
			return err
		}
		query.After = marks.Keys[len(marks.Keys)-1]
	}
	return errKeysRemain
}

// checkMove fails with errKeysRemain if a private directory is on the path to newPrefix and not on that to oldPrefix,
// unless the bucket has a marker on the latter that protects as much. That marker waits for its keys itself.
func (s *moveSearch) checkMove(ctx context.Context, oldPrefix, newPrefix string) error {
	if !strings.HasPrefix(oldPrefix, s.prefix) {
		return nil
	}
	public := model.Attributes{Mode: 0o555}
	parent, prefix := model.RootDirectory, ""
	for _, name := range keymap.EncodePrefix(newPrefix) {
		entry, err := s.GetSummary(ctx, model.Location{Directory: parent, Name: name})
		if entry == nil || entry.Stat.Kind != model.KindDirectory {
			return IgnoreStale(err)
		}
		stat := &entry.Stat
		parent, prefix = stat.Inode, prefix+keymap.DecodePrefix([]string{name})
		if strings.HasPrefix(oldPrefix, prefix) || stat.PermissionSource != model.PermissionsOwn ||
			!stat.Attributes.IsExposedBy(public) {
			continue
		}
		if entry.Sync.Move != nil && strings.HasSuffix(oldPrefix, newPrefix[len(prefix)-1:]) {
			return nil // It is the moved directory, so the move adds no protection to it or below it.
		}
		err = s.requireOldMarker(ctx, oldPrefix, stat.Attributes)
		if err != nil {
			return err
		}
	}
	return nil
}

// requireOldMarker fails with errKeysRemain if each directory on the path from s.prefix to oldPrefix would expose
// permissions.
func (s *moveSearch) requireOldMarker(ctx context.Context, oldPrefix string, permissions model.Attributes) error {
	for prefix := oldPrefix; len(prefix) > len(s.prefix); prefix = getParentPrefix(prefix) {
		stored, isCached := s.storedByPrefix.Load(prefix)
		if !isCached {
			marker, err := s.headListedObject(ctx, prefix, "")
			if err != nil {
				return err
			}
			// A directory without a marker would inherit the wider permissions.
			stored, err = s.readMarkerPermissions(ctx, marker, func() (model.Attributes, error) {
				return model.Attributes{Mode: 0o777}, nil
			})
			if err != nil {
				return err
			}
			s.storedByPrefix.Store(prefix, stored)
		}
		if !permissions.IsExposedBy(stored.(model.Attributes)) {
			return nil
		}
	}
	return errKeysRemain
}
