package nfs

import (
	"context"
	"maps"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A program that calls fsync but neither closes nor unlocks never publishes its writes, which an operator must be able
// to see. The drafts are sampled, so that a write costs nothing more and a report waits for no file.

const draftSampleInterval = 2 * time.Second

// UnpublishedFile is a file with writes that only one host sees.
type UnpublishedFile struct {
	Host     string
	Location model.Location
	// Age counts from the first sample that had the writes.
	Age time.Duration
}

// draftKey identifies a draft, since a publication gives its view another revision.
type draftKey struct {
	view     *view
	revision model.Revision
}

// ListUnpublishedFiles returns the last sample, in no order. The caller must not change it. s may be nil.
func (s *Server) ListUnpublishedFiles() []UnpublishedFile {
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unpublishedFiles
}

// sampleDrafts runs until ctx ends.
func (s *Server) sampleDrafts(ctx context.Context) {
	var startTimes map[draftKey]time.Duration
	clock.Repeat(ctx, draftSampleInterval, func() bool {
		s.mutex.Lock()
		clients := slices.Collect(maps.Values(s.clients))
		s.mutex.Unlock()
		var files []UnpublishedFile
		now, nextStartTimes := clock.Now(), map[draftKey]time.Duration{}
		for _, c := range clients {
			for _, v := range slices.DeleteFunc(c.listAllViews(), isPublished) {
				key := draftKey{v, v.file.GetStat().Revision}
				startTime, isKnown := startTimes[key]
				if isKnown {
					files = append(files, UnpublishedFile{c.hostName, v.file.GetFileRef().Location, now - startTime})
				} else {
					startTime = now
				}
				nextStartTimes[key] = startTime
			}
		}
		startTimes = nextStartTimes
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.unpublishedFiles = files
		return true
	})
}

// isPublished is also true for a file without a name, which has nothing to publish.
func isPublished(v *view) bool {
	if v.file == nil || !v.getMode().hasWrite() {
		return true
	}
	status := v.file.GetStatus()
	return !status.IsDirty || status.IsUnlinked
}
