package nfs

import (
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// Linux discards the cached size of a file after a LOCK. The next reply that it applies gives it a valid size again,
// even one that was sent before that LOCK. The holder would then read and append at the old end of the file.
//
// Invariant: a LOCK succeeds only once the host has freed the slot of each reply that gave its view another size.

const (
	// A LOCK waits up to reportTimeout for requests that show those slots free. Its own repetition is such a request.
	reportTimeout      = 10 * time.Millisecond
	reportPollInterval = time.Millisecond
)

// sizeReport is a size that a reply has given handle.
type sizeReport struct {
	handle fileHandle
	size   uint64
}

// slotReports is the part of a slot that describes what the host may have yet to apply. The client's mutex guards it.
type slotReports struct {
	sizes []sizeReport
	// startTime and endTime are those of the last request of the slot, on protocolSession.eventCount.
	startTime, endTime uint64
}

// sizeGate keeps replies from reporting the size of a view while a LOCK waits to change it.
type sizeGate struct {
	mutex sync.Mutex
	// deadline, on clock.Now, opens the gate if the host does not repeat that LOCK.
	deadline time.Duration
	// isUnreported means that a grant has changed the size, and that only replies to WRITEs have reported it since.
	// cachedSize is then the size that the host has without those.
	isUnreported bool
	cachedSize   uint64
}

// recordResize follows a grant that has changed the size from previousSize.
func (g *sizeGate) recordResize(previousSize uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isUnreported {
		g.isUnreported, g.cachedSize = true, previousSize
	}
}

// recordWrite reports whether the host can have taken end, that of a WRITE, for the end of the file.
func (g *sizeGate) recordWrite(end uint64) (mayBeAtEnd bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.cachedSize = max(g.cachedSize, end)
	return g.isUnreported && g.cachedSize == end
}

// checkPadding precedes a WRITE to v. Linux fills the page at a holder's cached end with zeros, and can send them with
// the next write to it. That fails if it has a zero where v has another byte. It requires the mutex of the openFile.
func (c *compound) checkPadding(v *view, data []byte, offset uint64) error {
	start, end, size := v.paddingOffset, offset+uint64(len(data)), v.file.GetStat().Size
	if pageStart := start / minPageBytes * minPageBytes; offset <= pageStart && start < min(end, size) && start != 0 {
		saved := make([]byte, min(end, size, pageStart+minPageBytes)-start)
		_, err := v.file.PeekAt(saved, start)
		if err != nil {
			return err
		}
		for index, savedByte := range saved {
			if savedByte != 0 && data[start-offset+uint64(index)] == 0 {
				return errIO
			}
		}
		v.paddingOffset = 0
	}
	isHolder := c.hasLockStateID && !v.mayHaveLogger() // For the padding of a logger, see takeFormerAppend.
	if v.sizeGate.recordWrite(end) && isHolder && end < size && end%minPageBytes != 0 {
		v.paddingOffset = end
	}
	return nil
}

// mayHaveOtherSize reports whether the host can still take the size of the view for another than size.
func (g *sizeGate) mayHaveOtherSize(size uint64) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isUnreported && g.cachedSize != size
}

func (g *sizeGate) setDeadline(deadline time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.deadline = deadline
}

// reportSize precedes a reply with the attributes of target, and brings them up to date if that has a view. If it
// returns false, the reply must have none of them: Linux would take even the others as a reason to drop a later size.
func (c *compound) reportSize(target *object) bool {
	v := c.client.findView(target.handle)
	if v == nil || v.file == nil {
		return true
	}
	v.sizeGate.mutex.Lock()
	defer v.sizeGate.mutex.Unlock()
	if clock.Now() < v.sizeGate.deadline {
		return false
	}
	target.stat, v.sizeGate.isUnreported = new(v.file.GetStat()), v.sizeGate.isUnreported && c.hasWrite
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.slot.reports.sizes = append(c.slot.reports.sizes, sizeReport{v.handle, target.stat.Size})
	return true
}

// releaseReports follows the arrival of a request in used, when the host had no slot above highestIndex in use. It has
// built that request after the previous reply in used, so highestIndex covers the requests that had begun by then. It
// requires the mutex of the client.
func (s *protocolSession) releaseReports(used *slot, usedIndex, highestIndex uint32) {
	s.usedSlotCount = max(s.usedSlotCount, usedIndex+1)
	for index := uint64(highestIndex) + 1; index < uint64(s.usedSlotCount); index++ {
		if other := &s.slots[index]; !other.isRunning && other.reports.startTime < used.reports.endTime {
			other.reports.sizes = other.reports.sizes[:0]
		}
	}
	s.eventCount++
	used.reports.sizes, used.reports.startTime = used.reports.sizes[:0], s.eventCount
}

// awaitReports reports whether the host has applied each reply that gave v another size than size.
func (c *compound) awaitReports(v *view, size uint64) bool {
	isOutdated := func(report sizeReport) bool { return report.handle == v.handle && report.size != size }
	hasOutdatedReport := func() bool {
		c.client.mutex.Lock()
		defer c.client.mutex.Unlock()
		for index := range c.session.usedSlotCount {
			if slices.ContainsFunc(c.session.slots[index].reports.sizes, isOutdated) {
				return true
			}
		}
		return false
	}
	for deadline := clock.Now() + reportTimeout; hasOutdatedReport(); time.Sleep(reportPollInterval) {
		if clock.Now() > deadline {
			return false
		}
	}
	return true
}

// advanceView follows a grant to l. It fails with errDelay while the host can still apply an older size.
func (c *compound) advanceView(l *lockState) error {
	v := l.open.view
	end := c.prepareAdvance(v)
	v.sizeGate.setDeadline(clock.Now() + claimTimeout)
	expected := v.file.GetStat()
	previousSize := expected.Size
	if newest := v.file.GetNewestStat(); newest.Revision > expected.Revision {
		expected = newest
	}
	if !c.awaitReports(v, expected.Size) {
		return errDelay
	}
	err := v.file.AdvanceForLock(c.user.getCaller(), &l.advance, v.hasLock())
	if v.file.GetStat().Size != previousSize {
		v.sizeGate.recordResize(previousSize)
	}
	if end != nil && (v.formerEnd == nil || v.formerEnd.isGranted) {
		v.formerEnd = end
	}
	// The holder of another range can have saved since the grant.
	if err == nil && !c.awaitReports(v, v.file.GetStat().Size) {
		return errDelay
	}
	if v.formerEnd != nil {
		v.formerEnd.isGranted = true
	}
	v.sizeGate.setDeadline(0)
	return err
}
