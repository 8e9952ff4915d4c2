package reconcile

import (
	"context"
	"sync"

	"github.com/maypok86/otter/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/content"
)

// uploadMonitor decides which multipart uploads of this gateway are aborted.
type uploadMonitor struct {
	service *Service
	// renamedInodes holds the files of which a rename has aborted an upload.
	renamedInodes *otter.Cache[model.InodeID, struct{}]
	// continuedUploads maps a model.InodeID to the one *content.Upload that continues under a former key of the file.
	continuedUploads sync.Map
}

func newUploadMonitor(service *Service) *uploadMonitor {
	return &uploadMonitor{service: service, renamedInodes: otter.Must(&otter.Options[model.InodeID, struct{}]{MaximumSize: 10_000})}
}

// isObsolete reports whether the file at the key of upload has at most half its size. A busy file would never be exported
// if a newer revision of a similar size, or every rename, ended an upload. So after its first rename, one upload
// of bytes that the bucket lacks continues under the former key.
func (m *uploadMonitor) isObsolete(ctx context.Context, upload *content.Upload) bool {
	inode, halfSize := upload.File.Inode, upload.Snapshot.Stat.Size/2
	size, err := m.service.engine.GetSourceSize(ctx, upload.Key)
	if err != nil || size > 0 {
		return err == nil && size <= halfSize
	}
	entry, err := m.service.findInode(ctx, upload.File)
	if err != nil || entry == nil || entry.Stat.Size <= halfSize || entry.Sync.Revision >= upload.Snapshot.Stat.Revision {
		return err == nil
	}
	if _, isFirstRename := m.renamedInodes.SetIfAbsent(inode, struct{}{}); isFirstRename {
		return true
	}
	continued, _ := m.continuedUploads.LoadOrStore(inode, upload)
	return continued != upload
}

func (m *uploadMonitor) finishUpload(upload *content.Upload) {
	m.continuedUploads.CompareAndDelete(upload.File.Inode, upload)
}
