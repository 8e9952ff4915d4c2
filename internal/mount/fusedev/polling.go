package fusedev

import (
	"runtime"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/governor"
)

// A program that stats or writes in a loop sends its next request a few microseconds after each reply. Waking the mount
// for it takes longer than answering it, so the mount polls the device instead of sleeping. That uses one core while
// the loop lasts. See journal/decisions/polling-for-loops.md.

const (
	// A loop is minLoopLength requests of one thread, each within maxLoopInterval of its predecessor. No single system
	// call makes so many.
	minLoopLength   = 32
	maxLoopInterval = time.Millisecond
	// The transfers of a large file need several processors, and gain little from polling.
	maxLoopTransferBytes = 17 << 10
	// pollDuration covers the wake-up of the caller and a little work of its own.
	pollDuration = 150 * time.Microsecond
	// The runtime reads the network, and Serve sees its deadline, only when the goroutine waits.
	maxSleeplessDuration = 2 * time.Millisecond
	// A poll without a request costs failedPollPenalty of the loop's length, which is at most maxLoopLength, and a
	// request that waits for a gateway costs waitPenalty. Polling stops if those outweigh the other requests.
	failedPollPenalty = 8
	waitPenalty       = 6
	maxLoopLength     = 2 * minLoopLength
	// The pause after that doubles, until the mount has polled for maxSleeplessDuration at a stretch.
	minPollPause = 2 * time.Millisecond
	maxPollPause = time.Second
)

// loopDetector belongs to the goroutine that reads the device. Its times are on clock.Now.
type loopDetector struct {
	governor *governor.Governor
	thread   uint32
	length   int
	lastTime time.Duration
	// pollStart is 0 unless the device has been polled since the last request.
	pollStart time.Duration
	// pauseEnd is when polling may resume after the last pause, which lasts for pause.
	pauseEnd, pause time.Duration
	// isPolling means that each request since sleepTime was found by a poll.
	isPolling bool
	// sleepTime is the end of the last wait of the goroutine.
	sleepTime time.Duration
}

func (l *loopDetector) recordRequest(request *buffer, byteCount int) {
	header, now := viewRequest[fuse.InHeader](request), clock.Now()
	interval := now - l.lastTime
	switch {
	case byteCount > maxLoopTransferBytes,
		header.Opcode == opcodeRead && getPayloadLimit(request) > maxLoopTransferBytes:
		l.length = 0
	case header.Pid == 0: // The kernel has sent it in the background.
	case header.Pid != l.thread:
		l.thread, l.length = header.Pid, 0
	case interval < maxLoopInterval:
		l.length = min(l.length+1, maxLoopLength)
	default:
		l.length /= 2
	}
	if l.length >= minLoopLength && now >= l.pauseEnd {
		// A second processor would only add a wake-up to each request of a loop.
		l.governor.ExcludeTime(min(interval, maxLoopInterval))
	}
	l.lastTime, l.pollStart = now, 0
}

// shouldPoll follows a read that has found no request, and reports whether to repeat it.
func (l *loopDetector) shouldPoll(active *activeRequests) bool {
	if l.length < minLoopLength || l.lastTime < l.pauseEnd {
		l.isPolling = false
		return false
	}
	switch {
	case l.pollStart != 0 && clock.Now()-l.pollStart < pollDuration:
		return true
	case l.pollStart != 0:
		l.length -= failedPollPenalty
	case l.isPolling && l.lastTime-l.sleepTime >= maxSleeplessDuration:
		l.pause = 0
	case !l.isPolling && hasOneCore(): // The caller cannot run during a poll.
		l.length = 0
	case !active.finishRequests():
		l.length -= waitPenalty
	default:
		l.pollStart = clock.Now()
		if !l.isPolling {
			l.isPolling, l.sleepTime = true, l.pollStart
		}
		return true
	}
	l.pollStart, l.isPolling = 0, false
	if l.length < minLoopLength {
		l.pause = min(max(2*l.pause, minPollPause), maxPollPause)
		l.pauseEnd = clock.Now() + l.pause
	}
	return false
}

func hasOneCore() bool {
	var cores unix.CPUSet
	return unix.SchedGetaffinity(0, &cores) == nil && cores.Count() == 1
}

// finishRequests lets the workers run, and reports false if one is waiting, usually for the network.
func (a *activeRequests) finishRequests() bool {
	for range 2 { // The scheduler sometimes resumes the caller first.
		runtime.Gosched()
		if a.isEmpty() {
			return true
		}
	}
	return false
}

func (a *activeRequests) isEmpty() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.requests) == 0
}
