package handle

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
)

const (
	fileInode, copyInode, lockInode model.InodeID = 10, 11, 12

	maxModelSize = 12
)

// gateway is the model of one file. It works on bytes, and shares no logic with Handle.
type gateway struct {
	// revisions starts with the never-saved file.
	revisions []model.Snapshot
	chunks    map[*chunkref.Ref][]byte
}

func newGateway() *gateway {
	created := model.Snapshot{Stat: model.Stat{Inode: fileInode, Kind: model.KindFile}}
	return &gateway{revisions: []model.Snapshot{created}, chunks: map[*chunkref.Ref][]byte{}}
}

func (g *gateway) getNewest() *model.Snapshot { return &g.revisions[len(g.revisions)-1] }

func (g *gateway) render(extents model.Extents, size uint64) []byte {
	content := make([]byte, size)
	for _, extent := range extents {
		data := extent.Data
		if extent.Chunk != nil {
			data = g.chunks[extent.Chunk][extent.SourceOffset:][:extent.Length]
		}
		copy(content[extent.Offset:], data)
	}
	return content
}

func (g *gateway) renderSnapshot(snapshot *model.Snapshot) []byte {
	return g.render(snapshot.Extents, snapshot.Stat.Size)
}

func (g *gateway) renderHandle(h *Handle) []byte {
	return g.render(h.ListExtents(0, h.Size()), h.Size())
}

// change says how a revision was made.
type change struct{ isImport, isRewrite, isLocked, isGuarded bool }

// addRevision gives each byte that is not zero its own extent, with the revision in which it last changed.
func (g *gateway) addRevision(content []byte, made change) *model.Snapshot {
	previous := g.getNewest()
	next, previousContent := model.Snapshot{Stat: previous.Stat}, g.renderSnapshot(previous)
	stat := &next.Stat
	stat.Revision, stat.Size = stat.Revision+1, uint64(len(content))
	for index, value := range content {
		extent := model.Extent{Offset: uint64(index), Length: 1, Data: []byte{value}, Revision: stat.Revision}
		if index < len(previousContent) && previousContent[index] == value && value != 0 {
			extent = previous.Extents.Clip(extent.Offset, extent.End())[0]
		}
		if value != 0 {
			next.Extents = append(next.Extents, extent)
		}
	}
	if made.isImport || !bytes.HasPrefix(content, previousContent) {
		stat.AppendBase = stat.Revision
	}
	if made.isImport {
		stat.ImportRevision = stat.Revision
	}
	if made.isImport || made.isRewrite {
		stat.RewriteRevision = stat.Revision
	}
	if !made.isLocked {
		stat.UnmergeableRevision = stat.Revision
	}
	var lockFiles []model.InodeID
	if made.isGuarded {
		lockFiles = append(lockFiles, lockInode)
	}
	stat.Guards = previous.Stat.Guards.Extend(previous.Stat.Revision, stat.Revision, lockFiles)
	g.revisions = append(g.revisions, next)
	return g.getNewest()
}

// save returns the reply to request, which has a BaseSnapshot, and the content that its handle has asked for.
func (g *gateway) save(request *protocol.SaveRequest) (*protocol.FileReply, []byte) {
	newest := g.getNewest()
	content := g.render(request.BaseSnapshot.Extents.Overlay(request.Writes), request.Size)
	made := change{isRewrite: request.IsRewrite, isLocked: request.Locked}
	isImported := newest.Stat.ImportRevision > request.Base
	switch {
	case request.File.Inode != fileInode || request.Unfinished:
	case request.Base == newest.Stat.Revision && request.BaseSize == newest.Stat.Size:
		stored := g.render(newest.Extents.Clip(0, request.Retained).Overlay(request.Writes), request.Size)
		return &protocol.FileReply{Snapshot: model.Snapshot{Stat: g.addRevision(stored, made).Stat}}, content
	case request.Append && !isImported:
		merged := g.addRevision(append(g.renderSnapshot(newest), content[request.BaseSize:]...), made)
		return &protocol.FileReply{Outcome: protocol.OutcomeMerged, Snapshot: *merged}, content
	}
	return &protocol.FileReply{
		Outcome:           protocol.OutcomeConflict,
		Snapshot:          model.Snapshot{Stat: model.Stat{Inode: copyInode, Revision: 1, Size: request.Size}},
		HasLostToFileSave: request.File.Inode == fileInode && !isImported && !request.Unfinished,
	}, content
}

// write changes h as a session does, and returns the segment that has data.
func (g *gateway) write(h *Handle, offset uint64, data []byte, isAppend bool) *Segment {
	if !isAppend {
		g.checkDoubts(h, offset, offset+uint64(len(data)))
	}
	segment := &Segment{Data: append([]byte("padding"), data...)}
	h.Write(Write{offset, uint64(len(data)), isAppend, segment, uint64(len("padding"))}, 1)
	return segment
}

func (g *gateway) checkDoubts(h *Handle, start, end uint64) {
	for _, doubt := range h.ListDoubts(start, end) {
		if !bytes.Equal(g.render(doubt.Expected, doubt.End), g.render(doubt.Actual, doubt.End)) {
			h.RecordRace()
			return
		}
	}
}

// publish saves h, and returns the result or nil.
func (g *gateway) publish(h *Handle) *Saved {
	h.DropOvertakenTruncation()
	if !h.BeginSave() {
		return nil
	}
	request := h.NewSaveRequest(model.FileRef{Inode: fileInode}, false, true)
	reply, _ := g.save(request)
	return h.FinishSave(request, reply)
}

// transition is a row of the table in the documentation of State.
type transition struct {
	from  State
	event string
	to    State
}

func listTransitions() map[transition]bool {
	transitions := map[transition]bool{
		{Clean, "change", Dirty}: true, {Dirty, "change", Clean}: true,
		{Dirty, "advance", Clean}: true, {Dirty, "begin", Saving}: true,
		{Dirty, "begin", Clean}: true, {Saving, "cancel", Dirty}: true, {Saving, "stage", Dirty}: true,
		{Saving, "finish", Clean}: true, {Saving, "finish", Lost}: true,
	}
	for _, from := range []State{Clean, Dirty, Saving, Lost} {
		transitions[transition{from, "fail", Failed}] = true
	}
	return transitions
}

// modelHandle is a Handle with what its program must read.
type modelHandle struct {
	*Handle
	content  []byte
	advances AdvanceCounts
	state    State
	// ownContent is the content from before the latest preview. A save during the preview publishes only that.
	ownContent []byte
	// hasFollowedWrites means that the handle has taken writes from a save of another, and has made no change since.
	hasFollowedWrites bool
}

// machine applies random events to the handles of one file.
type machine struct {
	*gateway
	handles  []*modelHandle
	segments []*Segment
	// nextByte makes each write distinguishable.
	nextByte byte
}

func (m *machine) drawHandle(t *rapid.T, isSelected func(*modelHandle) bool) *modelHandle {
	selected := slices.DeleteFunc(slices.Clone(m.handles), func(h *modelHandle) bool { return !isSelected(h) })
	if len(selected) == 0 {
		t.Skip("no handle can take the event")
	}
	return selected[rapid.IntRange(0, len(selected)-1).Draw(t, "handle")]
}

func isAny(*modelHandle) bool { return true }

func isChangeable(h *modelHandle) bool { return h.IsWritable() && h.State() != Saving }

func isSaving(h *modelHandle) bool { return h.State() == Saving }

func (m *machine) drawData(t *rapid.T) []byte {
	m.nextByte = m.nextByte%255 + 1
	return bytes.Repeat([]byte{m.nextByte}, rapid.IntRange(1, 4).Draw(t, "length"))
}

func resizeBytes(content []byte, size uint64) []byte {
	resized := make([]byte, size)
	copy(resized, content)
	return resized
}

// check follows each event, which has changed the model of the handle that it names. Any other change of content must
// be announced by the counts, and an extension must keep every byte.
func (m *machine) check(t *rapid.T, event string) {
	for _, h := range m.handles {
		actual, advances := m.renderHandle(h.Handle), h.Advances()
		switch {
		case advances.Replacements != h.advances.Replacements:
		case h.preview != nil && h.preview.writer != nil:
			require.Equal(t, m.renderHandle(h.preview.writer), actual)
		case advances != h.advances:
			require.True(t, bytes.HasPrefix(actual, h.content), "an extension has changed %v to %v", h.content, actual)
		default:
			require.Equal(t, h.content, actual)
		}
		if h.State() != h.state {
			require.Contains(t, listTransitions(), transition{h.state, event, h.State()})
		}
		require.Equal(t, h.State() == Lost || h.State() == Failed, h.Failure() != nil)
		if h.canChange() {
			require.Equal(t, h.Kind() > Touched, h.State() == Dirty)
		}
		if h.IsAttached() {
			require.Equal(t, m.renderSnapshot(&m.revisions[h.base.Stat.Revision]), m.renderSnapshot(&h.base))
		}
		h.content, h.advances, h.state = actual, advances, h.State()
	}
}

func (m *machine) freezePreviews(writer *modelHandle) {
	for _, other := range m.handles {
		if other.IsPreviewing(writer.Handle) {
			other.FreezePreview()
		}
	}
}

func (m *machine) Open(t *rapid.T) {
	if len(m.handles) == 4 {
		m.freezePreviews(m.handles[0])
		m.handles = m.handles[1:]
	}
	h := Open(*m.getNewest(), rapid.Bool().Draw(t, "isWritable"))
	if len(m.handles) == 0 && len(m.revisions) == 1 && rapid.Bool().Draw(t, "creates") {
		h = RestoreCreation(*m.getNewest())
	}
	if h.IsWritable() && rapid.Bool().Draw(t, "truncates") {
		h.BeginRewrite(1)
	}
	opened := &modelHandle{Handle: h, content: m.renderHandle(h), advances: h.Advances(), state: h.State()}
	m.handles = append(m.handles, opened)
}

func (m *machine) Write(t *rapid.T) {
	h, data, isAppend := m.drawHandle(t, isChangeable), m.drawData(t), rapid.Bool().Draw(t, "isAppend")
	offset := rapid.Uint64Range(0, maxModelSize).Draw(t, "offset")
	if isAppend {
		offset = endOfFile
	}
	if !h.KeepsVisible(offset) {
		m.freezePreviews(h)
	}
	m.segments = append(m.segments, m.write(h.Handle, offset, data, isAppend))
	h.hasFollowedWrites = false
	if h.Failure() == nil {
		if isAppend {
			offset = h.Size() - uint64(len(data))
		}
		h.content = resizeBytes(h.content, max(uint64(len(h.content)), offset+uint64(len(data))))
		copy(h.content[offset:], data)
		require.Equal(t, data, m.renderHandle(h.Handle)[offset:][:len(data)])
	}
	m.check(t, "change")
}

func (m *machine) Resize(t *rapid.T) {
	h, size := m.drawHandle(t, isChangeable), rapid.Uint64Range(0, maxModelSize).Draw(t, "size")
	m.freezePreviews(h)
	m.checkDoubts(h.Handle, size, endOfFile)
	h.Resize(size, 1)
	h.hasFollowedWrites = false
	if h.Failure() == nil {
		require.Equal(t, size, h.Size())
		h.content = resizeBytes(h.content, size)
	}
	m.check(t, "change")
}

func (m *machine) Read(t *rapid.T) {
	h := m.drawHandle(t, isAny)
	start := rapid.Uint64Range(0, h.Size()).Draw(t, "start")
	h.RecordRead(Read{Start: start, End: rapid.Uint64Range(start, h.Size()).Draw(t, "end")})
	m.check(t, "read")
}

func (m *machine) Upload(t *rapid.T) {
	for _, segment := range m.segments {
		segment.Chunk = &chunkref.Ref{}
		m.chunks[segment.Chunk], segment.Data = segment.Data, nil
	}
	m.segments = nil
	m.check(t, "upload")
}

// SaveElsewhere is the save of another host, or an import.
func (m *machine) SaveElsewhere(t *rapid.T) {
	content := m.renderSnapshot(m.getNewest())
	made := change{
		isImport:  rapid.IntRange(0, 3).Draw(t, "isImport") == 0,
		isRewrite: rapid.IntRange(0, 3).Draw(t, "isRewrite") == 0,
	}
	made.isLocked = !made.isImport && rapid.Bool().Draw(t, "isLocked")
	made.isGuarded = made.isLocked
	offset, data := rapid.IntRange(0, min(len(content), maxModelSize)).Draw(t, "offset"), m.drawData(t)
	if made.isRewrite {
		content = content[:offset]
	}
	content = resizeBytes(content, uint64(max(len(content), offset+len(data))))
	copy(content[offset:], data)
	m.addRevision(content, made)
}

func (m *machine) Advance(t *rapid.T) {
	h, newer := m.drawHandle(t, isAny), m.getNewest()
	causes := []Cause{ByAppend, ByLock, ByOtherLock, ByOwnSave, ByMerge, BySharedLock}
	advance := Advance{
		Cause:     rapid.SampledFrom(causes).Draw(t, "cause"),
		HoldsLock: rapid.Bool().Draw(t, "holdsLock"), LockFiles: []model.InodeID{lockInode},
	}
	if len(h.ListOverlaps(newer)) > 0 || !h.CanAdvanceTo(&newer.Stat, advance) {
		return
	}
	m.checkAdvanceRules(t, h, advance)
	before := *h.clone()
	m.freezePreviews(h)
	require.True(t, h.AdvanceTo(newer, advance))
	expected := m.renderSnapshot(newer)
	switch {
	case before.kind == Appended:
		expected = append(expected, h.content[before.base.Stat.Size:]...)
	case before.IsTruncated():
		expected = expected[:min(newer.Stat.Size, before.retained)]
	}
	if before.kind != Appended && before.size > before.retained {
		expected = resizeBytes(expected, max(uint64(len(expected)), before.size))
	}
	for _, write := range before.listWrites(0, endOfFile) {
		if before.kind != Appended {
			expected = resizeBytes(expected, max(uint64(len(expected)), write.End()))
			copy(expected[write.Offset:], h.content[write.Offset:write.End()])
		}
	}
	require.Equal(t, expected, m.renderHandle(h.Handle))
	m.check(t, "advance")
}

// checkAdvanceRules states the contract for an advance of h to the newest revision.
func (m *machine) checkAdvanceRules(t *rapid.T, h *modelHandle, advance Advance) {
	require.Contains(t, []State{Clean, Dirty, Lost}, h.State())
	if h.Copy() != nil {
		require.True(t, advance.Cause == ByLock && !advance.HoldsLock && h.State() != Dirty)
		return
	}
	for _, crossed := range m.revisions[h.base.Stat.Revision+1:] {
		stat := &crossed.Stat
		isImport, isRewrite := stat.ImportRevision == stat.Revision, stat.RewriteRevision == stat.Revision
		if isImport {
			require.False(t, h.HasWrites() || advance.HoldsLock, "a dirty or locked handle crosses an import")
		}
		if advance.Cause == ByAppend {
			require.Less(t, stat.AppendBase, stat.Revision)
		}
		if advance.Cause == ByOtherLock {
			require.False(t, h.IsRewriting())
		}
		if advance.Cause == ByOtherLock && stat.AppendBase == stat.Revision {
			require.False(t, isRewrite && (h.hasRead || !h.IsWritable()), "a lock on another file tears a read")
			require.True(t, h.IsWritable() || stat.Guards.Covers(lockInode, stat.Revision-1))
		}
		if h.Kind() > Appended {
			isMergeable := stat.UnmergeableRevision < stat.Revision || stat.AppendBase < stat.Revision
			require.True(t, isMergeable, "a dirty handle crosses a save that would not merge")
		}
	}
}

func (m *machine) Preview(t *rapid.T) {
	h, writer := m.drawHandle(t, isAny), m.drawHandle(t, isAny)
	if h.StartPreview(writer.Handle) {
		require.Zero(t, writer.base.Stat.Size, "unsaved bytes are shown beside saved ones")
		h.ownContent = h.content
	}
	m.check(t, "preview")
}

func (m *machine) BeginSave(t *rapid.T) {
	h := m.drawHandle(t, isAny)
	if rapid.IntRange(0, 7).Draw(t, "isKilled") == 0 {
		m.freezePreviews(h)
		h.MarkUnfinished()
	}
	h.DropOvertakenTruncation()
	h.BeginSave()
	m.check(t, "begin")
}

func (m *machine) CancelSave(t *rapid.T) {
	m.drawHandle(t, isSaving).CancelSave()
	m.check(t, "cancel")
}

func (m *machine) FinishStage(t *rapid.T) {
	h := m.drawHandle(t, isSaving)
	h.FinishStage()
	require.True(t, h.IsStaged())
	m.check(t, "stage")
}

func (m *machine) FinishSave(t *rapid.T) {
	h := m.drawHandle(t, isSaving)
	request := h.NewSaveRequest(model.FileRef{Inode: fileInode}, rapid.Bool().Draw(t, "isLocked"), true)
	reply, content := m.save(request)
	expected := h.content
	if h.preview != nil { // Only the save of their writer publishes the previewed bytes.
		expected = h.ownContent
	}
	require.Equal(t, expected, content, "the request does not have the content of its handle")
	if reply.Outcome == protocol.OutcomeApplied {
		require.Equal(t, expected, m.renderSnapshot(m.getNewest()), "the request names another base")
	}
	isRewriting := h.IsRewriting()
	saved := h.FinishSave(request, reply)
	require.Equal(t, reply.HasLostToFileSave && !isRewriting, h.State() == Lost)
	require.Equal(t, reply.Outcome == protocol.OutcomeConflict, h.Copy() != nil)
	for _, other := range m.handles {
		if other.IsPreviewing(h.Handle) {
			other.FinishPreview(saved, rapid.Bool().Draw(t, "isOwn"))
		}
	}
	require.Contains(t, listTransitions(), transition{Saving, "finish", h.State()})
	h.state = h.State()
	m.check(t, "advance")
	for _, other := range m.handles {
		if other != h && saved.IsExact && rapid.Bool().Draw(t, "follows") {
			m.followSave(t, other, saved, request)
		}
	}
	m.check(t, "advance")
}

// followSave offers h the save of request by another handle. Writes of h itself prevent the advance. Writes that it
// has taken from earlier saves must outlast it, unless a later rewrite or a save that h has missed has replaced them.
func (m *machine) followSave(t *rapid.T, h *modelHandle, saved *Saved, request *protocol.SaveRequest) {
	m.freezePreviews(h)
	following := Following{IsLater: rapid.Bool().Draw(t, "isLater"), LaterSize: h.Size()}
	hadWrites, hasMissedSave := h.HasWrites(), request.Base > h.base.Stat.Revision
	if !h.FollowSave(saved, following) {
		return
	}
	if hadWrites {
		require.True(t, h.hasFollowedWrites, "a handle with unsaved writes follows a save")
	}
	if hadWrites && hasMissedSave {
		require.False(t, h.HasWrites(), "followed writes outlast a save that the handle has missed")
	} else if hadWrites {
		isRewrite := request.Retained == 0 && len(request.Writes) > 0 && !request.Append && !following.IsLater
		actual := m.renderHandle(h.Handle)
		require.True(t, isRewrite || bytes.HasPrefix(actual, h.content), "%v has replaced %v", actual, h.content)
	}
	h.hasFollowedWrites = h.HasWrites()
}

func (m *machine) Fail(t *rapid.T) {
	if rapid.IntRange(0, 3).Draw(t, "fails") == 0 {
		h := m.drawHandle(t, isAny)
		m.freezePreviews(h)
		h.Fail(errors.New("the lease expired"))
		require.False(t, h.BeginSave() || h.IsVisible())
		m.check(t, "fail")
	}
}

func (m *machine) Check(*rapid.T) {}

func TestHandlesFollowTheModel(t *testing.T) {
	for range 20 { // One check has too few runs for the rare transitions.
		rapid.Check(t, func(t *rapid.T) { t.Repeat(rapid.StateMachineActions(&machine{gateway: newGateway()})) })
	}
}
