package client

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func newSnapshot(revision model.Revision, content string) model.Snapshot {
	size := uint64(len(content))
	return model.Snapshot{
		Stat:    model.Stat{Revision: revision, Size: size},
		Extents: model.Extents{{Length: size, Revision: revision, Data: []byte(content)}},
	}
}

func newTestHandle(base model.Snapshot) *Handle {
	host := &Client{files: map[model.InodeID]*file{}}
	return host.addHandle(model.FileRef{}, model.Location{}, &base, nil, 0, OpenOptions{})
}

func renderExtents(extents model.Extents, size uint64) []byte {
	content := make([]byte, size)
	for _, extent := range extents {
		copy(content[extent.Offset:extent.End()], extent.Data)
	}
	return content
}

func TestReadsAndSaveRequestMatchByteModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const original = "the content of the base revision"
		base, expected := newSnapshot(1, original), []byte(original)
		handle := newTestHandle(base)
		for step := range rapid.IntRange(1, 20).Draw(t, "steps") {
			offset := rapid.IntRange(0, 50).Draw(t, "offset")
			data := bytes.Repeat([]byte{byte(step + 1)}, rapid.IntRange(0, 10).Draw(t, "length"))
			expected = append(expected, make([]byte, max(0, offset+len(data)-len(expected)))...)
			if len(data) == 0 {
				handle.state.Resize(uint64(offset), 0)
				expected = expected[:offset]
			} else {
				handle.appendToSegment(data, uint64(offset))
				copy(expected[offset:], data)
			}
			actual := bytes.Repeat([]byte{0xff}, 100)
			byteCount, err := handle.readContent(nil, actual, 0)
			require.NoError(t, err)
			require.Equal(t, expected, actual[:byteCount])
		}
		require.Equal(t, newSnapshot(1, original), base)
		if request := handle.newSaveRequest(false); request == nil {
			require.Equal(t, original, string(expected))
		} else {
			require.Equal(t, expected, renderExtents(base.Extents.Clip(0, request.Retained).Overlay(request.Writes), request.Size))
		}
	})
}

func TestSequentialWritesFormOneExtent(t *testing.T) {
	handle := newTestHandle(model.Snapshot{})
	for range 1000 {
		handle.appendToSegment([]byte("line\n"), AppendOffset)
	}
	require.Len(t, handle.state.ListWrites(), 1)
}

func TestDirtyHandleAdvancesUnlessItWouldHideNewerBytes(t *testing.T) {
	for offset, expected := range map[uint64]string{1: "aXaa", 2: "bbXa", 4: "bbaaX"} {
		handle := newTestHandle(newSnapshot(1, "aaaa"))
		handle.state.Write(model.Extent{Offset: offset, Length: 1, Data: []byte("X")}, false, 0)
		require.NoError(t, handle.advanceTo(new(newSnapshot(2, "bbaa")), true))
		require.Equal(t, expected, string(renderExtents(handle.state.Content())))
	}
}

func TestOnlyAnUnlinkByThisHostDiscardsWrites(t *testing.T) {
	for detail, isSaved := range map[uint64]bool{0: true, 7: false, 8: true} {
		handle := newTestHandle(newSnapshot(1, "base"))
		handle.appendToSegment([]byte("scratch"), 0)
		handle.writeLease = &lease{epoch: 7}
		handle.recordReply(&protocol.GetFileRequest{}, nil, &status.Error{Code: status.NotFound, Detail: detail})
		require.Equal(t, isSaved, handle.newSaveRequest(false) != nil)
	}
}

func TestCacheEvictsLeastRecentlyUsedAndForgetsFailures(t *testing.T) {
	blocks := newCache(2 * (entryOverheadBytes + 1))
	first, second, third := cacheKey{length: 1}, cacheKey{offset: 1, length: 1}, cacheKey{offset: 2, length: 1}
	for _, key := range []cacheKey{first, second, first, third} {
		blocks.reserveBlock(key)
	}
	require.False(t, blocks.hasBlock(second))
	entry, isNew := blocks.reserveBlock(first)
	require.False(t, isNew)
	blocks.finishBlock(entry, nil, errNotFound)
	require.False(t, blocks.hasBlock(first))
}
