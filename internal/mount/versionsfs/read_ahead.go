package versionsfs

import "time"

// Each block takes two bucket requests in sequence, so a reader that continues from one block to the next requests the
// following ones ahead.

const (
	// maxUpcomingCount bounds those blocks for all readers together. A gateway serves 16 calls of a host at a time.
	maxUpcomingCount = 12
	// upcomingLifetime is how long after its arrival a block waits for its reader.
	upcomingLifetime = 2 * time.Second
)

// upcomingBlock is a call that was sent ahead. It has one of fileSystem.upcomingSlots until it is taken or expires.
type upcomingBlock struct {
	// data and err are set before loaded is closed.
	data          []byte
	err           error
	loaded, taken chan struct{}
}

// takeBlock returns the block at offset. It requires r.mutex.
func (r *reader) takeBlock(fs *fileSystem, offset uint64) ([]byte, error) {
	if len(r.block) > 0 && offset == r.blockOffset+blockBytes {
		r.requestBlocksAfter(fs, offset)
	}
	block := r.upcoming[offset]
	if block == nil {
		return r.fetchBlock(fs.config.Gateway, offset)
	}
	delete(r.upcoming, offset)
	close(block.taken)
	<-block.loaded
	return block.data, block.err
}

// requestBlocksAfter requires r.mutex.
func (r *reader) requestBlocksAfter(fs *fileSystem, start uint64) {
	if r.upcoming == nil {
		r.upcoming = map[uint64]*upcomingBlock{}
	}
	end := min(start+maxUpcomingCount*blockBytes, r.size)
	for offset := start + blockBytes; offset < end; offset += blockBytes {
		if r.upcoming[offset] != nil {
			continue
		}
		if !fs.upcomingSlots.TryAcquire(1) {
			return
		}
		block := &upcomingBlock{loaded: make(chan struct{}), taken: make(chan struct{})}
		r.upcoming[offset] = block
		go r.loadBlock(fs, offset, block) // ends upcomingLifetime after its call at the latest
	}
}

func (r *reader) loadBlock(fs *fileSystem, offset uint64, block *upcomingBlock) {
	defer fs.upcomingSlots.Release(1)
	block.data, block.err = r.fetchBlock(fs.config.Gateway, offset)
	close(block.loaded)
	select {
	case <-block.taken:
	case <-time.After(upcomingLifetime):
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.upcoming[offset] == block {
			delete(r.upcoming, offset)
		}
	}
}
