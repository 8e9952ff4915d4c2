package gateway

import (
	"cmp"
	"fmt"
	"maps"
	"time"

	"github.com/spf13/pflag"

	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/gateway/admin/web"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/nfs"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile"
	"duplexfs.dev/duplexfs/internal/platform/config"
	"duplexfs.dev/duplexfs/internal/platform/httpserver"
	"duplexfs.dev/duplexfs/internal/security/bootstrap"
)

// minLeaseDuration leaves a host time to renew across a leader change.
const minLeaseDuration = 2 * time.Second

// maxLeaseDuration keeps the deadlines that are multiples of a lease far from an overflow.
const maxLeaseDuration = 30 * 24 * time.Hour

// defaultStateLimit holds about 28 million files.
const defaultStateLimit = 16 << 30

// Config describes one gateway. AddFlags documents the fields.
type Config struct {
	Node              shard.Config
	Bucket            bucket.Config
	Sync              reconcile.Config
	Web               web.Config
	NFS               nfs.Config
	AuditLog          string
	ContentCacheBytes int64
	DiskCacheBytes    int64
	LeaseDuration     time.Duration
}

// AddFlags binds every setting of a gateway.
func AddFlags(flags *pflag.FlagSet, c *Config) {
	shard.AddFlags(flags, &c.Node)
	bucket.AddFlags(flags, &c.Bucket)
	reconcile.AddFlags(flags, &c.Sync)
	web.AddFlags(flags, &c.Web)
	nfs.AddFlags(flags, &c.NFS)
	// The audit log makes every change traceable. It is off by default because it grows with each one;
	// turn it on once its disk and rotation are sized. See journal/decisions/operator-tools.md.
	flags.StringVar(&c.AuditLog, "audit-log", "",
		"`file` that receives a JSON line for each save, rename, delete, conflict, fenced write and broken lock")
	config.BytesVar(flags, &c.ContentCacheBytes, "content-cache-size", 256<<20, "memory for cached object content")
	config.BytesVar(flags, &c.DiskCacheBytes, "disk-cache-size", 8<<30,
		"space on the disk of --data-dir for cached object content; it shrinks when free space is low, and 0 disables it")
	config.BytesVar(flags, &c.Node.StateLimit, "state-limit", defaultStateLimit,
		"size of one copy of the cluster's state, above which unused rows are evicted to the bucket; 0 disables that")
	flags.DurationVar(&c.LeaseDuration, "lease", 10*time.Second,
		"time without renewal after which a host is fenced and loses its locks")
}

func (c *Config) validate() error {
	if c.LeaseDuration < minLeaseDuration {
		return fmt.Errorf("--lease %v is below the minimum of %v", c.LeaseDuration, minLeaseDuration)
	}
	if c.LeaseDuration > maxLeaseDuration {
		return fmt.Errorf("--lease %v is above the maximum of %v", c.LeaseDuration, maxLeaseDuration)
	}
	return cmp.Or(c.NFS.Validate(), c.Sync.Validate())
}

// listSharedSettings returns the configuration keys that a gateway takes over when it joins.
func (c *Config) listSharedSettings() (settings map[string]string, err error) {
	settings = map[string]string{
		"bucket": c.Bucket.Bucket, "prefix": c.Bucket.Prefix, "region": c.Bucket.Region, "s3-endpoint": c.Bucket.Endpoint,
		"sse": c.Bucket.Encryption.Method, "sse-kms-key-id": c.Bucket.Encryption.KMSKeyID,
		"queue-url": c.Bucket.QueueURL, "webhook-listen": c.Bucket.WebhookListen,
	}
	maps.Copy(settings, c.Sync.ListDefaultSettings())
	if c.Bucket.WebhookListen != "" {
		settings[bootstrap.WebhookTokenSetting], err = httpserver.ReadToken(c.Bucket.WebhookTokenFile)
	}
	maps.DeleteFunc(settings, func(_, value string) bool { return value == "" })
	return settings, err
}
