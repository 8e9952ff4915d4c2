package claims

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
)

// execution is the state of one running action.
type execution struct {
	*generator
	action
	ctx     context.Context
	source  rand.PCG
	objects bench.Objects
	// loadClient, if not nil, replaces objects for PUTs and GETs.
	loadClient *bench.BlockingObjects
	host       bench.Host
	queueDelay time.Duration
	buffer     []byte
}

var executionPool = sync.Pool{New: func() any { return &execution{} }}

// withExecution calls use with an execution of next.
func (g *generator) withExecution(ctx context.Context, next action, use func(*execution) error) error {
	e := executionPool.Get().(*execution)
	defer executionPool.Put(e)
	*e = execution{generator: g, action: next, ctx: ctx, buffer: e.buffer, queueDelay: g.getElapsed() - next.offset}
	e.source.Seed(next.random, 0)
	e.host = g.hosts[next.hostIndex]
	e.objects = g.clients[next.random%uint64(len(g.clients))]
	return use(e)
}

func (e *execution) selectLoadClient() {
	if len(e.loadClients) > 0 {
		e.loadClient = e.loadClients[e.random%uint64(len(e.loadClients))]
	}
}

func (e *execution) performAction() error {
	switch e.kind {
	case statAction:
		return e.statDocument()
	case readAction:
		return e.readDocument(fileSide)
	case getAction:
		return e.readDocument(objectSide)
	case listAction:
		return e.listClaim()
	case editAction, raceAction:
		return e.host.EditFile(e.keys.getKey(e.rank), e.editDocument)
	case createAction:
		return e.createDocument(fileSide)
	case putNewAction:
		return e.createDocument(objectSide)
	case replaceAction:
		return e.replaceDocument()
	case overwriteAction:
		return e.overwriteDocument()
	default:
		return e.renameOrUnlinkFile()
	}
}

func (e *execution) statDocument() error {
	key := e.keys.getKey(e.rank)
	size, err := e.host.GetFileSize(key)
	if err == nil && size < simdata.HeaderSize {
		e.results.Problems.AddViolation("P2", fmt.Errorf("stat of %s returned size %d", e.host.GetRoot()+key, size))
	}
	return err
}

// fetchContent returns bytes that are valid until the next use of e.buffer.
func (e *execution) fetchContent(side side, key string) (content []byte, err error) {
	switch {
	case side == fileSide:
		content, err = e.host.ReadFile(key, e.buffer)
	case e.loadClient != nil:
		content, err = e.loadClient.GetObject(e.ctx, key, e.buffer)
	default:
		content, err = e.objects.GetObject(e.ctx, key)
	}
	if cap(content) > cap(e.buffer) {
		e.buffer = content
	}
	return content, err
}

// decodeContent returns the header of content. A checksum mismatch is also recorded as a violation.
func (e *execution) decodeContent(side side, key string, content []byte) (simdata.Header, error) {
	header, err := simdata.VerifyDocument(content)
	if err != nil {
		err = fmt.Errorf("%s on the %s: %w", key, side, err)
		e.results.Problems.AddViolation("P2", err)
	}
	return header, err
}

// checkRead checks the result of a read that began when the document had the given floor.
func (e *execution) checkRead(side side, key string, content []byte, floor uint64) (simdata.Header, error) {
	e.results.addBytes(side, len(content))
	header, err := e.decodeContent(side, key, content)
	if err != nil {
		return header, err
	}
	if err := e.history.checkOrder(e.rank, header, floor); err != nil {
		e.results.Problems.AddViolation("P4",
			fmt.Errorf("%s of %s on the %s: %w", actionDefinitions[e.kind].name, key, side, err))
	}
	e.history.raiseFloor(e.rank, side, header)
	e.recordAccess(access{Side: side, Header: header})
	return header, nil
}

func (e *execution) readDocument(side side) error {
	key, floor := e.keys.getKey(e.rank), e.history.getFloor(e.rank, side)
	content, err := e.fetchContent(side, key)
	if err == nil {
		_, err = e.checkRead(side, key, content, floor)
	}
	if err == nil && side == fileSide {
		if checksum := binary.LittleEndian.Uint32(
			content); e.history.documents[e.rank].lastReadChecksum.Swap(checksum) == checksum {
			e.results.CachedRead.Record(e.getElapsed() - e.offset)
		}
	}
	return err
}

func (e *execution) listClaim() error {
	directory, name := path.Split(e.keys.getKey(e.rank))
	names, err := e.host.ListDirectory(directory)
	if err == nil && !slices.Contains(names, name) {
		e.results.Problems.AddViolation("P1", fmt.Errorf("the listing of %s omits %s", e.host.GetRoot()+directory, name))
	}
	return err
}

func (e *execution) generateContent(header simdata.Header) []byte {
	size := simdata.DrawSize(e.source.Uint64(), e.config.SizeDivisor)
	e.buffer = slices.Grow(e.buffer[:0], size)[:size]
	simdata.FillDocument(e.buffer, header)
	return e.buffer
}

// saveContent records the latency of write and fsync, plus the delay before the action started.
func (e *execution) saveContent(file bench.OpenFile, content []byte, documentSize int) error {
	start := e.getElapsed()
	err := file.Save(content, 0)
	if err == nil {
		e.results.addBytes(fileSide, len(content))
		e.results.recordSave(e.offset, e.queueDelay+e.getElapsed()-start, documentSize)
	}
	return err
}

// writeContent writes a whole document: a file that does not exist, or any object.
func (e *execution) writeContent(side side, key string, header simdata.Header) (wasRetried bool, err error) {
	content := e.generateContent(header)
	if side == objectSide {
		e.results.addBytes(objectSide, len(content))
		if e.loadClient != nil {
			return e.loadClient.PutObject(e.ctx, key, content)
		}
		return e.objects.PutObject(e.ctx, key, content)
	}
	return false, e.host.CreateFile(key, func(file bench.OpenFile) error {
		return e.saveContent(file, content, len(content))
	})
}

// acknowledgeWrite records that side has saved header in the document of the action.
func (e *execution) acknowledgeWrite(side side, header simdata.Header) {
	rank, floor := e.rank, e.history.getInterval(e.rank, header).start
	e.history.raiseFloor(rank, side, header)
	e.sampleVisibility(side, func(probe *execution) error {
		_, err := probe.checkDocument(side.getOpposite(), rank, floor)
		return err
	}, func() {})
}

func (e *execution) editDocument(file bench.OpenFile) error {
	floor := e.history.getFloor(e.rank, fileSide)
	err := file.Lock()
	if err == nil {
		e.buffer, err = file.ReadAll(e.buffer)
	}
	if err != nil {
		return err
	}
	content := e.buffer
	previous, err := e.checkRead(fileSide, e.keys.getKey(e.rank), content, floor)
	if err != nil {
		return err
	}
	header := simdata.Header{Writer: e.history.writer, Sequence: previous.Sequence + 1}
	e.history.documents[e.rank].isWritten.Store(true)
	if e.kind == raceAction {
		header.Writer |= racedFlag
		content = slices.Clone(content)
		if err := e.overwriteDocument(); err != nil {
			return err
		}
	}
	err = e.saveContent(file, bench.EditDocument(content, header), len(content))
	if e.kind == raceAction {
		e.racedRanks.Store(e.rank, err == nil)
	}
	if err != nil || e.kind == raceAction {
		return err
	}
	e.recordAccess(access{Side: fileSide, Header: header, IsWrite: true})
	e.history.recordEdit(e.rank, header.Sequence)
	e.acknowledgeWrite(fileSide, header)
	return nil
}

func (e *execution) overwriteDocument() error {
	header := e.history.beginWrite()
	e.history.documents[e.rank].isWritten.Store(true)
	wasRetried, err := e.writeContent(objectSide, e.keys.getKey(e.rank), header)
	e.recordAccess(access{Side: objectSide, Header: header, IsWrite: true, HasFailed: err != nil, WasRetried: wasRetried})
	if err != nil {
		return err
	}
	if !wasRetried {
		e.history.endWrite(header)
	}
	e.acknowledgeWrite(objectSide, header)
	return nil
}

func (e *execution) replaceDocument() error {
	header, key := e.history.beginWrite(), e.keys.getKey(e.rank)
	temporaryKey := e.makeNewKey(path.Dir(key), e.config.GeneratorIndex, uint32(header.Sequence), ".tmp")
	e.history.documents[e.rank].isWritten.Store(true)
	_, err := e.writeContent(fileSide, temporaryKey, header)
	if err == nil {
		err = e.host.RenameFile(temporaryKey, key)
		e.recordAccess(access{Side: fileSide, Header: header, IsWrite: true, HasFailed: err != nil})
	}
	if err != nil {
		e.failedActions.addFile(newFile{directoryIndex: e.findDirectoryIndex(), number: uint32(header.Sequence)})
		return err
	}
	e.history.endWrite(header)
	e.acknowledgeWrite(fileSide, header)
	return nil
}

// drawDirectoryIndex returns the intake directory with the given probability, and otherwise a
// claim: that of the action's document if it has one, or else a uniformly chosen one.
func (e *execution) drawDirectoryIndex(intakeShare float64) uint32 {
	if rand.New(&e.source).Float64() < intakeShare {
		return 0
	}
	if e.rank != noRank {
		return e.findDirectoryIndex()
	}
	return 1 + uint32(e.source.Uint64()%uint64(len(e.directories)-1))
}

// findDirectoryIndex returns the claim of the action's document.
func (e *execution) findDirectoryIndex() uint32 {
	index, _ := slices.BinarySearch(e.directories[1:], e.keys.getDirectory(e.rank))
	return 1 + uint32(index)
}

func (e *execution) createDocument(side side) error {
	header := e.history.beginWrite()
	sequence := uint32(header.Sequence)
	file := newFile{e.drawDirectoryIndex(e.config.IntakeShare), sequence, sequence, hashMount(e.host.GetRoot())}
	if _, err := e.writeContent(side, e.getNewFileKey(file), header); err != nil {
		e.failedActions.addFile(file)
		return err
	}
	// A sampled file joins the set afterwards, so that no rename or unlink takes it meanwhile.
	files := &e.newFiles[side]
	e.sampleVisibility(side, func(probe *execution) error {
		return probe.checkNewFile(side.getOpposite(), probe.directories[file.directoryIndex],
			probe.describeNewFile(side, file))
	}, func() { files.addFile(file) })
	return nil
}

func (e *execution) renameOrUnlinkFile() error {
	file, exists := e.newFiles[fileSide].takeFile(e.source.Uint64())
	if !exists {
		e.kind = createAction
		return e.createDocument(fileSide)
	}
	oldKey := e.getNewFileKey(file)
	if e.kind == unlinkAction {
		err := e.host.RemoveFile(oldKey)
		if err == nil {
			e.unreadRemovals.recordUnlink(file, e.host.GetRoot())
		} else {
			e.failedActions.addFile(file)
		}
		return err
	}
	source := file
	file.number = e.history.clock.Add(1)
	if e.source.Uint64()%2 == 0 {
		file.directoryIndex = e.drawDirectoryIndex(0)
	}
	err := e.host.RenameFile(oldKey, e.getNewFileKey(file))
	if err == nil {
		e.newFiles[fileSide].addFile(file)
	} else {
		e.failedActions.addRename(source, file)
	}
	return err
}
