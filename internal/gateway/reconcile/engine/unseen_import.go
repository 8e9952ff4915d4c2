package engine

import (
	"cmp"
	"context"

	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// preserveUnseenImport makes the last import of a key a conflict copy, and then fails with errChanged, if
// the writer of source can have begun before it. It covers the races that a rename cannot detect: those in which
// a directory has moved, or the record of the vacant name has expired.
func (e *Engine) preserveUnseenImport(ctx context.Context, state keyState, source *namespace.ExportSource) error {
	last := state.Record.LastImport
	if last == nil || len(last.Stamp) == 0 || source.Began == nil {
		return nil
	}
	// The first export to the key decides, since the clocks that order the two do not survive a restart.
	if history := state.Record.History; history != nil && history.Inode == source.File.Inode {
		return nil
	}
	stamp, err := wire.Decode[namespace.Stamp](last.Stamp)
	if err != nil || source.Superseded != nil && *source.Superseded == *stamp {
		return err
	}
	pair := &namespace.WritePair{Object: *stamp, File: *source.Began}
	isObjectOlder, isKnown := pair.OrderLogically()
	if !isKnown {
		order, err := e.OrderWrites(ctx, pair)
		if err != nil {
			return err
		}
		isObjectOlder = order.IsObjectOlder
	}
	if isObjectOlder {
		return nil
	}
	object, err := e.headRecoveredVersion(ctx, state.Key, last.Version)
	if object == nil {
		return err // A lifecycle rule can have expired the version.
	}
	return cmp.Or(e.deliverVersion(ctx, state, object, &keytable.Import{Mode: keytable.ImportUnseen}), errChanged)
}
