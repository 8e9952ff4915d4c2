package fusedev

import (
	"runtime"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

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
	// A poll without a request costs failedPollPenalty of the loop's length, which is at most maxLoopLength. So polling
	// stops if over one in failedPollPenalty fails, as when the caller needs this core.
	failedPollPenalty = 8
	maxLoopLength     = 2 * minLoopLength
	failedPollPause   = 10 * time.Millisecond
)

// loopDetector belongs to the goroutine that reads the device. Its times are on clock.Now.
type loopDetector struct {
	governor *governor.Governor
	thread   uint32
	length   int
	lastTime time.Duration
	// pollStart is 0 unless the device has been polled since the last request.
	pollStart time.Duration
	// pauseEnd is when polling may resume after it has failed.
	pauseEnd time.Duration
	// sleepTime is when a loop last made the goroutine wait.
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
	if l.length >= minLoopLength {
		// A second processor would only add a wake-up to each request of a loop.
		l.governor.ExcludeTime(min(interval, maxLoopInterval))
	}
	l.lastTime, l.pollStart = now, 0
}

// shouldPoll follows a read that has found no request, and reports whether to repeat it.
func (l *loopDetector) shouldPoll(active *activeRequests) bool {
	if l.length < minLoopLength || l.lastTime < l.pauseEnd {
		return false
	}
	if l.pollStart == 0 && l.lastTime-l.sleepTime < maxSleeplessDuration && active.finishRequests() {
		l.pollStart = clock.Now()
		return true
	}
	now := clock.Now()
	if l.pollStart != 0 && now-l.pollStart < pollDuration {
		return true
	}
	if l.pollStart != 0 {
		l.length, l.pollStart = l.length-failedPollPenalty, 0
	}
	if l.length < minLoopLength {
		l.pauseEnd = now + failedPollPause
	}
	l.sleepTime = now
	return false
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
