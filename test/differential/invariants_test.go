package differential

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// These invariants hold under every reading of the rules, so they need no notion of a revision, a save or a
// lock, and nothing of the model:
//
//  1. Errors and listings are those of the local file system. But a call that can write or save may fail with EIO
//     if two opens have changed one file: its own file, unless the call can end a lock. For an fsync, a change by
//     another open suffices.
//  2. A read returns whole cells that were written to that file, at that offset.
//  3. A thread reads what it has written through the same open, at least until the next grant of a lock. If one
//     has followed the open, another thread's use also ends that. Neither does while only that open has changed the
//     file.
//  4. A written cell ends up in its file or a conflict copy, unless a later call could have replaced it.
//     If the grant of a lock has followed its open, a truncation can take effect as late as the next write through
//     that.
//  5. A read is settled if the file has had no writable open since before its own open. Settled reads without a change
//     between them are equal on all hosts. They have the cells of the last writer, if that was alone and not killed.
//  6. After a settled read, the reads of that open begin with the same cells until the next grant of a lock. This
//     one does not hold on the local file system.

// writtenCell is one cell of a successful write. The offset of an append is unknown.
type writtenCell struct {
	letter           byte
	offset, thread   int
	writer           *openFile
	isLive, isRecent bool
}

type openFile struct {
	cells      *[]*writtenCell
	isAppender bool
	// truncatedSize is the least size that was set since the last write.
	truncatedSize int
	// mayAdvance is set once the grant of a lock has followed the open.
	mayAdvance bool
	isWritable bool
	// episode is that of the file at the open, or nil if that had not ended. snapshot is the result of a settled read.
	episode  *episode
	snapshot string
}

// episode is a time during which a file has a writable open without a gap.
type episode struct {
	// cells lists what was written in it. isAmbiguous follows a second writable open, a kill or a failed call.
	cells       []*writtenCell
	isAmbiguous bool
	// content is the result of the first settled read after it, or nil.
	content *string
}

func (c *writtenCell) isIn(content string) bool {
	return c.offset < len(content) && content[c.offset] == c.letter ||
		c.writer.isAppender && strings.IndexByte(content, c.letter) >= 0
}

// invariantChecker identifies a file by the address of its list of cells.
type invariantChecker struct {
	files       map[string]*[]*writtenCell
	descriptors map[int]*openFile
	allCells    []*writtenCell
	lastReads   map[*[]*writtenCell]string
	// changers holds the open behind each write and truncation.
	changers []*openFile
	// lockedFiles have had a POSIX lock, which the close of any descriptor ends.
	lockedFiles []*[]*writtenCell
	// episodes has the last episode of each file. openDescriptors is that of the current step.
	episodes        map[*[]*writtenCell]*episode
	openDescriptors []int
	isMount         bool
}

var errnoPattern = regexp.MustCompile(`^E(NOENT|EXIST|AGAIN|IO|STALE|INVAL|ACCES|NODEV|NOLCK)$|^no result|Error`)

// checkInvariants describes the first violation in results, if any. steps ends by reading every file and conflict copy.
func checkInvariants(steps []step, localResults, results []string, isMount bool) string {
	checker := &invariantChecker{
		files: map[string]*[]*writtenCell{}, descriptors: map[int]*openFile{}, lastReads: map[*[]*writtenCell]string{},
	}
	checker.episodes, checker.isMount = map[*[]*writtenCell]*episode{}, isMount
	for index, result := range results {
		checker.openDescriptors = steps[index].openDescriptors
		call, local, violation := steps[index].operation, localResults[index], ""
		dependsOnContent := slices.Contains(strings.Fields("read load store stat fstat lseek list-copies"), call.Call)
		if result == "EIO" && checker.mayLoseEdit(call) {
			checker.recordFailedCall(call)
		} else if result != local &&
			(!dependsOnContent || errnoPattern.MatchString(result) || errnoPattern.MatchString(local)) {
			violation = fmt.Sprintf("the local file system returns %q", local)
		} else if !errnoPattern.MatchString(result) && result != "ERANGE" {
			violation = checker.checkCall(call, result)
		}
		if violation != "" {
			return formatResults(steps, results[:index+1]) + violation
		}
	}
	return ""
}

// mayLoseEdit reports whether o may fail because an edit in place has lost to the save of another open.
func (c *invariantChecker) mayLoseEdit(o operation) bool {
	switch o.Call {
	case "write", "store", "ftruncate":
		return c.mayConflict(c.descriptors[o.Descriptor])
	case "truncate":
		return c.mayConflict(&openFile{cells: c.files[o.Path]})
	case "fsync":
		return c.mayConflict(c.descriptors[o.Descriptor])
	case "rename":
		return c.hasConflict(c.files[o.Path])
	case "close":
		opened := c.descriptors[o.Descriptor]
		mayEndLock := opened.mayAdvance || slices.Contains(c.lockedFiles, opened.cells)
		return c.hasConflict(opened.cells) || mayEndLock && slices.ContainsFunc(c.changers, c.mayConflict)
	case "flock", "setlk", "ofd-setlk":
		return o.Mode != exclusive && slices.ContainsFunc(c.changers, c.mayConflict)
	}
	return false
}

// hasConflict reports whether two opens have changed the file of cells.
func (c *invariantChecker) hasConflict(cells *[]*writtenCell) bool {
	return slices.ContainsFunc(c.changers, func(other *openFile) bool {
		return other.cells == cells && c.mayConflict(other)
	})
}

// recordFailedCall records a call that may have taken effect, but whose own cells need not be anywhere.
func (c *invariantChecker) recordFailedCall(o operation) {
	cellCount := len(c.allCells)
	if o.Call != "rename" {
		c.checkCall(o, "")
	}
	for _, cell := range c.allCells[cellCount:] {
		cell.isLive = false
	}
	c.markAmbiguous()
}

func (c *invariantChecker) markAmbiguous() {
	for _, last := range c.episodes {
		last.isAmbiguous = true
	}
}

func (c *invariantChecker) hasWritableOpen(cells *[]*writtenCell) bool {
	return slices.ContainsFunc(c.openDescriptors, func(descriptor int) bool {
		return c.descriptors[descriptor].cells == cells && c.descriptors[descriptor].isWritable
	})
}

// recordOpen starts or extends an episode if opened is writable.
func (c *invariantChecker) recordOpen(opened *openFile) {
	switch cells := opened.cells; {
	case c.hasWritableOpen(cells):
		c.episodes[cells].isAmbiguous = c.episodes[cells].isAmbiguous || opened.isWritable
	case opened.isWritable:
		c.episodes[cells] = &episode{}
	default:
		opened.episode = c.episodes[cells]
	}
}

func (c *invariantChecker) checkSettledRead(opened *openFile, content string) (violation string) {
	if c.isMount && !strings.HasPrefix(content, opened.snapshot) {
		return fmt.Sprintf("the open has read %q before", opened.snapshot)
	}
	last := opened.episode
	if last == nil || last != c.episodes[opened.cells] {
		return ""
	}
	if last.content != nil && *last.content != content {
		return fmt.Sprintf("another read has returned %q since the last change", *last.content)
	}
	last.content, opened.snapshot = &content, content
	for _, cell := range last.cells {
		if cell.isLive && !last.isAmbiguous && !cell.isIn(content) {
			return fmt.Sprintf("the saved %c is missing", cell.letter)
		}
	}
	return ""
}

func (c *invariantChecker) checkCall(o operation, result string) (violation string) {
	const endOfFile = 1 << 30
	opened := c.descriptors[o.Descriptor]
	for _, cell := range c.allCells {
		cell.isRecent = cell.isRecent &&
			(cell.writer != opened || cell.thread == o.Thread || !opened.mayAdvance || !c.mayConflict(opened))
	}
	switch o.Call {
	case "open":
		if c.files[o.Path] == nil {
			c.files[o.Path] = new([]*writtenCell)
		}
		c.descriptors[o.NewID] = &openFile{
			cells: c.files[o.Path], isAppender: o.Flags&unix.O_APPEND != 0, truncatedSize: endOfFile,
			isWritable: o.Flags&unix.O_ACCMODE != unix.O_RDONLY,
		}
		c.recordOpen(c.descriptors[o.NewID])
		if o.Flags&unix.O_TRUNC != 0 {
			c.descriptors[o.NewID].truncatedSize = 0
			c.changers = append(c.changers, c.descriptors[o.NewID])
			replaceCells(*c.files[o.Path], 0, endOfFile)
		}
	case "kill":
		c.markAmbiguous()
	case "dup":
		c.descriptors[o.NewID] = opened
	case "reopen":
		c.descriptors[o.NewID] = &openFile{cells: opened.cells, truncatedSize: endOfFile}
	case "write", "store":
		c.changers = append(c.changers, opened)
		if opened.mayAdvance && opened.truncatedSize < endOfFile {
			replaceCells(*opened.cells, opened.truncatedSize, endOfFile)
		}
		if opened.truncatedSize = endOfFile; !opened.isAppender {
			replaceCells(*opened.cells, o.Offset, o.Offset+len(o.Data))
		}
		for index := range len(o.Data) {
			cell := &writtenCell{o.Data[index], o.Offset + index, o.Thread, opened, true, true}
			*opened.cells, c.allCells = append(*opened.cells, cell), append(c.allCells, cell)
			c.episodes[opened.cells].cells = append(c.episodes[opened.cells].cells, cell)
		}
	case "ftruncate":
		opened.truncatedSize = min(opened.truncatedSize, o.Length)
		c.changers = append(c.changers, opened)
		replaceCells(*opened.cells, o.Length, endOfFile)
	case "truncate":
		truncator := &openFile{cells: c.files[o.Path], isWritable: true}
		c.changers = append(c.changers, truncator)
		c.recordOpen(truncator)
		replaceCells(*c.files[o.Path], o.Length, endOfFile)
	case "rename":
		moved := c.files[o.Path]
		delete(c.files, o.Path)
		c.files[o.NewPath] = moved
	case "unlink":
		delete(c.files, o.Path)
	case "flock", "setlk", "ofd-setlk":
		if o.Mode == unlocked {
			break
		}
		if o.Call == "setlk" {
			c.lockedFiles = append(c.lockedFiles, opened.cells)
		}
		for _, other := range c.descriptors {
			other.mayAdvance, other.snapshot = true, ""
		}
		for _, cell := range c.allCells {
			cell.isRecent = cell.isRecent && !c.mayConflict(cell.writer)
		}
	case "read", "load":
		c.lastReads[opened.cells] = result
		return cmp.Or(checkRead(opened, o.Thread, result), c.checkSettledRead(opened, result))
	case "list-copies":
		return c.checkSurvival(strings.Split(strings.Trim(result, "[]"), "]["))
	}
	return ""
}

// mayConflict reports whether another open has changed the file of opened.
func (c *invariantChecker) mayConflict(opened *openFile) bool {
	return slices.ContainsFunc(c.changers, func(other *openFile) bool {
		return other != opened && other.cells == opened.cells
	})
}

func replaceCells(cells []*writtenCell, start, end int) {
	for _, cell := range cells {
		cell.isLive = cell.isLive && !cell.writer.isAppender && (cell.offset < start || cell.offset >= end)
	}
}

func checkRead(opened *openFile, thread int, content string) (violation string) {
	for offset, letter := range []byte(content) {
		isSource := func(cell *writtenCell) bool {
			return cell.letter == letter && (cell.offset == offset || cell.writer.isAppender)
		}
		if letter != '_' && !slices.ContainsFunc(*opened.cells, isSource) {
			return fmt.Sprintf("no call wrote %c at offset %d", letter, offset)
		}
	}
	for _, cell := range *opened.cells {
		if cell.isLive && cell.isRecent && cell.writer == opened && cell.thread == thread && !cell.isIn(content) {
			return fmt.Sprintf("the thread's own %c is missing", cell.letter)
		}
	}
	return ""
}

func (c *invariantChecker) checkSurvival(copies []string) (violation string) {
	for path, cells := range c.files {
		for _, cell := range *cells {
			if cell.isLive && !cell.isIn(c.lastReads[cells]) && !slices.ContainsFunc(copies, cell.isIn) {
				return fmt.Sprintf("the %c at offset %d of %s is lost", cell.letter, cell.offset, path)
			}
		}
	}
	return ""
}

func TestInvariantsRejectStaleAndMixedReads(t *testing.T) {
	const prelude = `t0 open 2 a CREAT|RDWR; t0 write 2 xx 0; t0 close 2; `
	for name, variant := range map[string]struct{ calls, lastRead, expected string }{
		"save is missing": {
			`t0 open 3 a RDWR; t0 write 3 y 0; t0 close 3; t1 open 4 a RDONLY; t1 read 4`, "xx", "saved y is missing"},
		"hosts differ": {
			`t0 open 3 a RDWR; t1 open 4 a RDWR; t0 write 3 y 0; t0 close 3; t1 close 4;
			t0 open 5 a RDONLY; t0 read 5; t1 open 6 a RDONLY; t1 read 6`, "xx", "another read has returned"},
		"snapshot changes": {
			`t1 open 3 a RDONLY; t1 read 3; t0 open 4 a RDWR; t0 write 4 yy 0; t0 close 4; t1 read 3`, "xy", "has read"},
	} {
		t.Run(name, func(t *testing.T) {
			parsed := program{hostCount: 2, isUnrestricted: true}
			parsed.parseOperations(t, prelude+variant.calls)
			steps := parsed.predictSteps()[:len(parsed.operations)]
			var results []string
			for _, next := range steps {
				results = append(results, next.mount)
			}
			require.Empty(t, checkInvariants(steps, results, results, true))
			wrong := append(slices.Clone(results[:len(results)-1]), variant.lastRead)
			require.Contains(t, checkInvariants(steps, results, wrong, true), variant.expected)
		})
	}
}
