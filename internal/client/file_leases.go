package client

import (
	"context"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/clock"
	"duplexfs.dev/duplexfs/internal/model"
	"duplexfs.dev/duplexfs/internal/protocol"
	"duplexfs.dev/duplexfs/internal/rpc"
	"duplexfs.dev/duplexfs/internal/wire"
)

const maxFileLeases = 4096

// fileLeases is the holder's side of the prototype of read leases.
type fileLeases struct {
	mutex   sync.Mutex
	entries map[model.Location]*fileLease
}

type fileLease struct {
	snapshot *model.Snapshot
	expiry   time.Duration
}

// findOrReserve returns the leased snapshot, or else a function that stores the reply of the lookup
// unless a recall has come first.
func (l *fileLeases) findOrReserve(location model.Location) (*model.Snapshot, func(*model.Snapshot)) {
	if protocol.FileLeaseDuration == 0 {
		return nil, func(*model.Snapshot) {}
	}
	now := clock.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if entry := l.entries[location]; entry != nil && entry.snapshot != nil && now < entry.expiry {
		return entry.snapshot, nil
	}
	if l.entries == nil || len(l.entries) > maxFileLeases {
		l.entries = map[model.Location]*fileLease{}
	}
	entry := &fileLease{expiry: now + protocol.FileLeaseDuration*9/10}
	l.entries[location] = entry
	return nil, func(snapshot *model.Snapshot) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if snapshot.Stat.Kind == model.KindFile {
			entry.snapshot = snapshot
		}
	}
}

func (l *fileLeases) recallFile(_ context.Context, _ *rpc.Conn, location *model.Location) (*wire.Empty, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.entries, *location)
	return nil, nil
}
