package backend

import (
	"context"
	"errors"
	"hash"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
)

const (
	// maxInlineSize is the largest body that travels inside a command.
	maxInlineSize = 128 << 10

	// A client that stalls holds a buffer until its request times out, so buffers are plentiful.
	// Blocks in replication also occupy memory on the other replicas, so they have a lower limit.
	maxUploadBufferBytes = 192 << 20
	maxReplicatingBytes  = 32 << 20
	chunkWritesPerUpload = 2
	chunkReadAhead       = 1
)

// Chunks is the part of chunk.Store that the backend uses.
type Chunks interface {
	Write(ctx context.Context, shard statemachine.ShardID, data []byte) (chunkref.Ref, error)
	Read(ctx context.Context, ref chunkref.Ref, offset, length uint64) ([]byte, error)
	Pin(ctx context.Context, refs []chunkref.Ref) error
}

// Payload is a body to store.
type Payload struct {
	// Reader must yield exactly Size bytes.
	Reader io.Reader
	Size   int64
	// Hashes receive every byte.
	Hashes []hash.Hash
	// IsPart forces the use of chunks, because an object is assembled from its parts' extents.
	IsPart bool
}

func (p *Payload) isInline() bool { return p.Size <= maxInlineSize && !p.IsPart }

// CanDeferETag reports whether Mutate sets the ETag of a version with this content, if that is empty.
func (p *Payload) CanDeferETag() bool { return p.isInline() && p.Size > 0 }

func (p *Payload) readBlock(size int64) ([]byte, error) {
	block := make([]byte, size)
	// io.ReadFull would drop a verification error that arrives with the last bytes.
	for filled := 0; filled < len(block); {
		count, err := p.Reader.Read(block[filled:])
		if filled += count; err != nil && (err != io.EOF || filled < len(block)) {
			return nil, p.convertReadError(err)
		}
	}
	return block, nil
}

func (p *Payload) expectEnd() error {
	if count, err := io.ReadFull(p.Reader, make([]byte, 1)); count > 0 || !errors.Is(err, io.EOF) {
		return p.convertReadError(err)
	}
	return nil
}

func (p *Payload) convertReadError(err error) error {
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return s3error.IncompleteBody.Errorf("The body does not have the declared length of %d bytes.", p.Size)
	}
	return err
}

// WriteContent reads payload and returns the Content for a mutation of name, which must follow
// within chunkref.PinInterval.
func (b *Backend) WriteContent(
	ctx context.Context, name *objects.Name, payload *Payload,
) (content objects.Content, err error) {
	if !payload.isInline() {
		content.Extents, err = b.writeChunks(ctx, name, payload)
	} else {
		content.Inline, err = payload.readBlock(payload.Size)
		for _, hash := range payload.Hashes {
			hash.Write(content.Inline)
		}
	}
	if err != nil {
		return content, err
	}
	return content, payload.expectEnd()
}

// writeChunks overlaps the reading, hashing and replication of consecutive blocks.
func (b *Backend) writeChunks(ctx context.Context, name *objects.Name, payload *Payload) ([]objects.Extent, error) {
	var mutex sync.Mutex
	extents := make([]objects.Extent, (payload.Size+chunkref.MaxSize-1)/chunkref.MaxSize)
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(chunkWritesPerUpload + 1)
	defer b.KeepExtents(ctx, func() []objects.Extent {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(extents)
	})()

	workers.Go(func() error {
		var hashing sync.WaitGroup
		defer hashing.Wait()
		for index := range extents {
			size := min(payload.Size-int64(index)*chunkref.MaxSize, chunkref.MaxSize)
			if err := b.buffers.Acquire(ctx, size); err != nil {
				return err
			}
			block, err := payload.readBlock(size)
			if err != nil {
				b.buffers.Release(size)
				return err
			}
			hashing.Wait()
			for _, hash := range payload.Hashes {
				hashing.Go(func() { hash.Write(block) })
			}
			workers.Go(func() error {
				defer b.buffers.Release(size)
				ctx, cancel := context.WithTimeout(ctx, callTimeout)
				defer cancel()
				if err := b.replicating.Acquire(ctx, size); err != nil {
					return err
				}
				defer b.replicating.Release(size)
				ref, err := b.chunks.Write(ctx, b.getShard(name), block)
				mutex.Lock()
				defer mutex.Unlock()
				extents[index] = objects.Extent{Chunk: ref, Length: ref.Size}
				return err
			})
		}
		return nil
	})
	return extents, workers.Wait()
}

func listChunks(extents []objects.Extent) (refs []chunkref.Ref) {
	for _, extent := range extents {
		if extent.Length > 0 {
			refs = append(refs, extent.Chunk)
		}
	}
	return refs
}

// KeepExtents pins the chunks of listExtents periodically, until stop is called.
func (b *Backend) KeepExtents(ctx context.Context, listExtents func() []objects.Extent) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var pinning sync.WaitGroup
	pinning.Go(func() {
		for clock.Sleep(ctx, chunkref.PinInterval) == nil {
			_ = b.PinExtents(ctx, listExtents()) // The mutation fails if a chunk was collected.
		}
	})
	return func() {
		cancel()
		pinning.Wait()
	}
}

// PinExtents keeps the chunks of extents for chunkref.PinInterval, so that a copy can refer to them
// even if its source is deleted meanwhile.
func (b *Backend) PinExtents(ctx context.Context, extents []objects.Extent) error {
	if len(extents) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return b.chunks.Pin(ctx, listChunks(extents))
}

// SliceExtents returns the extents of the length bytes at offset.
func SliceExtents(extents []objects.Extent, offset, length int64) (slice []objects.Extent) {
	for _, extent := range extents {
		if start, end := max(offset, 0), min(offset+length, int64(extent.Length)); start < end {
			slice = append(slice, objects.Extent{
				Chunk: extent.Chunk, Offset: extent.Offset + uint32(start), Length: uint32(end - start),
			})
		}
		offset -= int64(extent.Length)
	}
	return slice
}

// ReadContent writes length bytes of version, from offset, to writer. version comes from a
// GetRequest with WithBody.
func (b *Backend) ReadContent(
	ctx context.Context, writer io.Writer, version *objects.Version, offset, length int64,
) error {
	content := version.Content
	if generated := content.Generated; generated != nil {
		_, err := writer.Write(simdata.NewBaseRange(generated.Index, generated.Fingerprint, int(version.Summary.Size),
			int(offset), int(length)))
		return err
	}
	if len(content.Extents) == 0 {
		_, err := writer.Write(content.Inline[offset : offset+length])
		return err
	}

	extents := SliceExtents(content.Extents, offset, length)
	if len(extents) != 1 {
		return b.streamExtents(ctx, writer, extents)
	}
	block, err := b.readExtent(ctx, extents[0])
	if err == nil {
		_, err = writer.Write(block)
	}
	return err
}

func (b *Backend) readExtent(ctx context.Context, extent objects.Extent) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return b.chunks.Read(ctx, extent.Chunk, uint64(extent.Offset), uint64(extent.Length))
}

// streamExtents reads ahead of writer.
func (b *Backend) streamExtents(ctx context.Context, writer io.Writer, extents []objects.Extent) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	blocks := make(chan []byte, chunkReadAhead)
	var readError, writeError error
	go func() {
		defer close(blocks)
		for _, extent := range extents {
			var block []byte
			if block, readError = b.readExtent(ctx, extent); readError != nil {
				return
			}
			blocks <- block
		}
	}()
	for block := range blocks {
		if writeError != nil {
			continue
		}
		if _, writeError = writer.Write(block); writeError != nil {
			cancel()
		}
	}
	return errors.Join(writeError, readError)
}
