package client

import (
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	recentSnapshotCount = 127
	// recentSnapshotLifetime is far below the time after which a gateway reclaims an unpinned chunk.
	recentSnapshotLifetime = time.Second
)

// recentSnapshots carries the reply of a lookup to the open that follows it. It is direct-mapped:
// a collision costs that open one request.
type recentSnapshots [recentSnapshotCount]atomic.Pointer[recentSnapshot]

type recentSnapshot struct {
	snapshot    *model.Snapshot
	receiveTime time.Duration
}

func (r *recentSnapshots) addSnapshot(snapshot *model.Snapshot) {
	r[snapshot.Stat.Inode%recentSnapshotCount].Store(&recentSnapshot{snapshot, clock.Now()})
}

// findSnapshot returns the revision that stat names or a newer one, or nil.
func (r *recentSnapshots) findSnapshot(stat *model.Stat) *model.Snapshot {
	recent := r[stat.Inode%recentSnapshotCount].Load()
	if recent == nil || recent.snapshot.Stat.Inode != stat.Inode || recent.snapshot.Stat.Revision < stat.Revision ||
		recent.snapshot.Stat.ImportIndex != stat.ImportIndex || // It can belong to another name of the file.
		clock.Now()-recent.receiveTime > recentSnapshotLifetime {
		return nil
	}
	return recent.snapshot
}
