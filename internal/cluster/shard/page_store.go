package shard

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// The object of a page is: the format (1 byte), and then its statemachine.PageContent, compressed with Zstandard and
// sealed with AES-128-GCM. The nonce is 0, since each secret seals one message.
const (
	pageFormat = 1

	maxConcurrentFetches = 256
	pageFetchTimeout     = 20 * time.Second
	// cachedRowOverheadBytes is the size of a statemachine.Row.
	cachedRowOverheadBytes = 48
	// maxRememberedFetches bounds pageCache.fetched to a few MB.
	maxRememberedFetches = 65536
)

var pageFetchCount = promauto.NewCounter(prometheus.CounterOpts{
	Name: "duplexfs_state_page_fetches_total", Help: "Pages of evicted state that were read from the bucket.",
})

// PageStore keeps the pages of evicted rows.
type PageStore interface {
	// PutPage returns the version of the new object.
	PutPage(ctx context.Context, name string, body []byte) (version string, err error)
	// GetPage fails with status.DataLoss if the version no longer exists.
	GetPage(ctx context.Context, name, version string) ([]byte, error)
	// RepairPage makes version current again if another program has deleted or overwritten it. change describes that, or
	// is empty. It fails with status.DataLoss if the object no longer has that version.
	RepairPage(ctx context.Context, name, version string) (change string, err error)
	// DeletePage returns nil once no further attempt can delete the object. version is empty if it is unknown.
	DeletePage(ctx context.Context, name, version string) error
}

// The options are constant and valid, so neither constructor fails.
var (
	getPageEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
		return encoder
	})
	getPageDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil)
		return decoder
	})
)

func formatPageName(shard statemachine.ShardID, object *statemachine.PageObject) string {
	return fmt.Sprintf("%016x-%d", object.ID, shard)
}

func newPageCipher(object *statemachine.PageObject) (sealer cipher.AEAD, nonce []byte) {
	block, _ := aes.NewCipher(object.Secret[:]) // The length of the key is valid.
	sealer, _ = cipher.NewGCM(block)
	return sealer, make([]byte, sealer.NonceSize())
}

func encodePage(object *statemachine.PageObject, content *statemachine.PageContent) []byte {
	sealer, nonce := newPageCipher(object)
	return sealer.Seal([]byte{pageFormat}, nonce, getPageEncoder().EncodeAll(wire.Encode(content), nil), nil)
}

func decodePage(object *statemachine.PageObject, body []byte) (*statemachine.PageContent, error) {
	if len(body) == 0 || body[0] != pageFormat {
		return nil, status.Errorf(status.DataLoss, "the object does not have format %d", pageFormat)
	}
	sealer, nonce := newPageCipher(object)
	encoded, err := sealer.Open(nil, nonce, body[1:], nil)
	if err == nil {
		encoded, err = getPageDecoder().DecodeAll(encoded, nil)
	}
	if err != nil {
		return nil, status.Errorf(status.DataLoss, "the object is corrupt: %v", err)
	}
	return wire.Decode[statemachine.PageContent](encoded)
}

// pageCache reads pages for all shards of a node. It identifies each by its secret.
type pageCache struct {
	store    PageStore
	contents *otter.Cache[[16]byte, *statemachine.PageContent]
	// fetched has the pages that queries have read from the store.
	fetched *otter.Cache[[16]byte, struct{}]
	flights singleflight.Group
	slots   *semaphore.Weighted
}

func newPageCache(store PageStore, capacityBytes int64) *pageCache {
	return &pageCache{
		store: store, slots: semaphore.NewWeighted(maxConcurrentFetches),
		fetched: otter.Must(&otter.Options[[16]byte, struct{}]{MaximumSize: maxRememberedFetches}),
		contents: otter.Must(&otter.Options[[16]byte, *statemachine.PageContent]{
			MaximumWeight: uint64(max(capacityBytes, 1)),
			Weigher: func(_ [16]byte, content *statemachine.PageContent) uint32 {
				return uint32(content.Msgsize() + len(content.Rows)*cachedRowOverheadBytes)
			},
		}),
	}
}

// GetContent implements statemachine.PageSource.
func (c *pageCache) GetContent(object *statemachine.PageObject) *statemachine.PageContent {
	content, _ := c.contents.GetIfPresent(object.Secret)
	return content
}

// fetchContent shares one request between its callers, so that request has its own timeout.
func (c *pageCache) fetchContent(
	ctx context.Context, shard statemachine.ShardID, object *statemachine.PageObject,
) (*statemachine.PageContent, error) {
	content := c.GetContent(object)
	if content != nil {
		return content, nil
	}
	flight := c.flights.DoChan(string(object.Secret[:]), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), pageFetchTimeout)
		defer cancel()
		content, err := c.downloadContent(ctx, shard, object)
		if err == nil {
			c.contents.Set(object.Secret, content)
		}
		return content, err
	})
	select {
	case result := <-flight:
		return result.Val.(*statemachine.PageContent), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// downloadContent fails with status.DataLoss or status.Unavailable. Callers would take another code for the result of
// their operation.
func (c *pageCache) downloadContent(
	ctx context.Context, shard statemachine.ShardID, object *statemachine.PageObject,
) (content *statemachine.PageContent, err error) {
	name := formatPageName(shard, object)
	var body []byte
	err = c.slots.Acquire(ctx, 1)
	if err == nil {
		pageFetchCount.Inc()
		body, err = c.store.GetPage(ctx, name, string(object.Version))
		c.slots.Release(1)
	}
	if err == nil {
		content, err = decodePage(object, body)
	}
	switch {
	case err == nil:
		return content, nil
	case status.Is(err, status.DataLoss):
		return nil, status.Errorf(status.DataLoss, "page %s of the evicted state is lost: %v", name, err)
	}
	slog.Debug("cannot read a page of the evicted state", "page", name, "error", err)
	return nil, status.Errorf(status.Unavailable, "read page %s of the evicted state: %v", name, err)
}
