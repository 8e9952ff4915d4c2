package admin

import (
	"cmp"
	"context"
	"path"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/nfs"
	"duplexfs.dev/duplexfs/internal/platform/version"
)

const (
	maxUnpublishedFileCount = 20
	// maxUnpublishedAge is the time within which both sides must converge after a save.
	maxUnpublishedAge = time.Minute
	// unpublishedPathTimeout lets a gateway report its status while a shard is unavailable.
	unpublishedPathTimeout = time.Second
)

// listUnpublishedFiles returns the oldest ones of this gateway. A former owner has none, since its hosts can publish
// nothing: their durable writes are listed as drafts until KeepDrafts has copied them.
func (s *Server) listUnpublishedFiles(ctx context.Context) (listed []UnpublishedFile) {
	if s.Bucket.GetOwnership().State == bucket.OwnershipLost && version.GetActive() >= 5 {
		return nil
	}
	files := slices.SortedFunc(slices.Values(s.NFS.ListUnpublishedFiles()),
		func(a, b nfs.UnpublishedFile) int { return cmp.Compare(b.Age, a.Age) })
	ctx, cancel := context.WithTimeout(ctx, unpublishedPathTimeout)
	defer cancel()
	for _, file := range files[:min(len(files), maxUnpublishedFileCount)] {
		names := []string{"..."}
		prefix, err := s.Syncer.GetPrefix(ctx, file.Location.Directory)
		if err == nil {
			names = keymap.EncodePrefix(prefix)
		}
		listed = append(listed,
			UnpublishedFile{path.Join(append(names, file.Location.Name)...), file.Host, file.Age.Seconds()})
	}
	return listed
}

// selectOldestFiles merges lists. A file has one item for each host.
func selectOldestFiles(lists ...[]UnpublishedFile) []UnpublishedFile {
	files, selected := slices.Concat(lists...), []UnpublishedFile{}
	slices.SortFunc(files, func(a, b UnpublishedFile) int { return cmp.Compare(b.Seconds, a.Seconds) })
	for _, file := range files {
		isSame := func(other UnpublishedFile) bool { return other.Path == file.Path && other.Host == file.Host }
		if len(selected) < maxUnpublishedFileCount && !slices.ContainsFunc(selected, isSame) {
			selected = append(selected, file)
		}
	}
	return selected
}

func (s *Status) addUnpublishedAdvice() {
	for _, file := range s.UnpublishedFiles {
		s.addAction(file.Seconds >= maxUnpublishedAge.Seconds(), "Writes to %q have been unpublished for %.0f s. Other "+
			"hosts and the bucket get them when the program on %s closes or unlocks the file.",
			file.Path, file.Seconds, file.Host)
	}
}
