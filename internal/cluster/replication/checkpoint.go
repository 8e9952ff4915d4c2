package replication

import (
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// A checkpoint starts after a number of segments or an interval, which bound the replay at a restart. Both are
	// random, because replicas write the same log, and a quorum should not be busy with checkpoints at the same time.
	minCheckpointSegments, maxCheckpointSegments = 7, 11
	minCheckpointInterval, maxCheckpointInterval = 15 * time.Second, 20 * time.Second
	// The log keeps minRetainedSegments for a future leader's followers, and more for a follower that is
	// known to lag. A live follower may be receiving a snapshot, which is useless if the log moves past it.
	minRetainedSegments     = 2
	offlineFollowerSegments = 64
	liveFollowerSegments    = 256
	// Followers get at most 1/followerSpaceDivisor of the space that the log has or could take. The rest is for the
	// state and for the log until the next checkpoint, without which no segment could be dropped again.
	followerSpaceDivisor = 4
	// maxUncommittedSegments is the age at which the entries of a replica that cannot commit are written again.
	maxUncommittedSegments = 32
)

type checkpointState struct {
	isRunning bool
	// The next checkpoint starts at dueTime or dueSegment.
	dueTime    time.Duration
	dueSegment uint32
}

// tickCheckpoint makes the applied state durable from time to time, so that the log can be truncated.
func (rt *Runtime) tickCheckpoint() {
	_, segment := rt.storage.log.GetSegmentRange()
	last := &rt.checkpoint
	if last.isRunning && rt.storage.state.IsWaitingForSpace() {
		rt.truncateLog(0)
	}
	if last.isRunning || segment < last.dueSegment && rt.now < last.dueTime {
		return
	}
	*last = checkpointState{
		isRunning:  true,
		dueTime:    rt.now + minCheckpointInterval + rand.N(maxCheckpointInterval-minCheckpointInterval),
		dueSegment: segment + minCheckpointSegments + rand.Uint32N(maxCheckpointSegments-minCheckpointSegments+1),
	}
	flushedIndexes, needsSync := map[*replica]uint64{}, false
	for _, replica := range rt.getReplicas() {
		flushedIndexes[replica] = 0
		needsSync = needsSync || replica.dispatchedIndex > replica.checkpointIndex
	}
	rt.goroutines.Go(func() {
		for replica := range flushedIndexes {
			flushedIndexes[replica] = replica.partition.Flush()
		}
		if needsSync && rt.storage.state.Sync(rt.ctx) != nil {
			return
		}
		usage, err := rt.config.FS.GetDiskUsage(rt.config.Directory)
		if err != nil {
			usage.AvailBytes = math.MaxInt64
		}
		rt.postEvent(func() {
			for replica, index := range flushedIndexes {
				// The snapshot that replaces a stopped replica can precede index.
				if !replica.stopped {
					replica.checkpointIndex = max(replica.checkpointIndex, index)
				}
			}
			last.isRunning = false
			rt.truncateLog(usage.AvailBytes)
		})
	})
}

// relocateUncommitted appends the entries after the checkpoint again if they start before segment. A replica
// that has lost its leader would otherwise retain every segment that the other groups write.
// The log removes the old segments only once the copies are durable.
func (r *replica) relocateUncommitted(segment uint32) {
	if r.stopped || r.checkpointIndex != r.hardState.Commit || r.hasApplyBacklog() ||
		r.log.getSegmentAfter(r.checkpointIndex) >= segment ||
		r.runtime.storage.log.GetOpenBytes() > maxOpenBatchBytes {
		return
	}
	entries, err := r.log.Entries(r.checkpointIndex+1, r.log.getLastIndex()+1, math.MaxUint64)
	r.runtime.storage.exitOnError(err)
	for _, entry := range entries {
		r.log.appendEntry(entry)
	}
}

// truncateLog drops the segments that no replica needs after its checkpoint, and that no follower gets on a disk with
// availableBytes of free space.
func (rt *Runtime) truncateLog(availableBytes uint64) {
	log := rt.storage.log
	first, last := log.GetSegmentRange()
	affordable := (uint64(last-first) + availableBytes/uint64(rt.config.segmentBytes)) / followerSpaceDivisor
	oldest := last - min(last, minRetainedSegments)
	for _, replica := range rt.getReplicas() {
		replica.relocateUncommitted(last - min(last, maxUncommittedSegments))
		oldest = min(oldest, replica.log.getSegmentAfter(replica.checkpointIndex))
		if replica.leadership != nil {
			replica.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
				limit := uint32(offlineFollowerSegments)
				if remote := replica.findRemote(id); remote != nil && remote.isLive() && !remote.peer.isDiskSlow {
					limit = liveFollowerSegments
				}
				limit = uint32(min(uint64(limit), affordable))
				needed := replica.log.getSegmentAfter(max(progress.Match, progress.PendingSnapshot))
				oldest = min(oldest, max(needed, last-min(last, limit)))
			})
		}
	}
	for _, replica := range rt.getReplicas() {
		replica.log.discardSegmentsBefore(oldest)
	}
	log.DropBefore(oldest)
	first, _ = log.GetSegmentRange()
	logSegmentCount.Set(float64(last - first + 1))
}
