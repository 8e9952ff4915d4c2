package backend

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
)

const catalogRetryInterval = 100 * time.Millisecond

// baseModified is the modification time of every object of the base layer.
var baseModified = time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC).UnixNano()

// Bucket is the configuration of one bucket.
type Bucket struct {
	ID         objects.BucketID   `json:"id"`
	Created    time.Time          `json:"created"`
	Versioning objects.Versioning `json:"versioning"`
	// HasFeed is true for the bucket whose changes go to the queue.
	HasFeed bool          `json:"has_feed"`
	Base    simdata.Layer `json:"base"`
}

// GetName returns the Name of key in the bucket.
func (b *Bucket) GetName(key string) objects.Name {
	name := objects.Name{Bucket: b.ID, Key: key}
	if index, isBase := b.Base.FindIndex(key); isBase {
		name.Base = &objects.Version{
			Summary: b.getBaseSummary(index),
			Headers: []objects.Pair{{Key: "Content-Type", Value: "application/pdf"}},
			Content: objects.Content{Generated: &objects.Generated{Index: index, Fingerprint: b.Base.GetFingerprint(index)}},
		}
	}
	return name
}

// getBaseSummary returns an ETag in the form of a multipart upload's, which clients know not to be
// an MD5 digest. So a listing need not generate the bytes.
func (b *Bucket) getBaseSummary(index int) objects.Summary {
	var digest [16]byte
	binary.BigEndian.PutUint64(digest[:], b.Base.GetFingerprint(index))
	binary.BigEndian.PutUint64(digest[8:], uint64(index))
	etag := append(hex.AppendEncode(make([]byte, 0, 34), digest[:]), "-1"...)
	return objects.Summary{IsNull: true, Modified: baseModified, Size: int64(b.Base.GetSize(index)), ETag: string(etag)}
}

// Settings is one revision of the cluster-wide configuration. It is immutable outside Update.
type Settings struct {
	Revision uint64             `json:"-"`
	Buckets  map[string]*Bucket `json:"buckets"`
	// Faults is nil while each node uses its profile.
	Faults *control.Faults `json:"faults"`
}

// Catalog keeps a node's copy of the Settings. A node that is cut off keeps its last copy, so bucket
// configuration is eventually consistent under faults, as in Amazon S3.
type Catalog struct {
	caller   statemachine.Caller
	announce func(ctx context.Context, revision uint64)
	settings atomic.Pointer[Settings]
}

// NewCatalog returns an empty Catalog. announce makes every reachable node call WaitForRevision.
func NewCatalog(caller statemachine.Caller, announce func(ctx context.Context, revision uint64)) *Catalog {
	catalog := &Catalog{caller: caller, announce: announce}
	catalog.settings.Store(&Settings{})
	return catalog
}

// Run follows the changes of the catalog until ctx ends.
func (c *Catalog) Run(ctx context.Context) {
	for ctx.Err() == nil {
		if err := c.WaitForRevision(ctx, c.GetSettings().Revision+1); err != nil {
			_ = clock.Sleep(ctx, catalogRetryInterval)
		}
	}
}

// GetSettings returns this node's copy.
func (c *Catalog) GetSettings() *Settings { return c.settings.Load() }

// WaitForRevision updates this node's copy to the newest revision, once that is at least revision.
func (c *Catalog) WaitForRevision(ctx context.Context, revision uint64) error {
	settings, err := c.fetchSettings(ctx, revision)
	if err != nil {
		return err
	}
	for {
		current := c.settings.Load()
		if current.Revision >= settings.Revision || c.settings.CompareAndSwap(current, settings) {
			return nil
		}
	}
}

func (c *Catalog) fetchSettings(ctx context.Context, minimumRevision uint64) (*Settings, error) {
	stored, err := callShard(ctx, c.caller, objects.WaitForCatalog.Operation, objects.CatalogShard,
		&objects.Catalog{Revision: minimumRevision})
	if err != nil {
		return nil, fmt.Errorf("read the bucket catalog: %w", err)
	}
	settings := &Settings{Revision: stored.Revision, Buckets: map[string]*Bucket{}}
	if stored.Revision > 0 {
		if err := json.Unmarshal(stored.Data, settings); err != nil {
			return nil, fmt.Errorf("decode the bucket catalog: %w", err)
		}
	}
	return settings, nil
}

// GetBucket returns the bucket called name, or s3error.NoSuchBucket.
func (c *Catalog) GetBucket(ctx context.Context, name string) (*Bucket, error) {
	if c.GetSettings().Buckets[name] == nil {
		if err := c.WaitForRevision(ctx, 0); err != nil {
			return nil, err
		}
	}
	return c.GetSettings().GetBucket(name)
}

// GetBucket returns the bucket called name, or s3error.NoSuchBucket.
func (s *Settings) GetBucket(name string) (*Bucket, error) {
	if bucket := s.Buckets[name]; bucket != nil {
		return bucket, nil
	}
	return nil, s3error.NoSuchBucket.Errorf("The bucket %q does not exist.", name)
}

// AddBucket adds bucket with a new id. One call of Catalog.Update can add one bucket.
func (s *Settings) AddBucket(name string, bucket Bucket) {
	bucket.ID, bucket.Created = objects.BucketID(s.Revision+1), time.Now()
	s.Buckets[name] = &bucket
}

// Update applies change to the newest settings atomically. It calls change again after a conflict.
func (c *Catalog) Update(ctx context.Context, change func(*Settings) error) error {
	for {
		settings, err := c.fetchSettings(ctx, 0)
		if err != nil {
			return err
		}
		if err := change(settings); err != nil {
			return err
		}
		next := &objects.Catalog{Revision: settings.Revision + 1}
		if next.Data, err = json.Marshal(settings); err != nil {
			return fmt.Errorf("encode the bucket catalog: %w", err)
		}
		_, err = callShard(ctx, c.caller, objects.ReplaceCatalog.Operation, objects.CatalogShard, next)
		if err == nil {
			c.announce(ctx, next.Revision)
			return c.WaitForRevision(ctx, next.Revision)
		}
		if !status.Is(err, status.Stale) {
			return fmt.Errorf("update the bucket catalog: %w", err)
		}
	}
}
