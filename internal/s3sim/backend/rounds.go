package backend

import (
	"bytes"
	"context"
	"encoding/hex"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/s3sim/checksum"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
)

// Mutations commit in rounds. A round writes the small bodies of all its requests as one chunk,
// the pack, and then sends one batch to each shard. So the bytes pass through neither the Raft log
// nor the database, and the requests share every message and fdatasync.
const (
	maxWriteDelay = 60 * time.Millisecond

	// minPackBytes is the size below which a file costs more than bodies inside the commands.
	minPackBytes = 48 << 10
	packTimeout  = time.Second

	maxPendingSubmissions = 16384
	maxConcurrentRounds   = 8
	maxQueuedRounds       = 4096
	sessionsPerShard      = 2
	maxBatchBytes         = 1 << 20
)

func (s *submission) countBytes() (byteCount int) {
	for index := range s.mutations {
		byteCount += s.mutations[index].Msgsize()
	}
	return byteCount
}

func (b *Backend) runWriteRounds(ctx context.Context) {
	var rounds errgroup.Group
	rounds.SetLimit(maxConcurrentRounds)
	for round := range b.writes.takeRounds(ctx) {
		rounds.Go(func() error {
			computeETags(round)
			b.packBodies(ctx, round)
			b.distributeRound(round)
			return nil
		})
	}
	_ = rounds.Wait()
}

// computeETags sets the ETags that the requests of round have deferred, because MD5 is faster for many bodies.
func computeETags(round []*submission) {
	summaries, bodies := make([]*objects.Summary, 0, len(round)), make([][]byte, 0, len(round))
	for _, pending := range round {
		version := pending.mutations[0].Version
		if version != nil && version.Summary.ETag == "" && len(version.Content.Inline) > 0 {
			summaries, bodies = append(summaries, &version.Summary), append(bodies, version.Content.Inline)
		}
	}
	for index, digest := range checksum.ComputeMD5s(bodies) {
		summaries[index].ETag = hex.EncodeToString(digest[:])
	}
}

// packBodies replaces the inline bodies of round with extents of a pack. If the pack cannot be
// written, the bodies stay inline, so one unavailable shard does not block the keys of the others.
func (b *Backend) packBodies(ctx context.Context, round []*submission) {
	var packed []*objects.Mutation
	var bodies [][]byte
	size := 0
	for _, pending := range round {
		mutation := &pending.mutations[0]
		if mutation.Version == nil {
			continue
		}
		if body := mutation.Version.Content.Inline; len(body) > 0 && size+len(body) <= chunkref.MaxSize {
			packed, bodies, size = append(packed, mutation), append(bodies, body), size+len(body)
		}
	}
	if size < minPackBytes {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, packTimeout)
	defer cancel()
	ref, err := b.chunks.Write(ctx, b.choosePackShard(), bytes.Join(bodies, nil))
	if err != nil {
		return
	}
	extent := objects.Extent{Chunk: ref}
	for index, mutation := range packed {
		extent.Offset, extent.Length = extent.Offset+extent.Length, uint32(len(bodies[index]))
		version := *mutation.Version
		version.Content = objects.Content{Extents: []objects.Extent{extent}}
		mutation.Version = &version
	}
}

// choosePackShard prefers a shard that this node leads, which saves one transfer of the pack.
func (b *Backend) choosePackShard() statemachine.ShardID {
	indexes := rand.Perm(len(b.queues))
	for _, index := range indexes {
		if b.isLocal(statemachine.ShardID(index + 1)) {
			return statemachine.ShardID(index + 1)
		}
	}
	return statemachine.ShardID(indexes[0] + 1)
}

func (b *Backend) distributeRound(round []*submission) {
	byShard := map[statemachine.ShardID][]*submission{}
	for _, pending := range round {
		byShard[pending.shard] = append(byShard[pending.shard], pending)
	}
	for shard, submissions := range byShard {
		select {
		case b.queues[shard-1] <- submissions:
		default:
			finishSubmissions(submissions, nil, errQueueFull)
		}
	}
}

// runSession sends one batch at a time to shard. The session that holds collecting fills its batch.
func (b *Backend) runSession(
	ctx context.Context, shard statemachine.ShardID, queue <-chan []*submission, collecting *sync.Mutex,
) {
	session := rand.Uint64()
	for sequence := uint64(1); ; sequence++ {
		collecting.Lock()
		submissions := collectBatch(ctx, queue)
		collecting.Unlock()
		if len(submissions) == 0 {
			return
		}
		batch := &objects.Batch{
			Session: session, Sequence: sequence, Mutations: make([]objects.Mutation, 0, len(submissions)),
		}
		for _, pending := range submissions {
			batch.Mutations = append(batch.Mutations, pending.mutations...)
		}
		response, err := callShard(ctx, b.caller, objects.Mutate.Operation, shard, batch)
		finishSubmissions(submissions, response, err)
	}
}

// collectBatch waits for a round and adds those that are queued behind it, or returns if ctx ends.
func collectBatch(ctx context.Context, queue <-chan []*submission) (batch []*submission) {
	for byteCount := 0; len(batch) == 0 || len(queue) > 0 && byteCount < maxBatchBytes; {
		select {
		case submissions := <-queue:
			for _, pending := range submissions {
				batch, byteCount = append(batch, pending), byteCount+pending.countBytes()
			}
		case <-ctx.Done():
			return batch
		}
	}
	return batch
}

func finishSubmissions(submissions []*submission, response *objects.BatchResponse, err error) {
	offset := 0
	for _, pending := range submissions {
		if pending.err = err; err == nil {
			pending.results = response.Results[offset:]
			offset += len(pending.mutations)
		}
		close(pending.done)
	}
}
