package workload

import (
	"cmp"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

const (
	smallRangesPath = "ranges/small.dat"
	largeRangesPath = "ranges/large.dat"
	indexedDataPath = "ranges/indexed.dat"
	indexPath       = "ranges/indexed.idx"
	sidecarLockPath = "locked/sidecar.lock"
	recordCount     = 3
	// recordSize makes neighboring records share a page.
	recordSize = 1500
)

// guardedDocument is a document and the lock that every writer of it holds.
type guardedDocument struct {
	target
	lockPath string
	lock     fileagent.Lock
	// isReadOnly makes the holder of an exclusive lock only read.
	isReadOnly bool
	// method is how a holder overwrites the locked file. The default is history.Edit.
	method history.Method
	// dataFile is the open file of a record whose lock is on an index file.
	dataFile *fileagent.File
}

func (g *guardedDocument) isRecord() bool   { return g.lock.Length != 0 }
func (g *guardedDocument) hasSidecar() bool { return g.lockPath != g.path && g.dataFile == nil }

func newLockedFile(path string, kind fileagent.LockKind) guardedDocument {
	return guardedDocument{target: newTarget(path), lockPath: path, lock: fileagent.Lock{Kind: kind}}
}

func newLockedRecord(path string, index int, kind fileagent.LockKind) guardedDocument {
	return guardedDocument{
		target:   target{document: fmt.Sprintf("%s#%d", path, index), path: path, recordIndex: index, size: recordSize},
		lockPath: path, lock: fileagent.Lock{Kind: kind, Offset: int64(index * recordSize), Length: recordSize},
	}
}

var lockedFiles = []guardedDocument{
	newLockedFile("locked/flock.dat", fileagent.Flock), newLockedFile("locked/fcntl.dat", fileagent.POSIX),
	newLockedFile("locked/ofd.dat", fileagent.OFD),
	{target: newTarget("locked/sidecar.dat"), lockPath: sidecarLockPath, lock: fileagent.Lock{Kind: fileagent.Flock}},
}

func runLockedStep(c *fileClient) {
	document := chooseElement(c.random, lockedFiles...)
	document.lock.IsShared, document.lock.IsNonBlocking = c.random.IntN(4) == 0, c.random.IntN(4) == 0
	document.temporaryDirectory = chooseElement(c.random, "", drawSubdirectory(c.random, history.Locked))
	c.runCriticalSection(document, c.delaySave)
}

func runRangesStep(c *fileClient) {
	path := smallRangesPath
	if c.random.IntN(400) == 0 {
		path = largeRangesPath
	}
	c.runCriticalSection(newLockedRecord(path, c.random.IntN(recordCount),
		chooseElement(c.random, fileagent.POSIX, fileagent.OFD)), c.delaySave)
}

func runLockedMapStep(c *fileClient) {
	document := chooseElement(c.random, lockedFiles...)
	document.method = history.Map
	c.runCriticalSection(document, c.delaySave)
}

// newIndexedStep returns the step of a program that locks a record in an index file, and updates it
// in a data file that stays open until an operation fails.
func newIndexedStep() func(*fileClient) {
	var dataFile *fileagent.File
	return func(c *fileClient) {
		record := newLockedRecord(indexedDataPath, c.random.IntN(recordCount),
			chooseElement(c.random, fileagent.POSIX, fileagent.OFD))
		if dataFile == nil {
			if dataFile = c.openOrRecordFailure(history.Read, record.target, record.path, unix.O_RDWR); dataFile == nil {
				return
			}
		}
		record.lockPath, record.dataFile = indexPath, dataFile
		failureCount := c.failureCount
		if c.runCriticalSection(record, c.delaySave); c.failureCount != failureCount {
			_ = dataFile.Close()
			dataFile = nil
		}
	}
}

// runCriticalSection locks, reads and, under an exclusive lock, saves once or twice. It calls
// beforeSave while it holds the lock and unsaved data.
func (c *fileClient) runCriticalSection(document guardedDocument, beforeSave func()) {
	c.openCall = c.recorder.Now()
	defer func() { c.openCall = 0 }()
	if file := c.openOrRecordFailure(history.Lock, document.target, document.lockPath, unix.O_RDWR); file != nil {
		c.lockAndClose(file, document, beforeSave)
	}
}

// openOrRecordFailure returns nil if the open fails, and records that as an operation of kind on target.
func (c *fileClient) openOrRecordFailure(kind history.Kind, target target, path string, flags int) *fileagent.File {
	operation := c.startOperation(kind, target)
	file, err := c.agent.Open(path, flags)
	if err != nil {
		c.finishOperation(operation, err)
	}
	return file
}

// lockAndClose is runCriticalSection on a lock file that is already open.
func (c *fileClient) lockAndClose(file *fileagent.File, document guardedDocument, beforeSave func()) {
	c.lockUsers.RLock()
	defer c.lockUsers.RUnlock()
	lock := c.startOperation(history.Lock, document.target)
	lock.Method = history.ExclusiveLock
	if document.lock.IsShared {
		lock.Method = history.SharedLock
	}
	err := file.Lock(document.lock)
	if err == nil {
		lock.Acquired = c.recorder.Now()
		c.accessUnderLock(file, document, lock, beforeSave)
		lock.ReleaseCall = cmp.Or(lock.ReleaseCall, c.recorder.Now())
	} else if document.lock.IsNonBlocking && errors.Is(err, unix.EAGAIN) {
		err = nil
	}
	_ = file.Close() // Each save has recorded its own outcome.
	c.finishOperation(lock, err)
}

func (c *fileClient) accessUnderLock(
	file *fileagent.File, document guardedDocument, lock *history.Operation, beforeSave func(),
) {
	previous := c.readUnderLock(file, document)
	if document.lock.IsShared || document.isReadOnly {
		beforeSave()
		// fsync fails on a locked handle once its lease has expired.
		if now := c.recorder.Now(); file.Sync() == nil {
			lock.SaveCall = now
		}
		return
	}
	for remaining := 1 + c.random.IntN(2); remaining > 0 && previous.IsAcknowledged(); remaining-- {
		var write *history.Operation
		if document.hasSidecar() {
			write = c.writeDocument(document.target, history.Replace, beforeSave)
		} else {
			write = c.writeUnderLock(file, document, lock, beforeSave, remaining == 1 && c.random.IntN(2) == 0)
		}
		write.Base, write.Lock = previous.Value, lock
		if write.IsAcknowledged() {
			lock.SaveCall = write.SaveCall
		}
		previous = write
	}
}

func (c *fileClient) readUnderLock(file *fileagent.File, document guardedDocument) *history.Operation {
	if document.hasSidecar() {
		return c.readDocument(document.target)
	}
	read := c.startOperation(history.Read, document.target)
	var data []byte
	var err error
	if document.isRecord() {
		data, err = cmp.Or(document.dataFile, file).ReadRange(document.lock.Offset, document.lock.Length)
	} else {
		data, err = file.ReadToEnd(0)
	}
	setReadResult(read, data)
	return c.finishOperation(read, err)
}

func (c *fileClient) writeUnderLock(
	file *fileagent.File, document guardedDocument, lock *history.Operation, beforeSave func(), isSavedByUnlock bool,
) *history.Operation {
	write, data := c.startWrite(document.target, cmp.Or(document.method, history.Edit))
	dataFile := cmp.Or(document.dataFile, file)
	var err error
	if document.isRecord() && c.hasSharedOpens {
		write.SaveCall = c.recorder.Now()
	}
	if document.isRecord() {
		err = dataFile.WriteRange(document.lock.Offset, data)
	} else {
		err = overwriteContent(dataFile, write, data)
	}
	if err != nil {
		return c.finishOperation(write, err)
	}
	beforeSave()
	write.SaveCall = cmp.Or(write.SaveCall, c.recorder.Now())
	if isSavedByUnlock && write.Method != history.Map {
		lock.ReleaseCall = c.recorder.Now()
		// A flock is not downgraded atomically.
		if shared := document.lock; shared.Kind != fileagent.Flock && c.random.IntN(3) == 0 {
			shared.IsShared = true
			return c.finishOperation(write, file.Lock(shared))
		}
		return c.finishOperation(write, file.Unlock(document.lock))
	}
	return c.finishOperation(write, syncFile(dataFile, write))
}

// createRangesFile writes the records of a Ranges file, followed by one of tailSize bytes that never changes.
func (c *fileClient) createRangesFile(path string, tailSize int) *history.Operation {
	var writes []*history.Operation
	var content []byte
	for index := range recordCount + 1 {
		record := newLockedRecord(path, index, fileagent.POSIX).target
		if index == recordCount {
			record.size = tailSize
		}
		write, data := c.startWrite(record, history.Create)
		writes, content = append(writes, write), append(content, data...)
	}
	err := c.agent.WriteFile(path, content)
	for _, write := range writes {
		c.finishOperation(write, err)
	}
	return writes[0]
}
