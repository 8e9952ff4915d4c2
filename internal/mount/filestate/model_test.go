package filestate

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

const fileInode, copyInode = 1, 2

// change is a write or, without data, a resize to offset.
type change struct {
	step, offset int
	data         []byte
	isAppend     bool
}

func applyChanges(base []byte, changes []change) []byte {
	content := bytes.Clone(base)
	for _, next := range changes {
		if next.isAppend {
			next.offset = len(content)
		}
		content = append(content, make([]byte, max(0, next.offset+len(next.data)-len(content)))...)
		if copy(content[next.offset:], next.data); next.data == nil {
			content = content[:next.offset]
		}
	}
	return content
}

func renderExtents(extents model.Extents, size uint64) []byte {
	content := make([]byte, size)
	for _, extent := range extents {
		copy(content[extent.Offset:extent.End()], extent.Data)
	}
	return content
}

// modelHandle describes a handle as bytes and a log of changes.
type modelHandle struct {
	actual                           *Handle
	process                          int
	revision                         model.Revision
	base                             []byte
	changes                          []change
	isConflicted, isKilled, isFailed bool
	// isOvertaken means that the only change is a truncation, and that a lock has advanced it over newer bytes.
	isOvertaken bool
	// previewed is the handle whose unsaved content is shown, and frozen that content once it is hidden.
	previewed *modelHandle
	frozen    []byte
}

func (m *modelHandle) getContent() []byte {
	switch {
	case m.previewed != nil:
		return m.previewed.getContent()
	case m.frozen != nil:
		return m.frozen
	}
	return applyChanges(m.base, m.changes)
}

func (m *modelHandle) hasWrites() bool {
	return slices.ContainsFunc(m.changes, func(next change) bool { return next.data != nil })
}

func (m *modelHandle) hasOnlyAppends() bool {
	return !slices.ContainsFunc(m.changes, func(next change) bool { return !next.isAppend })
}

func (m *modelHandle) isOverwriting() bool {
	return slices.ContainsFunc(m.changes, func(next change) bool { return !next.isAppend && next.offset < len(m.base) })
}

// isRewriting reports whether a saved file has a change other than a write at its end.
func (m *modelHandle) isRewriting() bool {
	for index, next := range m.changes {
		if next.data == nil || !next.isAppend && next.offset != len(applyChanges(m.base, m.changes[:index])) {
			return m.revision > 0
		}
	}
	return false
}

func (m *modelHandle) isTruncating() bool {
	return slices.ContainsFunc(m.changes, func(next change) bool { return next.data == nil && next.offset < len(m.base) })
}

// canShowChanges is false if they could become part of a mix with saved bytes.
func (m *modelHandle) canShowChanges() bool {
	isSequential := len(m.base) == 0
	for index, next := range m.changes {
		isSequential = isSequential && next.data != nil && (next.isAppend || next.offset == len(applyChanges(nil, m.changes[:index])))
	}
	return !m.isConflicted && !m.isFailed && !m.isKilled && (m.revision == 0 || m.hasOnlyAppends() || isSequential)
}

// host drives a File against a gateway that holds one revision. Each exported method is an action.
type host struct {
	file    File
	handles []*modelHandle
	stat    model.Stat
	content []byte
	step    int
}

func TestHandlesMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stat := model.Stat{Inode: fileInode}
		t.Repeat(rapid.StateMachineActions(&host{stat: stat, file: File{Ref: model.FileRef{Inode: fileInode}, Newest: stat}}))
	})
}

func (h *host) Check(t *rapid.T) {
	h.step++
	for index, handle := range h.handles {
		require.Equal(t, string(handle.getContent()), string(renderExtents(handle.actual.Content())), "handle %d", index)
		require.EqualValues(t, len(handle.getContent()), handle.actual.Stat().Size)
		require.Equal(t, handle.revision, handle.actual.Stat().Revision, "handle %d", index)
		require.Equal(t, handle.isConflicted, handle.actual.IsConflicted())
	}
}

func (h *host) drawHandle(t *rapid.T, needsWriter bool) *modelHandle {
	candidates := slices.DeleteFunc(slices.Clone(h.handles), func(m *modelHandle) bool { return needsWriter && (!m.actual.IsWritable() || m.isFailed) })
	if len(candidates) == 0 {
		t.Skip("no such handle")
	}
	return candidates[rapid.IntRange(0, len(candidates)-1).Draw(t, "handle")]
}

func (h *host) getSnapshot() *model.Snapshot {
	extents := model.Extents{{Length: h.stat.Size, Revision: h.stat.Revision, Data: h.content}}
	return &model.Snapshot{Stat: h.stat, Extents: extents.Clip(0, h.stat.Size)}
}

func (h *host) addRevision(content []byte, isExtension bool) {
	if h.stat.Revision++; !isExtension {
		h.stat.AppendBase = h.stat.Revision
	}
	h.content, h.stat.Size = content, uint64(len(content))
}

func (h *host) freezePreviews(writer *modelHandle, content []byte) {
	for _, other := range h.handles {
		if other.previewed == writer {
			other.previewed, other.frozen = nil, append([]byte{}, content...)
		}
	}
}

func (h *host) moveToNewest(handle *modelHandle, changes ...change) {
	h.freezePreviews(handle, handle.getContent())
	handle.revision, handle.base, handle.changes, handle.previewed, handle.frozen = h.stat.Revision, h.content, nil, nil, nil
	for _, next := range changes {
		handle.addChange(next)
	}
	handle.isOvertaken = false
	handle.isConflicted, handle.isKilled = false, handle.isKilled && len(handle.changes) > 0
}

// addChange ignores a resize that has no effect.
func (m *modelHandle) addChange(next change) {
	if next.data != nil || next.offset != len(m.getContent()) {
		m.changes = append(m.changes, next)
	} else if len(m.changes) > 0 {
		m.changes[len(m.changes)-1].step = next.step
	}
}

func (h *host) Open(t *rapid.T) {
	if len(h.handles) == 4 {
		t.Skip("enough handles")
	}
	opened := &modelHandle{process: rapid.IntRange(0, 1).Draw(t, "process")}
	opened.actual = h.file.Open(*h.getSnapshot(), rapid.IntRange(0, 3).Draw(t, "access") < 3, func() {})
	h.moveToNewest(opened)
	h.handles = append(h.handles, opened)
}

func (h *host) applyChange(writer *modelHandle, next change) {
	writer.previewed, writer.frozen, writer.isOvertaken = nil, nil, false
	before := writer.getContent()
	if writer.addChange(next); !writer.canShowChanges() {
		h.freezePreviews(writer, before)
	}
	for _, other := range h.handles {
		other.actual.StartPreview(writer.actual)
		if len(other.changes) == 0 && other.previewed == nil && other.frozen == nil && !other.isConflicted &&
			other.revision == writer.revision && writer.canShowChanges() && len(writer.getContent()) > len(writer.base) {
			other.previewed = writer
		}
	}
}

func (h *host) Write(t *rapid.T) {
	writer, data := h.drawHandle(t, true), bytes.Repeat([]byte{byte('a' + h.step%26)}, rapid.IntRange(1, 3).Draw(t, "length"))
	next := change{h.step, rapid.IntRange(0, 5).Draw(t, "offset"), data, rapid.Bool().Draw(t, "isAppend")}
	writer.actual.Write(model.Extent{Offset: uint64(next.offset), Length: uint64(len(data)), Data: data}, next.isAppend, 0)
	h.applyChange(writer, next)
}

func (h *host) Truncate(t *rapid.T) {
	writer := h.drawHandle(t, true)
	if writer.isOvertaken { // The new truncation replaces the old one, also that of a killed process.
		writer.changes, writer.isKilled = nil, false
	}
	writer.actual.Resize(0, 0)
	h.applyChange(writer, change{step: h.step})
}

func (h *host) Save(t *rapid.T) {
	saver := h.drawHandle(t, true)
	request := saver.actual.NewSaveRequest(true)
	require.Equal(t, saver.hasWrites() || len(saver.changes) > 0 && !saver.isKilled, request != nil)
	if request == nil {
		return
	}
	content := renderExtents(request.BaseSnapshot.Extents.Overlay(request.Writes), request.Size)
	require.Equal(t, string(saver.getContent()), string(content))
	require.Equal(t, []any{saver.revision, saver.hasOnlyAppends(), saver.isKilled}, []any{request.Base, request.Append, request.Unfinished})
	switch canPublish := !saver.isConflicted && !saver.isKilled; {
	case canPublish && saver.revision == h.stat.Revision:
		h.addRevision(content, !saver.isOverwriting())
		saver.actual.FinishSave(request, &protocol.FileReply{Outcome: protocol.OutcomeApplied, Snapshot: *h.getSnapshot()}, h.followSave(saver))
		for _, other := range h.handles {
			other.actual.ObservePreview(other.actual.Size()) // as in Refresh
		}
	case canPublish && request.Append && saver.revision >= h.stat.ImportRevision:
		h.addRevision(applyChanges(h.content, saver.changes), true)
		saver.actual.FinishSave(request, &protocol.FileReply{Outcome: protocol.OutcomeMerged, Snapshot: *h.getSnapshot()}, nil)
		h.Check(t)
		saver.actual.Advance(h.getSnapshot(), AdvanceOptions{WasLocked: true})
	default:
		stat := model.Stat{Inode: copyInode, Revision: 1, Size: request.Size}
		saver.actual.FinishSave(request, &protocol.FileReply{Outcome: protocol.OutcomeConflict, Snapshot: model.Snapshot{Stat: stat}}, nil)
		h.freezePreviews(saver, content)
		saver.revision, saver.base, saver.changes, saver.isConflicted, saver.isKilled = 1, content, nil, true, false
		saver.isOvertaken = false
		return
	}
	h.moveToNewest(saver)
}

// followSave returns the handles of the saving process.
func (h *host) followSave(saver *modelHandle) (relatives []*Handle) {
	for _, other := range h.handles {
		isRelative := other != saver && other.process == saver.process
		if isRelative {
			relatives = append(relatives, other.actual)
		}
		switch {
		case other.previewed == saver && (isRelative || !other.actual.IsWritable()):
			h.moveToNewest(other)
		case other.previewed == saver:
			other.previewed = nil
		case !isRelative || !other.actual.IsWritable() || other.hasWrites() || other.isConflicted:
		case !other.isTruncating():
			h.moveToNewest(other)
		case other.revision < h.stat.ImportRevision:
		case other.isOvertaken:
			h.moveToNewest(other)
		case other.changes[0].step > saver.changes[len(saver.changes)-1].step:
			h.moveToNewest(other, other.changes...)
		case saver.isTruncating() || len(saver.base) == 0 || other.revision < saver.revision,
			bytes.Equal(h.content, applyChanges(nil, saver.pinChanges())): // The truncation is older than the saved bytes, or has no effect.
			h.moveToNewest(other)
		default: // as on a local file system: the truncation, and then the later writes
			h.moveToNewest(other, append(other.changes, saver.pinChanges()...)...)
		}
	}
	return relatives
}

// pinChanges returns m's changes as they apply to another base: only pure O_APPEND writes move.
func (m *modelHandle) pinChanges() (pinned []change) {
	for index, next := range m.changes {
		if next.isAppend && !m.hasOnlyAppends() {
			next.isAppend, next.offset = false, len(applyChanges(m.base, m.changes[:index]))
		}
		if pinned = append(pinned, next); next.data == nil && len(m.base) == 0 {
			pinned = nil // this truncation removed only the handle's own bytes
		}
	}
	return pinned
}

func (h *host) Lock(t *rapid.T) {
	locker := h.drawHandle(t, false)
	options := AdvanceOptions{WasLocked: rapid.Bool().Draw(t, "wasLocked"), HidesChanges: len(locker.actual.ListOverlaps(h.getSnapshot())) > 0}
	locker.actual.Advance(h.getSnapshot(), options)
	switch isDirty := len(locker.changes) > 0; {
	case locker.isConflicted && !isDirty && !options.WasLocked:
		h.moveToNewest(locker)
	case locker.isConflicted:
	case locker.revision == h.stat.Revision:
		locker.frozen = nil
	case locker.revision < h.stat.ImportRevision && (isDirty || options.WasLocked):
	case options.HidesChanges, locker.hasWrites() && locker.isTruncating():
	default:
		h.moveToNewest(locker, locker.pinChanges()...)
		locker.isOvertaken = locker.isTruncating()
		content, size := locker.getContent(), len(h.content)
		if len(content) > size && !locker.isOverwriting() && !locker.hasOnlyAppends() && !slices.Contains(content[size:], 0) {
			locker.changes = []change{{step: locker.changes[len(locker.changes)-1].step, offset: size, data: content[size:]}} // An advance repeats the writes in the order of their offsets.
		}
		require.True(t, !locker.hasWrites() || bytes.HasPrefix(locker.getContent(), h.content), "the handle hides bytes that it has not seen")
	}
}

func (h *host) Refresh(t *rapid.T) {
	reader := h.drawHandle(t, false)
	reader.actual.ExtendTo(h.getSnapshot())
	reader.actual.ObservePreview(reader.actual.Size()) // The user reads the saved bytes, so its writes build on them.
	if len(reader.changes) == 0 && !reader.isConflicted && reader.previewed == nil && reader.frozen == nil && reader.revision >= h.stat.AppendBase {
		require.True(t, bytes.HasPrefix(h.content, reader.base))
		h.moveToNewest(reader)
	}
}

func (h *host) ChangeElsewhere(t *rapid.T) {
	data := bytes.Repeat([]byte{byte('A' + h.step%26)}, rapid.IntRange(0, 4).Draw(t, "length"))
	switch rapid.SampledFrom([]string{"save", "append", "import"}).Draw(t, "kind") {
	case "append":
		h.addRevision(slices.Concat(h.content, data), true)
	case "import":
		h.stat.ImportRevision = h.stat.Revision + 1
		fallthrough
	default:
		h.addRevision(data, false)
	}
}

func (h *host) End(t *rapid.T) {
	ended := h.drawHandle(t, false)
	switch rapid.SampledFrom([]string{"kill", "close", "fail"}).Draw(t, "kind") {
	case "kill":
		ended.actual.Interrupt()
		ended.isKilled = ended.isKilled || ended.isRewriting()
		return
	case "close":
		ended.actual.Close()
		h.handles = slices.DeleteFunc(h.handles, func(other *modelHandle) bool { return other == ended })
	default:
		ended.actual.Fail(errors.New("the lease expired"))
	}
	require.Nil(t, ended.actual.NewSaveRequest(false))
	ended.isFailed = true
	h.freezePreviews(ended, ended.getContent())
}
