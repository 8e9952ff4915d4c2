package reconcile

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/content"
)

// formerOwner implements engine.FormerOwner.
type formerOwner struct {
	bucket  *bucket.Client
	content *content.Service
}

func (f formerOwner) HasLostOwnership() bool {
	return f.bucket.GetOwnership().State == bucket.OwnershipLost
}

func (f formerOwner) UploadCopy(ctx context.Context, upload *content.Upload) (model.ObjectRef, error) {
	return f.content.Upload(ctx, upload)
}

// areImportsStopped is true of a former owner. It serves no host, and the import of one of its own conflict copies
// would displace that copy's entry, and so cause another copy.
func (w *workers) areImportsStopped() bool {
	return w.formerOwner != nil && w.formerOwner.HasLostOwnership()
}
