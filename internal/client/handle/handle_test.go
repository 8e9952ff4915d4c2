package handle

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
)

var byLock = Advance{Cause: ByLock}

func newSavedFile(content string) *gateway {
	file := newGateway()
	file.addRevision([]byte(content), change{})
	return file
}

func (g *gateway) open(isWritable bool) *Handle { return Open(*g.getNewest(), isWritable) }

func (g *gateway) readNewest() string { return string(g.renderSnapshot(g.getNewest())) }

func (g *gateway) read(h *Handle) string { return string(g.renderHandle(h)) }

// applyEvent applies event, whose first word is its name in the table of transitions.
func applyEvent(file *gateway, h *Handle, event string) {
	switch event {
	case "change":
		file.write(h, 0, []byte("x"), false)
	case "advance":
		h.AdvanceTo(file.getNewest(), byLock)
	case "begin":
		h.DropOvertakenTruncation()
		h.BeginSave()
	case "cancel":
		h.CancelSave()
	case "stage":
		h.FinishStage()
	case "finish":
		request := h.NewSaveRequest(model.FileRef{Inode: fileInode}, false, true)
		reply, _ := file.save(request)
		h.FinishSave(request, reply)
	case "fail":
		h.Fail(errors.New("the lease expired"))
	case "change size":
		h.Resize(1, 1)
	case "change size back":
		h.Resize(3, 1)
	case "truncate elsewhere":
		file.addRevision([]byte("a"), change{})
	case "write elsewhere":
		file.addRevision([]byte("yyy"), change{})
	}
}

func TestEachTransitionOccurs(t *testing.T) {
	missing := listTransitions()
	for _, events := range [][]string{
		{"fail"},
		{"change", "fail"},
		{"change", "begin", "cancel", "begin", "stage", "begin", "finish"},
		{"change", "begin", "fail"},
		{"change", "write elsewhere", "begin", "finish", "change", "fail"},
		{"change size", "write elsewhere", "advance", "begin"},
		{"change size", "write elsewhere", "advance", "change size back"},
		{"change size", "truncate elsewhere", "advance"},
	} {
		file := newSavedFile("abc")
		h := file.open(true)
		for _, event := range events {
			from := h.State()
			applyEvent(file, h, event)
			if h.State() != from {
				occurred := transition{from, strings.Fields(event)[0], h.State()}
				require.Contains(t, listTransitions(), occurred)
				delete(missing, occurred)
			}
		}
	}
	assert.Empty(t, missing)
}

func TestRewriteIsNotMixedWithAnAppendThatItHasNotRead(t *testing.T) {
	file := newSavedFile("")
	h := file.open(true)
	h.BeginRewrite(1)
	require.True(t, h.AdvanceTo(file.addRevision([]byte("AAAA"), change{}), Advance{Cause: ByAppend}))
	file.write(h, 0, []byte("BB"), false)

	assert.False(t, file.publish(h).IsExact)
	assert.Equal(t, "AAAA", file.readNewest())
	assert.Equal(t, "BB", file.read(h))
	assert.Equal(t, Clean, h.State())
}

func TestEditOfAnAppendThatWasReadIsSaved(t *testing.T) {
	file := newSavedFile("ab")
	h := file.open(true)
	require.True(t, h.AdvanceTo(file.addRevision([]byte("abcd"), change{}), Advance{Cause: ByAppend}))
	h.RecordRead(Read{Start: 2, End: 4})
	file.write(h, 3, []byte("X"), false)

	assert.True(t, file.publish(h).IsExact)
	assert.Equal(t, "abcX", file.readNewest())
}

func TestLockedRewriteReplacesAllUnreadBytesOrNone(t *testing.T) {
	for written, expected := range map[string]string{"BB": "AAAA", "BBBB": "BBBB"} {
		file := newSavedFile("")
		h := file.open(true)
		h.BeginRewrite(1)
		require.True(t, h.AdvanceTo(file.addRevision([]byte("AAAA"), change{}), byLock))
		h.FinishLock()
		file.write(h, 0, []byte(written), false)

		file.publish(h)
		assert.Equal(t, expected, file.readNewest())
		assert.Equal(t, written, file.read(h))
	}
}

func TestHolderThatHasEmptiedTheFileEditsItUnderItsNextLock(t *testing.T) {
	file := newSavedFile("")
	h := file.open(true)
	file.write(h, 0, []byte("x"), false)
	h.Resize(0, 1)
	require.True(t, h.BeginSave())
	request := h.NewSaveRequest(model.FileRef{Inode: fileInode}, true, true)
	reply, _ := file.save(request)
	h.FinishSave(request, reply)
	require.True(t, h.AdvanceTo(file.addRevision([]byte("AAAA"), change{isLocked: true}), byLock))
	h.FinishLock()
	file.write(h, 0, []byte("B"), false)

	assert.True(t, file.publish(h).IsExact)
	assert.Equal(t, "BAAA", file.readNewest())
}

func TestWritesThatWereTruncatedAwayFollowTheSaveUntilTheyContinue(t *testing.T) {
	file := newSavedFile("")
	first, second := file.open(true), file.open(true)
	file.write(first, 0, []byte("input"), false)
	second.BeginRewrite(1)
	first.MarkTruncatedAway(second, 0)
	file.write(second, 0, []byte("out"), false)
	require.True(t, first.FollowSave(file.publish(second), Following{}))
	assert.Equal(t, "out", file.read(first))
	assert.Equal(t, Clean, first.State())

	file.write(first, 5, []byte("!"), false)
	assert.False(t, file.publish(first).IsExact)
	assert.Equal(t, "out", file.readNewest())
	assert.Equal(t, "input!", file.read(first))
}

func TestReaderFollowsOnlyEditsUnderItsLockFile(t *testing.T) {
	for made, canAdvance := range map[change]bool{
		{isGuarded: true}: true, {}: false, {isGuarded: true, isRewrite: true}: false, {isImport: true}: false,
	} {
		file := newSavedFile("abc")
		advance := Advance{Cause: ByOtherLock, LockFiles: []model.InodeID{lockInode}}
		reader := file.open(false)
		assert.Equal(t, canAdvance, reader.AdvanceTo(file.addRevision([]byte("xbc"), made), advance), "%+v", made)
	}
}

func TestKilledRewriteLeavesThePreviousRevision(t *testing.T) {
	file := newSavedFile("old")
	h := file.open(true)
	h.BeginRewrite(1)
	file.write(h, 0, []byte("n"), false)
	h.MarkUnfinished()

	assert.False(t, file.publish(h).IsExact)
	assert.Equal(t, "old", file.readNewest())
}

// The creator of a file, such as that of mkstemp, is dirty and can preview another handle.
func TestSaveDuringAPreviewPublishesNoPreviewedByte(t *testing.T) {
	file := newGateway()
	creator, writer := RestoreCreation(*file.getNewest()), file.open(true)
	writer.Resize(1, 1)
	require.True(t, creator.StartPreview(writer))

	assert.True(t, file.publish(creator).IsExact)
	assert.Empty(t, file.readNewest())
	file.write(writer, 0, []byte("new"), false)
	assert.Equal(t, "new", file.read(creator))
}

func TestResizeKeepsItsRaceWhenItDropsAnOvertakenTruncation(t *testing.T) {
	file := newGateway()
	h := RestoreCreation(*file.getNewest())
	file.write(h, 0, []byte("aa"), true)
	h.RecordRead(Read{})
	file.addRevision([]byte("b"), change{})
	file.publish(h)
	h.Resize(1, 1)
	require.True(t, h.AdvanceTo(file.getNewest(), Advance{Cause: ByMerge}))

	file.checkDoubts(h, 0, endOfFile)
	h.Resize(0, 1)

	assert.False(t, h.IsAttached(), "the base has the bytes of one revision and the number of another")
	assert.False(t, file.publish(h).IsExact)
	assert.Equal(t, "baa", file.readNewest())
}
