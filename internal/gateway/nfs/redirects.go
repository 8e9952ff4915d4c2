package nfs

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// After a refused OPEN, Linux makes one more attempt. If another process has brought a handle back for the name, that
// attempt compares it with the result of a LOOKUP, and opens by name only if they differ. No request says which process
// has sent it, so the server never knows that the attempt is over. Each later LOOKUP of a redirected file therefore
// returns another handle, which has no view.
//
// The handle of a writer is the exception. Only through that does a stat of the name flush the writer's cached pages. A
// LOOKUP returns it again once each refusal has been followed by an OPEN by name, and writerDelay has passed.

const (
	maxRedirectCount    = 4096
	maxAttemptKindCount = 16
	// unusedViewFlag marks the view numbers of those handles. The others are small, and reused so that caches stay valid.
	unusedViewFlag = 1 << 31
	// emptyRewriteFlag marks the view number of a rewrite of an empty file, which has no draft for a takeover to find.
	emptyRewriteFlag = 1 << 30
	// unusedViewCount bounds them for one revision, since a client keeps an inode for each in one hash chain.
	unusedViewCount = 256
	// writerDelay covers an OPEN by name that another process has sent before the last attempt.
	writerDelay = time.Second
	// refusedAttemptCount is the number of refusals after which Linux makes its last attempt.
	refusedAttemptCount = 2
	// minRetryDelay is below the time after which Linux repeats a request that has got NFS4ERR_DELAY.
	minRetryDelay = 50 * time.Millisecond
)

// redirect describes a file of which the server has refused a handle.
type redirect struct {
	mutex sync.Mutex
	// awaitedOpenCount is the number of refused OPENs that no OPEN by name has followed.
	awaitedOpenCount int
	// writerTime is on clock.Now. Before it, no LOOKUP returns the handle of a writer.
	writerTime  time.Duration
	lookupCount uint32
	// Before changeRetryTime, on clock.Now, a change by name can be the only repetition of a refused one.
	changeRetryTime time.Duration
	// lastHandle is that which the host has last been given for the name.
	lastHandle fileHandle
	// attempts has the OPENs by handle that have been refused since the last request by name.
	attempts map[openAttempt]attemptHistory
}

// openAttempt is what the attempts of one open by handle have in common.
type openAttempt struct {
	handle fileHandle
	uid    uint32
	mode   openMode
}

type attemptHistory struct {
	refusalCount int
	// retryTime, on clock.Now, is 0 until an attempt has been delayed.
	retryTime time.Duration
}

func (c *openCall) describeAttempt() openAttempt {
	return openAttempt{c.current.handle, c.user.uid, c.mode}
}

// classifyAttempt sets c.isReopen for the last attempt of an open through /proc/PID/fd or a bind-mounted file, which
// repeats its handle. The first attempts of several processes look alike, so that one is delayed. The host repeats it
// only after its other processes have had the time to open by name.
func (c *openCall) classifyAttempt() error {
	r, attempt := c.client.findRedirect(c.current.handle), c.describeAttempt()
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch history := r.attempts[attempt]; {
	case history.refusalCount < refusedAttemptCount:
		return nil
	case history.retryTime == 0:
		r.attempts[attempt] = attemptHistory{history.refusalCount, clock.Now() + minRetryDelay}
	case clock.Now() >= history.retryTime:
		// The refusals have made the host forget the name, so all its attempts are such opens until it asks for that.
		c.isReopen, r.awaitedOpenCount = true, 0
		return nil
	}
	return errDelay
}

// listRedirectKeys has two results, because the name can get another inode, and the inode another name.
func listRedirectKeys(handle fileHandle) [2]model.FileRef {
	return [...]model.FileRef{{Location: handle.location}, {Inode: handle.inode}}
}

// findRedirect returns nil unless the name or the inode of handle has been redirected.
func (c *client) findRedirect(handle fileHandle) *redirect {
	for _, key := range listRedirectKeys(handle) {
		found, isFound := c.redirects.findValue(key)
		if isFound && handle.kind == model.KindFile {
			return found
		}
	}
	return nil
}

// redirectOpen refuses an OPEN by handle.
func (c *openCall) redirectOpen() error {
	err, attempt := c.client.refuseHandle(c.current.handle, 1), c.describeAttempt()
	if r := c.client.findRedirect(attempt.handle); r != nil && !c.isReopen {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if len(r.attempts) >= maxAttemptKindCount {
			clear(r.attempts)
		}
		r.attempts[attempt] = attemptHistory{refusalCount: r.attempts[attempt].refusalCount + 1}
	}
	return err
}

// redirectToWriter refuses a change by name if the host writes the file through another handle. Linux then repeats the
// call through that one, and first flushes its pages, which would otherwise undo the change.
func (c *compound) redirectToWriter() error {
	hasWriter := func(v *view) bool { return v.getMode().hasWrite() }
	if !slices.ContainsFunc(c.client.listViews(c.current.handle.inode), hasWriter) {
		return nil
	}
	newest, err := c.client.findNewest(c.current.handle)
	if err != nil {
		return convertGone(err)
	}
	shown := c.client.findShownView(newest.stat)
	if shown == nil || !shown.getMode().hasWrite() || shown.handle == c.current.handle {
		return nil
	}
	r := c.client.addRedirect(c.current.handle)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if clock.Now() < r.changeRetryTime {
		return nil
	}
	r.awaitedOpenCount, r.writerTime, r.changeRetryTime = 0, 0, clock.Now()+writerDelay
	return errStale
}

// addRedirect returns the redirect of handle, which it creates if necessary.
func (c *client) addRedirect(handle fileHandle) *redirect {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r := c.findRedirect(handle)
	if r == nil {
		r = &redirect{lookupCount: rand.Uint32(), attempts: map[openAttempt]attemptHistory{}}
	}
	for _, key := range listRedirectKeys(handle) {
		c.redirects.setValue(key, r)
	}
	return r
}

// refuseHandle returns the error for a request with handle, whose repetition has openCount OPENs by name.
func (c *client) refuseHandle(handle fileHandle, openCount int) error {
	r := c.addRedirect(handle)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.awaitedOpenCount, r.writerTime = r.awaitedOpenCount+openCount, clock.Now()+writerDelay
	if openCount == 0 {
		r.changeRetryTime = r.writerTime
	}
	return errStale
}

// recordOpenByName follows an OPEN of location, which has made result the current file handle unless it has failed.
func (c *client) recordOpenByName(location model.Location, result fileHandle) {
	location.Name = location.Name[:min(len(location.Name), maxHandleNameBytes)]
	r := c.findRedirect(fileHandle{kind: model.KindFile, inode: result.inode, location: location})
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastHandle = result
	clear(r.attempts)
	if r.awaitedOpenCount > 0 {
		r.awaitedOpenCount, r.writerTime = r.awaitedOpenCount-1, clock.Now()+writerDelay
	}
}

// selectLookupHandle returns the handle for a LOOKUP of a file, whose first handle is plain. shown is the result of
// findShownView.
func (c *client) selectLookupHandle(plain fileHandle, shown *view) fileHandle {
	r := c.findRedirect(plain)
	if r == nil {
		return c.getUsualHandle(plain, shown)
	}
	views := c.listViews(plain.inode)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	clear(r.attempts)
	if shown != nil && shown.getMode().hasWrite() && r.awaitedOpenCount == 0 && clock.Now() >= r.writerTime {
		r.lastHandle = shown.handle
	} else {
		r.lookupCount++
		plain.viewNumber = unusedViewFlag | r.lookupCount%unusedViewCount<<16 // numberHandle adds to the low bits.
		r.lastHandle = numberHandle(views, plain)
	}
	return r.lastHandle
}

// getCachedHandle returns the handle that the host has for the name of the file with newest, if it has any.
func (c *client) getCachedHandle(plain fileHandle, newest *model.Stat) fileHandle {
	r := c.findRedirect(plain)
	if r == nil {
		return c.getUsualHandle(plain, c.findShownView(newest))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lastHandle
}

func (c *client) getUsualHandle(plain fileHandle, shown *view) fileHandle {
	if shown != nil {
		return shown.handle
	}
	return numberHandle(c.listViews(plain.inode), plain)
}
