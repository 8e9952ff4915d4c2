package gateway

import (
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/gateway/admin/web"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile"
	"duplexfs.dev/duplexfs/internal/platform/config"
)

// minLeaseDuration leaves a host time to renew across a leader change.
const minLeaseDuration = 2 * time.Second

// Config describes one gateway. AddFlags documents the fields.
type Config struct {
	Node              shard.Config
	Bucket            bucket.Config
	Sync              reconcile.Config
	Web               web.Config
	AuditLog          string
	ContentCacheBytes int64
	LeaseDuration     time.Duration
}

// AddFlags binds every setting of a gateway.
func AddFlags(flags *pflag.FlagSet, c *Config) {
	shard.AddFlags(flags, &c.Node)
	bucket.AddFlags(flags, &c.Bucket)
	reconcile.AddFlags(flags, &c.Sync)
	web.AddFlags(flags, &c.Web)
	flags.StringVar(&c.AuditLog, "audit-log", "", "`file` that receives a JSON line for each save, rename, delete, conflict, fenced write and broken lock")
	config.BytesVar(flags, &c.ContentCacheBytes, "content-cache-size", 256<<20, "memory for cached object content")
	flags.DurationVar(&c.LeaseDuration, "lease", 10*time.Second, "time without renewal after which a host is fenced and loses its locks")
}

func (c *Config) validate() error {
	if c.LeaseDuration < minLeaseDuration {
		return fmt.Errorf("--lease %v is below the minimum of %v", c.LeaseDuration, minLeaseDuration)
	}
	return c.Sync.Validate()
}
