package engine_test

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// pointerSet implements engine.PointerStore.
type pointerSet map[model.ObjectRef]bool

func (s pointerSet) PutPointer(_ context.Context, key string, version model.VersionID) error {
	s[model.ObjectRef{Key: key, Version: version}] = true
	return nil
}

func (s pointerSet) RemovePointer(_ context.Context, key string, version model.VersionID) error {
	delete(s, model.ObjectRef{Key: key, Version: version})
	return nil
}
