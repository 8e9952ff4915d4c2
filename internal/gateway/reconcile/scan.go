package reconcile

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/load"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	// minScanPeriod is the least time between two scans of a directory.
	minScanPeriod   = 15 * time.Second
	minScanPageCost = 100
	maxScanPageCost = 1000
	// scanPageLength is the number of directories between two checkpoints.
	scanPageLength = 256
)

// scanDirectories compares each listed directory of the shard with the bucket, over and over.
func (t *term) scanDirectories(ctx context.Context) error {
	if t.leader.Shard == model.RootDirectory.Home() {
		// In a new bucket, every directory is then imported from its events and needs no listing.
		if err := t.listSmallDirectory(ctx, model.RootDirectory); err != nil {
			return err
		}
	}
	page, err := bucketsync.GetScanPosition.Call(ctx, t.leader, t.leader.Shard, &wire.Empty{})
	for start := time.Now(); err == nil && clock.Sleep(ctx, minScanPeriod-time.Since(start)) == nil; {
		start = time.Now()
		err = t.finishScanPass(ctx, page)
	}
	return err
}

// listSmallDirectory lists a directory if that takes one request, so that the scan covers it.
func (t *term) listSmallDirectory(ctx context.Context, id model.InodeID) error {
	directory, err := t.engine.GetCurrentDirectory(ctx, id)
	if err != nil || directory.Listed {
		return err
	}
	page, err := t.service.bucket.List(ctx, bucket.ListRequest{Prefix: directory.Prefix, Delimiter: "/"})
	if err != nil {
		return err
	}
	if !page.IsTruncated {
		err = t.service.ListDirectory(ctx, id, false)
	}
	return cmp.Or(err, t.scanPacer.waitAfterRequest(ctx),
		t.service.throttleScan(ctx, 2*max(minScanPageCost, len(page.Versions)+len(page.Prefixes))))
}

func (s *Service) throttleScan(ctx context.Context, itemCount int) error {
	itemCount = min(max(itemCount, minScanPageCost), maxScanPageCost)
	err := s.scanLimiter.WaitN(ctx, itemCount)
	if err != nil {
		return err
	}
	return s.workers.backgroundGate.AwaitTurn(ctx, load.ClassCheck, "scan", time.Duration(itemCount)*scanItemCost)
}

// scanRemovedDirectories runs beside scanDirectories, so that the tombstones of a large move do not delay that.
func (t *term) scanRemovedDirectories(ctx context.Context) (err error) {
	for err == nil && clock.Sleep(ctx, 2*minScanPeriod) == nil {
		err = engine.IgnoreStale(t.newScan().CompareRemovedPrefixes(ctx, t.leader.Shard))
	}
	return err
}

func (t *term) newScan() *engine.Repair {
	s := t.service
	return &engine.Repair{
		Engine: &t.engine, ImportKeys: s.importScannedKeys,
		Throttle: func(ctx context.Context, itemCount int) error {
			scannedVersionCount.Add(float64(itemCount))
			return s.throttleScan(ctx, itemCount)
		},
		NeedsAudit: s.needsAudit,
	}
}

func (t *term) newPacedScan() *engine.Repair {
	repair := t.newScan()
	importKeys, throttle := repair.ImportKeys, repair.Throttle
	repair.ImportKeys = func(ctx context.Context, keys []engine.KeyHints) error {
		// which each pass gives an unversioned marker
		if slices.ContainsFunc(keys, func(key engine.KeyHints) bool { return !key.Hints.HasOtherEvent }) {
			t.scanPacer.noteReason()
		}
		return importKeys(ctx, keys)
	}
	repair.Throttle = func(ctx context.Context, itemCount int) error {
		return cmp.Or(t.scanPacer.waitAfterRequest(ctx), throttle(ctx, itemCount))
	}
	return repair
}

func isScanned(directory *namespace.Directory) bool {
	return directory.Listed || directory.Covers(namespace.CoverageEvents)
}

// countScannedDirectories stops at the number that the full rate covers in pacedScanPeriod.
func (t *term) countScannedDirectories(ctx context.Context) (count int, err error) {
	limit := t.service.config.ScanRate * int(pacedScanPeriod.Seconds()) / minScanPageCost
	for page := (namespace.DirectoryPage{Limit: scanPageLength, SkipsEvicted: true}); count < limit; {
		records, err := namespace.ListDirectories.Call(ctx, t.leader, t.leader.Shard, &page)
		if err != nil || len(records.Directories) == 0 {
			return count, err
		}
		for index := range records.Directories {
			if page.After = records.Directories[index].ID; isScanned(&records.Directories[index]) {
				count++
			}
		}
	}
	return count, nil
}

// finishScanPass scans the directories from page on, and resets page.
func (t *term) finishScanPass(ctx context.Context, page *namespace.DirectoryPage) error {
	directoryCount, err := t.countScannedDirectories(ctx)
	if err != nil {
		return err
	}
	t.scanPacer.beginPass(directoryCount)
	repair := t.newPacedScan()
	page.Limit, page.SkipsEvicted = scanPageLength, true // The checks of used names heal an evicted directory.
	for {
		records, err := namespace.ListDirectories.Call(ctx, t.leader, t.leader.Shard, page)
		if err != nil {
			return err
		}
		for _, directory := range records.Directories {
			if !isScanned(&directory) {
				continue
			}
			startTime := time.Now()
			if directory.Listed {
				err = repair.ComparePrefix(ctx, directory.Prefix)
			} else {
				err = t.listSmallDirectory(ctx, directory.ID)
			}
			if err != nil {
				if err := clock.Sleep(ctx, time.Second); err != nil {
					return err
				}
				slog.Debug("the scan skips a directory", "prefix", directory.Prefix, "error", err)
			}
			if err := t.scanPacer.waitAfterDirectory(ctx, startTime); err != nil {
				return err
			}
		}
		previous := page.After
		if page.After = 0; len(records.Directories) == page.Limit {
			page.After = records.Directories[page.Limit-1].ID
		}
		if page.After != previous {
			if _, err := bucketsync.SaveScanPosition.Call(ctx, t.leader, t.leader.Shard, page); err != nil {
				return err
			}
		}
		if page.After == 0 {
			return nil
		}
	}
}

func (s *Service) needsAudit(key string, version model.VersionID) bool {
	_, isAudited := s.auditedVersions.GetIfPresent(hashKeyVersion(key, version))
	return !isAudited
}

func hashKeyVersion(key string, version model.VersionID) uint64 {
	return xxhash.Sum64String(key + "\x00" + string(version))
}

// importScannedKeys is the engine.Importer of the scan. A key that fails waits for the next pass.
func (s *Service) importScannedKeys(ctx context.Context, keys []engine.KeyHints) error {
	if s.importDifferences(ctx, keys) != nil {
		return ctx.Err()
	}
	return nil
}

// importDifferences makes one attempt at each of keys, which a comparison with the bucket has found.
func (s *Service) importDifferences(ctx context.Context, keys []engine.KeyHints) error {
	if _, err := s.importOnce(ctx, keys, false); err != nil {
		return err
	}
	for _, key := range keys {
		for _, version := range key.Hints.Created {
			s.auditedVersions.Set(hashKeyVersion(key.Key, version), struct{}{})
		}
	}
	return nil
}
