package bucket

import (
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// GetTime returns the time on the store's clock, according to its last response. It errs on the early side.
func (c *Client) GetTime() time.Time { return c.store.serverTime.Load().bootTime.Add(clock.Now()) }
