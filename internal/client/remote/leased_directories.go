package remote

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// maxDirectoryTimeAge keeps the times of a directory within 2 s of a change of its entries. They reach the shard of
// its parent within 0.6 s.
const maxDirectoryTimeAge = time.Second

// GetLeasedDirectory returns the cached directory at location and how long it stays valid without
// a recall. The duration is not positive if there is none.
func (c *Client) GetLeasedDirectory(location model.Location) (model.Stat, time.Duration) {
	stat, remaining, _ := c.directories.Get(location)
	return stat, remaining
}

// FindLeasedDirectory returns the cached directory at location. It renews an expired lease first.
func (c *Client) FindLeasedDirectory(location model.Location) (model.Stat, bool) {
	if c.config.Strict { // only a lookup checks the bucket
		return model.Stat{}, false
	}
	c.recordDirectoryUse()
	stat, _, isTrusted := c.directories.Get(location)
	if !isTrusted && stat.Inode != 0 {
		c.awaitRenewal(c.ctx, location.Directory.Home())
		stat, _, isTrusted = c.directories.Get(location)
	}
	if isTrusted {
		c.recordUsedDirectory(location)
	}
	return stat, isTrusted
}

// CheckPath counts the leading directories of path that still have their locations, and stores their attributes in
// stats, which has the same length. Their times can be outdated. It makes no call while leases cover them.
func (c *Client) CheckPath(ctx context.Context, path []model.FileRef, stats []model.Stat) (validCount int, err error) {
	c.recordDirectoryUse()
	for renewedIndex := -1; validCount < len(path); {
		if !c.config.Strict {
			count, isExpired := c.directories.GetPath(path[validCount:], stats[validCount:])
			validCount += count
			if validCount == len(path) {
				break
			}
			if isExpired && renewedIndex != validCount {
				c.awaitRenewal(ctx, path[validCount].Location.Directory.Home())
				renewedIndex = validCount
				continue
			}
		}
		stats[validCount], err = c.fetchStat(ctx, path[validCount].Location)
		if err != nil || stats[validCount].Inode != path[validCount].Inode {
			return validCount, IgnoreGone(err)
		}
		validCount++
	}
	return validCount, nil
}

// StatDirectory is LookupName for a name that is probably a directory, whose times the caller needs.
func (c *Client) StatDirectory(ctx context.Context, location model.Location) (model.Stat, error) {
	stat, isRecent := c.directories.GetRecent(location, maxDirectoryTimeAge)
	if isRecent && !c.config.Strict {
		return stat, nil
	}
	return c.fetchStat(ctx, location)
}

func (c *Client) fetchStat(ctx context.Context, location model.Location) (model.Stat, error) {
	reply, err := c.sendLookup(ctx, &protocol.LookupRequest{Location: location, CheckBucket: c.config.Strict}, nil)
	if err != nil {
		return model.Stat{}, err
	}
	c.recordQueuedCheck(location)
	if !reply.Found {
		return model.Stat{}, ErrNotFound
	}
	return reply.Snapshot.Stat, nil
}
