package engine

import (
	"context"
	"errors"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	exportMetadataCapacity = 100_000
	prefetchConcurrency    = 64
)

// exportMetadata is that of one version. Its id is empty if an object client wrote the version.
type exportMetadata struct {
	id       string
	replaced model.VersionID
}

type versionKey struct {
	key     string
	version model.VersionID
}

// EnableAuditCache makes audits fetch metadata concurrently and remember it; that of a version never
// changes. They also remember long listings, and the former permissions of directories.
func (e *Engine) EnableAuditCache() {
	e.exportMetadata = otter.Must(&otter.Options[versionKey, exportMetadata]{MaximumSize: exportMetadataCapacity})
	e.storedHistories = otter.Must(&otter.Options[storedHistoryKey, permissionHistory]{MaximumSize: storedHistoryCapacity})
	e.successors = otter.Must(&otter.Options[versionKey, model.VersionID]{MaximumSize: successorCapacity})
}

func (e *Engine) getExportMetadata(ctx context.Context, key string, version model.VersionID) (exportMetadata, error) {
	if e.exportMetadata != nil {
		if cached, isCached := e.exportMetadata.GetIfPresent(versionKey{key, version}); isCached {
			return cached, nil
		}
	}
	object, err := e.headObject(ctx, key, version)
	if refusal, isRefusal := errors.AsType[refusalError](err); isRefusal && status.Is(refusal, status.InvalidArgument) {
		return exportMetadata{}, nil // the version is encrypted with a customer's key, which the gateway never uses
	}
	id, replaced := parseExportMetadata(object)
	if object != nil && version != bucket.NullVersion && e.exportMetadata != nil {
		e.exportMetadata.Set(versionKey{key, version}, exportMetadata{id, replaced})
	}
	return exportMetadata{id, replaced}, err
}

// prefetchExportMetadata caches the metadata of the versions in history at whose index isNeeded is true. The caller
// meets any error again.
func (e *Engine) prefetchExportMetadata(
	ctx context.Context, key string, history []historyItem, isNeeded func(index int) bool,
) {
	if e.exportMetadata == nil || len(history) < 3 {
		return
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(prefetchConcurrency)
	for index := 0; index < len(history) && ctx.Err() == nil; index++ {
		if item := history[index]; !item.isMarker && isNeeded(index) {
			group.Go(func() error {
				_, err := e.getExportMetadata(ctx, key, item.ID)
				return err
			})
		}
	}
	_ = group.Wait()
}
