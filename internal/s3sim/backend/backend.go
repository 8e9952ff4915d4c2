// Package backend owns the simulated store's view of its shards: it routes and batches operations,
// merges listings with the base layer, and moves object bodies to and from chunks.
package backend

import (
	"context"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

const (
	// callTimeout is how long an operation waits for a shard without a leader.
	callTimeout = 15 * time.Second

	maxCachedDirectories = 100_000
	maxCachedSplits      = 4096
)

type directoryKey struct {
	bucket objects.BucketID
	name   string
}

// Backend is safe for concurrent use. Calls can wait until Run is running.
type Backend struct {
	caller  statemachine.Caller
	chunks  Chunks
	isLocal func(statemachine.ShardID) bool
	// queues is indexed by shard id minus 1.
	queues []chan []*submission
	writes *intake[*submission]
	reads  *intake[*lookup]
	// buffers and replicating limit the blocks that uploads hold and write, in bytes.
	buffers, replicating *semaphore.Weighted

	// The caches hold irreversible facts, so they need no invalidation.
	markedParents *otter.Cache[directoryKey, struct{}] // marked, along with every ancestor
	spread        *otter.Cache[directoryKey, struct{}]
	splits        *otter.Cache[directoryKey, *objects.Directory]
}

// New returns a Backend for the shards of caller. isLocal tells whether this node probably leads a shard.
func New(caller statemachine.Caller, chunks Chunks, isLocal func(statemachine.ShardID) bool) *Backend {
	backend := &Backend{
		caller:        caller,
		isLocal:       isLocal,
		chunks:        chunks,
		writes:        newIntake[*submission](maxWriteDelay),
		reads:         newIntake[*lookup](maxReadDelay),
		buffers:       semaphore.NewWeighted(maxUploadBufferBytes),
		replicating:   semaphore.NewWeighted(maxReplicatingBytes),
		markedParents: otter.Must(&otter.Options[directoryKey, struct{}]{MaximumSize: maxCachedDirectories}),
		spread:        otter.Must(&otter.Options[directoryKey, struct{}]{MaximumSize: maxCachedDirectories}),
		splits:        otter.Must(&otter.Options[directoryKey, *objects.Directory]{MaximumSize: maxCachedSplits}),
	}
	for range caller.ShardCount() {
		backend.queues = append(backend.queues, make(chan []*submission, maxQueuedRounds))
	}
	return backend
}

// Run sends batches until ctx ends.
func (b *Backend) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	for index, queue := range b.queues {
		collecting := new(sync.Mutex)
		for range sessionsPerShard {
			tasks.Go(func() { b.runSession(ctx, statemachine.ShardID(index+1), queue, collecting) })
		}
	}
	tasks.Go(func() { b.runReadRounds(ctx) })
	b.runWriteRounds(ctx)
	tasks.Wait()
}

func makeDirectoryKey(name *objects.Name) directoryKey {
	return directoryKey{name.Bucket, objects.GetDirectoryName(name.Key)}
}

// getShard returns the shard of name, or its home shard if this node has not seen the split yet.
func (b *Backend) getShard(name *objects.Name) statemachine.ShardID {
	directory, _ := b.splits.GetIfPresent(makeDirectoryKey(name))
	return directory.GetShard(name.Key, len(b.queues))
}

func (b *Backend) loadSplit(ctx context.Context, name *objects.Name) error {
	key := makeDirectoryKey(name)
	if _, isLoaded := b.splits.GetIfPresent(key); isLoaded {
		return nil
	}
	directory, err := callShard(ctx, b.caller, objects.GetDirectory.Operation,
		objects.GetHomeShard(name.Key, len(b.queues)), name)
	if err == nil {
		b.splits.Set(key, directory)
	}
	return err
}

func callShard[Request, Response any](
	ctx context.Context, caller statemachine.Caller, operation statemachine.Operation[Request, Response],
	shard statemachine.ShardID, request *Request,
) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return operation.Call(ctx, caller, shard, request)
}

// GetUpload returns a multipart upload and some of its parts, or s3error.NoSuchUpload.
func (b *Backend) GetUpload(ctx context.Context, request *objects.UploadRequest) (*objects.UploadResponse, error) {
	for {
		response, err := callShard(ctx, b.caller, objects.GetUpload.Operation, b.getShard(&request.Name), request)
		switch {
		case err != nil:
			return nil, err
		case response.Upload != nil:
			return response, nil
		case !response.IsMisrouted:
			return nil, DescribeFailure(s3error.NoSuchUpload)
		}
		if err := b.loadSplit(ctx, &request.Name); err != nil {
			return nil, err
		}
	}
}

var failureMessages = map[s3error.Code]string{
	s3error.ConditionalRequestConflict: "A conflicting operation changed the key during this conditional request.",
	s3error.InvalidPart:                "A listed part was not uploaded, or has another ETag or checksum.",
	s3error.MethodNotAllowed:           "The specified version is a delete marker.",
	s3error.NoSuchKey:                  "The specified key does not exist.",
	s3error.NoSuchUpload:               "The specified multipart upload does not exist.",
	s3error.NoSuchVersion:              "The specified version does not exist.",
	s3error.PreconditionFailed:         "At least one of the specified preconditions did not hold.",
	s3error.RequestTimeout:             "The request did not complete within the timeout period.",
}

// DescribeFailure returns the error for a code of the state machine, or nil for the empty code.
func DescribeFailure(code s3error.Code) error {
	if code == "" {
		return nil
	}
	return &s3error.Error{Code: code, Message: failureMessages[code]}
}
