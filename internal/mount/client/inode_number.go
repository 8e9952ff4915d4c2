package client

import "duplexfs.dev/duplexfs/internal/api/model"

// GetInodeNumber returns the st_ino of the descriptors of h, by which /proc names them.
func (h *Handle) GetInodeNumber() uint64 { return h.inodeNumber }

func (o *OpenOptions) getInodeNumber(inode model.InodeID) uint64 {
	if o.GetInodeNumber == nil {
		return uint64(inode)
	}
	return o.GetInodeNumber(inode)
}

// IsOutdatedBy reports whether newest has replaced bytes of the revision that h reads, so that only a lock can
// advance h.
func (h *Handle) IsOutdatedBy(newest *model.Stat) bool {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	base := h.state.Base().Stat.Revision
	return newest.Revision > base && newest.AppendBase > base
}

// GetShardCount returns the number of shards that allocate inodes. It never changes.
func (c *Client) GetShardCount() int { return c.router.ShardCount() }
