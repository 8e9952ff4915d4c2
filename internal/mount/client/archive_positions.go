package client

import (
	"maps"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

const (
	// maxStatDelay is the most time on activeClock between an archiver's stat and its open.
	maxStatDelay = 5 * time.Second
	// maxArchiveReaderCount bounds archivePositions.byReader. Further processes share one entry.
	maxArchiveReaderCount = 16
)

// archivePositions holds, for each process that has read a renamed file, how much of it that process has certainly got.
// Any of them can be the archiver. Read-ahead and buffering hide where a program stops, so only a read that
// returns nothing shows that it has passed the size from its stat. See journal/short-archive.md.
//
// Its methods accept a nil receiver, and ignore other inodes. Its mutex precedes only that of clock.
type archivePositions struct {
	inode model.InodeID
	clock *activeClock

	mutex sync.Mutex
	// firstStat began the latest series of lookups without a gap of maxStatDelay. Its time is that of the last one.
	firstStat timedPosition
	byReader  map[process.Thread]timedPosition
}

type timedPosition struct {
	protocol.ReadPosition
	// time is on archivePositions.clock.
	time time.Duration
}

// renewPosition returns previous if it is newer than maxAge and stat extends it, and otherwise the end of stat.
func (a *archivePositions) renewPosition(previous timedPosition, maxAge time.Duration, stat *model.Stat) timedPosition {
	now := a.clock.getTime()
	if previous.Inode == 0 || now-previous.time >= maxAge || previous.Revision < stat.AppendBase || previous.Revision > stat.Revision {
		return timedPosition{protocol.ReadPosition{Inode: stat.Inode, Revision: stat.Revision, Size: stat.Size}, now}
	}
	return timedPosition{previous.ReadPosition, now}
}

// recordStat follows a lookup, which can have told a program the size, with the unsaved appends of this host.
func (a *archivePositions) recordStat(stat *model.Stat) {
	if a != nil && a.inode == stat.Inode {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.firstStat = a.renewPosition(a.firstStat, maxStatDelay, stat)
	}
}

// recordRead follows an open or a read of the revision that stat describes by the process reader.
func (a *archivePositions) recordRead(reader process.Thread, stat *model.Stat, isAtEnd bool) {
	if a == nil || a.inode != stat.Inode {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now, isFull := a.clock.getTime(), len(a.byReader) >= maxArchiveReaderCount
	maps.DeleteFunc(a.byReader, func(_ process.Thread, position timedPosition) bool {
		return now-position.time >= rotationWindow && isFull || position.Revision < stat.AppendBase
	})
	if _, exists := a.byReader[reader]; !exists && len(a.byReader) >= maxArchiveReaderCount {
		reader, isAtEnd = 0, false
	}
	position, exists := a.byReader[reader]
	switch {
	case isAtEnd:
		position = timedPosition{}
	case !exists, now-position.time >= rotationWindow:
		position = a.renewPosition(a.firstStat, maxStatDelay, stat)
	}
	if a.byReader == nil {
		a.byReader = map[process.Thread]timedPosition{}
	}
	a.byReader[reader] = a.renewPosition(position, rotationWindow, stat)
}

// recordSave counts the result of request as read by each process whose position it directly follows.
func (a *archivePositions) recordSave(request *protocol.SaveRequest, saved *model.Stat) {
	if a == nil || a.inode != saved.Inode {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	followSave := func(read timedPosition) timedPosition {
		if read.Revision+1 == saved.Revision && read.Size+request.Size >= saved.Size+request.BaseSize {
			followed := a.renewPosition(timedPosition{}, 0, saved)
			if followed.time-read.time >= rotationWindow {
				followed.time = read.time
			}
			return followed
		}
		return read
	}
	a.firstStat = followSave(a.firstStat)
	for reader, position := range a.byReader {
		a.byReader[reader] = followSave(position)
	}
}

// findShortest returns the shortest position of a read within rotationWindow, and of an earlier one. Either can be nil.
// The latter is if remover has a recent position, because it is then the archiver.
func (a *archivePositions) findShortest(remover process.Thread) (recent, earlier *protocol.ReadPosition) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := a.clock.getTime()
	for _, position := range a.byReader {
		shortest := &earlier
		if now-position.time < rotationWindow {
			shortest = &recent
		}
		if *shortest == nil || position.Size < (*shortest).Size {
			*shortest = &position.ReadPosition
		}
	}
	if own, exists := a.byReader[remover]; exists && now-own.time < rotationWindow {
		earlier = nil
	}
	return recent, earlier
}
