package client

import (
	"cmp"
	"hash/maphash"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// The kernel splits one system call into a sequence of requests, and does not say what a lookup is for.
// A host reads that from /proc, and sends the next request of the same system call at once: the lookup of
// its last name, with the bytes or the bucket check that an open needs, or of a rename's target. Its reply
// serves only that system call, during which it was requested. A wrong prediction costs one call. See journal/lookup-intents.md.

const (
	intentSlotCount = 251
	// intentLifetime is the longest time between a reply to the kernel and its next request for one system call.
	intentLifetime = 20 * time.Millisecond
)

// LookupOptions describes a lookup that the kernel makes for a system call.
type LookupOptions struct {
	Thread process.Thread
	User   model.User
	// NeedsContent is that of LookupContent.
	NeedsContent bool
	// IsRevalidation means that the kernel has an entry for the name. Without one, an open with O_CREAT
	// locks the directory exclusively during the lookup.
	IsRevalidation bool
	// MayCreate means that the caller evidently may add a name to the directory.
	MayCreate bool
	// Cached is the revision of which the kernel has pages under the name, or zero.
	Cached protocol.FileRevision
}

// intent is a call that was made for the next request of a system call.
type intent struct {
	thread     process.Thread
	user       model.User
	systemCall pathCall
	request    protocol.FileLookupRequest
	// reply or err is set before loaded is closed.
	reply  protocol.FileLookupReply
	err    error
	loaded chan struct{}
	// isForOpen means that the lookup has been answered, and expiry is on clock.Now.
	isForOpen bool
	expiry    time.Duration
}

// pathCall is a system call and, if it takes exactly one path, that path.
type pathCall struct {
	process.Call
	path string
}

// peekPathCall takes assumedPath for the path, unless that is "".
func peekPathCall(thread process.Thread, assumedPath string) pathCall {
	systemCall := pathCall{Call: thread.PeekCall()}
	if argument, hasPath := systemCall.ParsePath(); hasPath && assumedPath != "" {
		systemCall.path = assumedPath
	} else if hasPath {
		systemCall.path = strings.TrimRight(thread.ReadPath(argument), "/")
	}
	return systemCall
}

// intentTable holds one intent per thread. It is direct-mapped: a collision costs one call.
type intentTable struct {
	slots [intentSlotCount]atomic.Pointer[intent]
	// skippedNames holds hashes of locations. A program that polls for a lock file must not cause a commit each time.
	skippedNames [intentSlotCount]atomic.Uint64
}

func (t *intentTable) putIntent(added *intent) {
	added.expiry = clock.Now() + intentLifetime
	t.slots[added.thread%intentSlotCount].Store(added)
}

func (t *intentTable) takeIntent(thread process.Thread) *intent {
	if taken := t.slots[thread%intentSlotCount].Swap(nil); taken != nil && taken.thread == thread && clock.Now() < taken.expiry {
		return taken
	}
	return nil
}

// takeCheckedSnapshot returns the revision from which the open of thread starts, if its lookup of stat has checked the bucket.
func (c *Client) takeCheckedSnapshot(thread process.Thread, stat *model.Stat) *model.Snapshot {
	taken := c.intents.takeIntent(thread)
	if taken == nil || !taken.isForOpen {
		return nil
	}
	snapshot, newest := &taken.reply.Entry.Snapshot, stat.Revision
	if file := c.findFile(stat.Inode); file != nil { // The open can have saved another handle.
		file.mutex.Lock()
		defer file.mutex.Unlock()
		newest = max(newest, file.Newest.Revision)
	}
	if snapshot.Stat.Inode != stat.Inode || snapshot.Stat.Revision < newest {
		return nil
	}
	return snapshot
}

// LookupForCaller is LookupContent that also prepares the next request of the caller's system call.
func (c *Client) LookupForCaller(location model.Location, options LookupOptions) (model.Stat, *model.Snapshot, error) {
	current := c.intents.takeIntent(options.Thread)
	if current == nil && (c.config.Strict || c.canLookupLocally(location)) {
		return c.LookupContent(location, options.NeedsContent)
	}
	// Reading the path wakes a second thread, which is not worth the round trip to a near gateway.
	assumedPath := ""
	if current == nil && c.roundTrip.isNear(c.router.GetLeader(location.Directory.Home()), clock.Now()) {
		if c.pages.expectsDirectory(location.Directory) {
			return c.lookupEntry(location, options.NeedsContent, c.pages.isScanned(location.Directory))
		}
		assumedPath = location.Name
	}
	systemCall := peekPathCall(options.Thread, assumedPath)
	isForThisLookup := current != nil && !current.isForOpen && current.systemCall == systemCall && current.user == options.User &&
		current.request.Location.Name == location.Name && current.request.Shard == location.Directory.Home()
	if !isForThisLookup {
		if c.canSkipLookup(location, options, systemCall) {
			return model.Stat{}, nil, cmp.Or(c.awaitSaves(c.getContext(), location), errNotFound)
		}
		current = c.startIntent(location, options, systemCall)
		isForThisLookup = current != nil && current.request.Location == location
	}
	if isForThisLookup {
		if <-current.loaded; isOutcomeUnknown(current.err) {
			return model.Stat{}, nil, current.err
		}
		if current.reply.Directory == location.Directory {
			if current.isForOpen = current.reply.IsChecked; current.isForOpen {
				c.intents.putIntent(current)
			}
			return c.acceptLookup(location, &current.reply.Entry, options.NeedsContent)
		}
		current = nil
	}
	// A page costs a gateway more than an intent, and is of no use above the last directory of a path.
	needsPage := systemCall.path == "" || path.Base(systemCall.path) == location.Name
	stat, content, err := c.lookupEntry(location, options.NeedsContent, needsPage)
	// The system call is certain to continue after a parent directory, and after a regular file as its source.
	if err == nil && current != nil && (current.request.Location.Directory == 0 || stat.Kind == model.KindFile) {
		c.intents.putIntent(current)
	}
	return stat, content, err
}

// canSkipLookup reports whether the kernel's next request, if location is absent, is an exclusive create, which
// fails by itself if it is not. That create needs a reading of the shard's clock.
func (c *Client) canSkipLookup(location model.Location, options LookupOptions, systemCall pathCall) bool {
	_, flags, isOpen := systemCall.ParseOpen()
	if !isOpen || flags&(os.O_CREATE|os.O_EXCL|unix.O_PATH|unix.O_DIRECTORY) != os.O_CREATE|os.O_EXCL ||
		!options.MayCreate || options.IsRevalidation || path.Base(systemCall.path) != location.Name {
		return false
	}
	hash := maphash.Comparable(locationSeed, location)
	return c.intents.skippedNames[hash%intentSlotCount].Swap(hash) != hash &&
		c.clocks.convertTime(0, []statemachine.ShardID{location.Directory.Home()})[0].Term != 0 && options.Thread.IsAtLastComponent()
}

func (c *Client) canLookupLocally(location model.Location) bool {
	_, _, isLeased := c.directories.Get(location)
	page := c.pages.getPage(location.Directory)
	return isLeased || page != nil && clock.Now() < page.expiry
}

// startIntent returns nil unless the lookup of location predicts another request of systemCall.
func (c *Client) startIntent(location model.Location, options LookupOptions, systemCall pathCall) *intent {
	request := c.predictFileLookup(location, options, systemCall)
	if request == nil {
		request = c.predictTargetLookup(location, options.Thread, systemCall.Call)
	}
	if request == nil {
		return nil
	}
	started := &intent{thread: options.Thread, user: options.User, systemCall: systemCall, request: *request, loaded: make(chan struct{})}
	send := func() error {
		defer close(started.loaded)
		started.err = c.sendIntent(started)
		return nil
	}
	if request.Location == location {
		_ = send()
	} else if !c.pageCalls.TryGo(send) {
		return nil
	}
	return started
}

func (c *Client) sendIntent(started *intent) error {
	ctx, location := c.getContext(), started.request.Location
	err := c.awaitSavesOf(ctx, func(saved model.FileRef) bool {
		return saved.Location.Name == location.Name && saved.Location.Directory.Home() == started.request.Shard
	})
	if err != nil {
		return err
	}
	finishLookup := func(*protocol.LookupReply) {}
	if location.Directory != 0 {
		finishLookup = c.beginLookup(location, &started.request.Lease)
	}
	reply, err := call(ctx, c, mountrpc.LookupFile, &started.request)
	if err == nil {
		started.reply = *reply
		c.recordHolds(ctx, started.request.Holder, reply.Entry.Snapshot.Extents)
		finishLookup(&reply.Entry)
	}
	return err
}

// predictFileLookup recognizes the last two components of the path of systemCall.
func (c *Client) predictFileLookup(location model.Location, options LookupOptions, systemCall pathCall) *protocol.FileLookupRequest {
	directory, name := path.Split(systemCall.path)
	isLast := name == location.Name
	request := &protocol.FileLookupRequest{NeedsExtents: options.NeedsContent}
	if _, flags, isOpen := systemCall.ParseOpen(); isOpen && flags&(os.O_EXCL|unix.O_PATH|unix.O_DIRECTORY) == 0 &&
		(flags&os.O_CREATE == 0 || isLast && options.IsRevalidation) {
		request.IsWriter, request.NeedsBytes = flags&(os.O_WRONLY|os.O_RDWR) != 0, flags&(os.O_WRONLY|os.O_TRUNC) == 0
		if request.IsWriter && flags&os.O_TRUNC == 0 {
			request.Holder = c.terms.Epoch
		}
	}
	switch {
	case name == "" || name == "." || name == "..": // the kernel does not look these up
	case isLast && request.IsWriter:
		request.Shard, request.Location = location.Directory.Home(), location
		request.Prefix = c.findLeasedPrefix(location.Directory)
	case isLast && request.NeedsBytes && !c.pages.expectsDirectory(location.Directory):
		request.Shard, request.Location, request.Cached = location.Directory.Home(), location, options.Cached
	case path.Base(directory) == location.Name:
		if request.Prefix = c.findLeasedPrefix(location.Directory, location.Name); request.Prefix != nil {
			request.Shard, request.Parent, request.Location.Name = model.GetPrefixShard(*request.Prefix, c.router.ShardCount()), location, name
		}
	}
	if request.Shard == 0 {
		return nil
	}
	return request
}

// findLeasedPrefix returns the prefix of the path names below directory, or nil unless each ancestor has a lease.
func (c *Client) findLeasedPrefix(directory model.InodeID, names ...string) *string {
	for frontEnd := c.frontEnd.Load(); frontEnd != nil; {
		if directory == model.RootDirectory {
			return new(keymap.DecodePrefix(names))
		}
		location, _, _ := (*frontEnd).DescribeDirectory(directory)
		if stat, _, isTrusted := c.directories.Get(location); !isTrusted || stat.Inode != directory || len(names) > keymap.MaxKeyBytes {
			break
		}
		directory, names = location.Directory, slices.Insert(names, 0, location.Name)
	}
	return nil
}

// predictTargetLookup recognizes the source of a rename. The kernel has already resolved the target's directory.
func (c *Client) predictTargetLookup(location model.Location, thread process.Thread, systemCall process.Call) *protocol.FileLookupRequest {
	source, target, isRename := systemCall.ParseRename()
	frontEnd := c.frontEnd.Load()
	if !isRename || source.Descriptor != target.Descriptor || frontEnd == nil {
		return nil
	}
	sourceDirectory, sourceName := path.Split(thread.ReadPath(source))
	targetDirectory, targetName := path.Split(thread.ReadPath(target))
	relativePath, err := filepath.Rel(sourceDirectory+".", targetDirectory+".")
	if err != nil || sourceName != location.Name {
		return nil
	}
	directory := location.Directory // becomes 0 if a step is not cached
	for name := range strings.SplitSeq(relativePath, "/") {
		if name == ".." {
			own, _, _ := (*frontEnd).DescribeDirectory(directory)
			directory = own.Directory
		} else if name != "." {
			stat, _, _ := c.directories.Get(model.Location{Directory: directory, Name: name})
			directory = stat.Inode
		}
		if directory == 0 {
			return nil
		}
	}
	return &protocol.FileLookupRequest{Shard: directory.Home(), Location: model.Location{Directory: directory, Name: targetName}}
}
