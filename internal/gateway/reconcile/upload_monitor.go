package reconcile

import (
	"context"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// abortedKeyLifetime is how long a key remembers that it has lost its file during an upload.
	abortedKeyLifetime = 10 * time.Minute
	// maxVacancyDuration is how long the next upload of such a key continues without a file.
	maxVacancyDuration = 20 * time.Second
)

// uploadMonitor decides which multipart uploads of this gateway are aborted.
type uploadMonitor struct {
	service *Service
	// renamedInodes holds the files of which a rename has aborted an upload.
	renamedInodes *otter.Cache[model.InodeID, struct{}]
	// continuedUploads maps a model.InodeID to the one *content.Upload that continues under a former key of the file.
	continuedUploads sync.Map
	// abortedKeys maps a key that has lost its file during an upload to the file of its last aborted upload.
	abortedKeys *otter.Cache[string, model.FileRef]
}

func newUploadMonitor(service *Service) *uploadMonitor {
	return &uploadMonitor{
		service: service, renamedInodes: otter.Must(&otter.Options[model.InodeID, struct{}]{MaximumSize: 10_000}),
		abortedKeys: otter.Must(&otter.Options[string, model.FileRef]{
			MaximumSize: 10_000, ExpiryCalculator: otter.ExpiryWriting[string, model.FileRef](abortedKeyLifetime),
		}),
	}
}

// newObsolescenceCheck returns the IsObsolete of upload, which is true if the file at its key has at most half its
// size. A busy file would never be exported if a newer revision of a similar size, or every removal before its
// replacement, ended an upload.
func (m *uploadMonitor) newObsolescenceCheck(upload *content.Upload) func(context.Context) bool {
	lastFileTime := clock.Now()
	return func(ctx context.Context) bool {
		size, err := m.service.engine.GetSourceSize(ctx, upload.Key)
		if err != nil || size > 0 {
			lastFileTime = clock.Now()
			return err == nil && size <= upload.Snapshot.Stat.Size/2
		}
		if !m.isFileGone(ctx, upload) {
			return false
		}
		abortedFile, exists := m.abortedKeys.GetIfPresent(upload.Key)
		isObsolete := !exists || clock.Now()-lastFileTime > maxVacancyDuration ||
			m.isTemporaryName(ctx, upload.File, abortedFile)
		if isObsolete {
			abortedFile = upload.File
		}
		m.abortedKeys.Set(upload.Key, abortedFile)
		return isObsolete
	}
}

// isTemporaryName reports whether the files of a vacant or empty key are exported under other keys: abortedFile, which
// it had earlier, still has content, or file does and is not the backup of a file that is being written at its former
// location.
func (m *uploadMonitor) isTemporaryName(ctx context.Context, file, abortedFile model.FileRef) bool {
	if m.hasContent(ctx, abortedFile) {
		return true
	}
	successor, err := m.service.engine.GetSummary(ctx, file.Location)
	return err == nil && (successor == nil || !successor.Unsaved) && m.hasContent(ctx, file)
}

// hasContent reports whether file is known to have saved bytes under any name.
func (m *uploadMonitor) hasContent(ctx context.Context, file model.FileRef) bool {
	entry, err := m.service.findInode(ctx, file)
	return err == nil && entry != nil && !entry.Unsaved && entry.Stat.Size > 0
}

// isFileGone decides about an upload whose key is vacant or empty. After the first rename of its file, one upload
// of bytes that the bucket lacks continues under the former key.
func (m *uploadMonitor) isFileGone(ctx context.Context, upload *content.Upload) bool {
	inode, halfSize := upload.File.Inode, upload.Snapshot.Stat.Size/2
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
