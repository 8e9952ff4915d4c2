package versionsfs

import (
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// `ls -l` looks each version up three times, and each lookup would take a request to the bucket. A version never
// changes, so the listing answers those of its own user. A gateway still checks each open and each read.

const (
	// listedLifetime is how long a lookup can find a version that has been deleted.
	listedLifetime = 2 * time.Second
	// maxListedPageCount exceeds the pages that one getdents call returns.
	maxListedPageCount = 16
)

// listedVersions holds the latest pages of listings, oldest first. The zero value is empty.
type listedVersions struct {
	mutex sync.Mutex
	pages []listedPage
}

type listedPage struct {
	history  protocol.History
	versions []protocol.Version
	// receiveTime is on clock.Now.
	receiveTime time.Duration
}

// addPage follows the reply to request. A listing from the start replaces the earlier ones of its history.
func (l *listedVersions) addPage(request *protocol.ListVersionsRequest, versions []protocol.Version) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pages = slices.DeleteFunc(l.pages, func(page listedPage) bool {
		return page.history == request.History && request.Cursor == ""
	})
	l.pages = append(l.pages, listedPage{request.History, versions, clock.Now()})
	l.pages = slices.Delete(l.pages, 0, max(0, len(l.pages)-maxListedPageCount))
}

// findVersion returns nil unless a recent page of the same history and user has the version of request.
func (l *listedVersions) findVersion(request *protocol.VersionRequest) *protocol.Version {
	hasName := func(listed protocol.Version) bool { return listed.Name == request.Name }
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, page := range l.pages {
		if page.history != request.History || clock.Now()-page.receiveTime > listedLifetime {
			continue
		}
		index := slices.IndexFunc(page.versions, hasName)
		if index >= 0 {
			return &page.versions[index]
		}
	}
	return nil
}
