package reconcile

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
)

// furtherKeyTimeout is how long a key is retried once another has made the result a failure.
const furtherKeyTimeout = 3 * time.Second

// errKeySkipped ends the wait for a key that is in the stuckKeys of the context.
var errKeySkipped = errors.New("the key is stuck")

// stuckKeys collects the keys that fail during one SyncPath, so that they stop no other. A nil pointer is an empty set.
type stuckKeys struct {
	mutex      sync.Mutex
	causeByKey map[string]string
}

type stuckKeysContextKey struct{}

func getStuckKeys(ctx context.Context) *stuckKeys {
	stuck, _ := ctx.Value(stuckKeysContextKey{}).(*stuckKeys)
	return stuck
}

func (s *stuckKeys) addKeys(failed []failedKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range failed {
		s.causeByKey[key.Key] = key.cause.Error()
	}
}

func (s *stuckKeys) hasKey(key string) bool {
	if s == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.causeByKey[key] != ""
}

func (s *stuckKeys) hasAnyKey() bool {
	if s == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.causeByKey) > 0
}

func (s *stuckKeys) filterKeys(keys []engine.KeyHints) []engine.KeyHints {
	if s == nil {
		return keys
	}
	return slices.DeleteFunc(slices.Clone(keys), func(key engine.KeyHints) bool { return s.hasKey(key.Key) })
}

func ignoreSkippedKey(err error) error {
	if errors.Is(err, errKeySkipped) {
		return nil
	}
	return err
}
