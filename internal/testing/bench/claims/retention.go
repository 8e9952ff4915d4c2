package claims

import (
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
)

// maxCheckedRemovalCount bounds the requests of the final comparison. The first unlinks of a run take the newest
// files, so they are the likeliest to precede an export.
const maxCheckedRemovalCount = 20_000

// unreadRemovals lists the files that were unlinked under their first name, through a mount that had not saved them.
type unreadRemovals struct {
	mutex sync.Mutex
	files []newFile
}

func hashMount(mount string) uint32 { return crc32.ChecksumIEEE([]byte(mount)) }

// recordUnlink follows the unlink of file through mount.
func (r *unreadRemovals) recordUnlink(file newFile, mount string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if file.number == file.sequence && file.mountHash != hashMount(mount) && len(r.files) < maxCheckedRemovalCount {
		r.files = append(r.files, file)
	}
}

// listRemovalChecks returns a check for each of g.unreadRemovals.
func (g *generator) listRemovalChecks() (checks []finalCheck) {
	for _, file := range g.unreadRemovals.files {
		compare := func(e *execution) error { return e.checkRemovedFile(file) }
		checks = append(checks, finalCheck{g.getNewFileKey(file), compare})
	}
	return checks
}

// checkRemovedFile returns an error unless a version or a retained copy has the content of file.
func (e *execution) checkRemovedFile(file newFile) error {
	key := e.getNewFileKey(file)
	versions, _, err := e.objects.ListHistory(e.ctx, key, "", 2)
	hasContent := func(version bucket.Version) bool { return !version.IsDeleteMarker }
	if err != nil || slices.ContainsFunc(versions, hasContent) {
		return err
	}
	prefix := keymap.MakeRetainedKeys(key, keymap.MaxKeyBytes-len(e.objects.GetPrefix())).ListingPrefix
	suffixes, err := e.objects.ListKeys(e.ctx, prefix)
	if err != nil {
		return err
	}
	if len(suffixes) == 0 {
		return fmt.Errorf("%s was unlinked by a host that had not read it, and has no version or retained copy", key)
	}
	header, err := e.fetchHeader(objectSide, prefix+suffixes[0])
	if err == nil && (header.Writer != e.history.writer || header.Sequence != uint64(file.sequence)) {
		return fmt.Errorf("the retained copy of %s has header %+v, expected sequence %d", key, header, file.sequence)
	}
	return err
}

// measureRetainedCopies returns the number and the bytes of the retained copies in the bucket.
func (g *generator) measureRetainedCopies(ctx context.Context) (total RetainedCopies) {
	if g.config.GeneratorIndex > 0 {
		return total
	}
	query := bucket.ListRequest{Prefix: keymap.RetainedPrefix + "claims/"}
	g.results.Problems.AddFailure(g.clients[0].VisitObjects(ctx, query, func(object *bucket.Object) error {
		total.Count++
		total.Bytes += int64(object.Size)
		return nil
	}))
	return total
}

// RetainedCopies counts retained copies.
type RetainedCopies struct {
	Count int64 `json:"count"`
	Bytes int64 `json:"bytes"`
}

func (r RetainedCopies) subtract(earlier RetainedCopies) RetainedCopies {
	return RetainedCopies{r.Count - earlier.Count, r.Bytes - earlier.Bytes}
}
