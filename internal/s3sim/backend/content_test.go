package backend

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
)

// memoryChunks keeps the bytes in memory and the records in the real state machine.
type memoryChunks struct {
	caller     statemachine.Caller
	data       sync.Map
	writeError error
}

func (m *memoryChunks) Write(ctx context.Context, shard statemachine.ShardID, data []byte) (chunkref.Ref, error) {
	ref := chunkref.Ref{Shard: shard, ID: md5.Sum(data), Size: uint32(len(data))}
	m.data.Store(ref, data)
	_, err := chunkref.Create.Call(ctx, m.caller, shard, &ref)
	return ref, errors.Join(err, m.writeError)
}

func (m *memoryChunks) Read(_ context.Context, ref chunkref.Ref, offset, length uint64) ([]byte, error) {
	data, _ := m.data.Load(ref)
	return data.([]byte)[offset:][:length], nil
}

func (*memoryChunks) Pin(context.Context, []chunkref.Ref) error { return nil }

func (c *repeatingCaller) countReferences() (total int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.DeliverAll()
	chunkref.Scan(&statemachine.View{Reader: c.States[1], Shard: 1}, chunkref.ID{},
		func(_ chunkref.Ref, usage chunkref.Usage) bool {
			total += usage.ReferenceCount
			return true
		})
	return total
}

func makeBody(index int) []byte {
	return simdata.NewDocument(simdata.Header{Sequence: uint64(index)}, 5000+index)
}

func newBodyPut(index int) objects.Mutation {
	put := newPut(&Bucket{ID: 1}, fmt.Sprintf("%d/key", index))
	put.Version.Content.Inline = makeBody(index)
	put.Version.Summary.Size = int64(len(put.Version.Content.Inline))
	return put
}

func assertBody(t *testing.T, backend *Backend, index int) {
	version, err := backend.GetVersion(t.Context(), &objects.GetRequest{Name: newBodyPut(index).Name, WithBody: true})
	var body bytes.Buffer
	if assert.NoError(t, err) &&
		assert.NoError(t, backend.ReadContent(t.Context(), &body, version, 0, version.Summary.Size)) {
		assert.Equal(t, makeBody(index), body.Bytes())
	}
}

func TestPackIsReferencedUntilItsLastObjectIsDeleted(t *testing.T) {
	for _, writeError := range []error{nil, errors.New("the pack's shard is unavailable")} {
		caller := newCaller()
		backend := startBackend(t, caller)
		backend.chunks.(*memoryChunks).writeError = writeError
		var round []*submission
		for index := range 20 {
			put := newBodyPut(index)
			round = append(round, &submission{
				shard: backend.getShard(&put.Name), mutations: []objects.Mutation{put}, done: make(chan struct{}),
			})
		}
		backend.packBodies(t.Context(), round)
		backend.distributeRound(round)

		for index, pending := range round {
			<-pending.done
			require.Equal(t, writeError == nil, caller.countReferences() > 0)
			assertBody(t, backend, index)
			_, err := backend.Mutate(t.Context(), objects.Mutation{
				Action: objects.Delete, Name: newBodyPut(index).Name, Selector: pending.results[0].Summary.GetSelector(),
			})
			require.NoError(t, err)
		}
		require.Zero(t, caller.countReferences())
	}
}

func TestConcurrentRequestsGetTheirOwnResults(t *testing.T) {
	backend := startBackend(t, newCaller())
	backend.writes.delay, backend.reads.delay = maxWriteDelay, maxReadDelay
	var clients sync.WaitGroup
	for index := range 500 {
		clients.Go(func() {
			summary, err := backend.Mutate(t.Context(), newBodyPut(index))
			assert.NoError(t, err)
			assert.EqualValues(t, len(makeBody(index)), summary.Size)
			assert.Equal(t, fmt.Sprintf("%x", md5.Sum(makeBody(index))), summary.ETag)
			assertBody(t, backend, index)
		})
	}
	clients.Wait()
}

func TestListingsThatOverfillOneBatchAreAllAnswered(t *testing.T) {
	const keyCount = 900
	backend, bucket := startBackend(t, newCaller()), &Bucket{ID: 1}
	var puts []objects.Mutation
	for index := range keyCount {
		puts = append(puts, newPut(bucket, fmt.Sprintf("directory/%d", index)))
	}
	_, err := backend.MutateAll(t.Context(), puts)
	require.NoError(t, err)
	require.False(t, backend.isLocal(backend.getShard(&puts[0].Name)))
	backend.reads.delay, backend.reads.windowStart = quietInterval, time.Now()
	var clients sync.WaitGroup
	for index := range 20 {
		clients.Go(func() {
			query := ListQuery{Prefix: "directory/", Limit: keyCount - index}
			entries, _, err := backend.List(t.Context(), bucket, query)
			assert.NoError(t, err)
			assert.Len(t, entries, keyCount-index)
		})
	}
	clients.Wait()
}

func TestWriteContentRefusesInvalidBodies(t *testing.T) {
	backend, verificationError := startBackend(t, newCaller()), errors.New("wrong signature")
	for _, size := range []int{100, 2*chunkref.MaxSize + 1} {
		body := simdata.NewDocument(simdata.Header{}, size+1)
		digest := md5.New()
		write := func(reader io.Reader) error {
			_, err := backend.WriteContent(t.Context(), &objects.Name{Key: "key"}, &Payload{
				Reader: reader, Size: int64(size), Hashes: []hash.Hash{digest},
			})
			return err
		}
		require.NoError(t, write(bytes.NewReader(body[:size])))
		require.Equal(t, md5.Sum(body[:size]), [md5.Size]byte(digest.Sum(nil)))
		require.True(t, s3error.Is(write(bytes.NewReader(body)), s3error.IncompleteBody))
		require.True(t, s3error.Is(write(bytes.NewReader(body[:size-1])), s3error.IncompleteBody))
		require.ErrorIs(t,
			write(iotest.DataErrReader(io.MultiReader(bytes.NewReader(body[:size]), iotest.ErrReader(verificationError)))),
			verificationError)
	}
	require.True(t, backend.buffers.TryAcquire(maxUploadBufferBytes))
}
