package filestate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// TestHandlesMatchModel always reads an extension. A handle that writes over one unread must race with it.
func TestWriteBuildsOnlyOnAnExtensionThatWasRead(t *testing.T) {
	for isRead, expected := range map[bool]struct {
		content  string
		revision model.Revision
	}{true: {"abCD", 1}, false: {"ab", 0}} {
		stat := model.Stat{Inode: fileInode}
		h := &host{stat: stat, file: File{Ref: model.FileRef{Inode: fileInode}, Newest: stat}}
		handle := h.file.Open(*h.getSnapshot(), true, func() {})
		handle.Resize(0, 0)
		h.addRevision([]byte("ABCD"), true)
		handle.ExtendTo(h.getSnapshot())
		require.EqualValues(t, 4, handle.Size())
		if isRead {
			handle.ObservePreview(handle.Size())
		}
		handle.Write(model.Extent{Length: 2, Data: []byte("ab")}, false, 0)
		require.Equal(t, expected.content, string(renderExtents(handle.Content())))
		require.Equal(t, expected.revision, handle.Stat().Revision)
	}
}
