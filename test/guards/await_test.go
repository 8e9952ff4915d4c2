package guards

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

// A strict open sends this call after it has chosen its revision, by when the file can be replaced.
func TestAwaitingTheExportOfAReplacedFileAwaitsItsName(t *testing.T) {
	c := startCluster(t)
	h := newHost(t, c, pki.Identity{Name: "host"})
	directory, file := h.createTree("d")
	replacement := h.createEntry(directory.Inode, "temporary", model.KindFile)
	mustCall(h, mountrpc.Save, h.newSave(replacement, model.Extent{Length: 5, Data: []byte("newer")}))
	mustCall(h, mountrpc.Rename, &protocol.RenameRequest{
		ID: h.nextID(), Source: replacement.Location, Target: file.Location,
	})

	mustCall(h, mountrpc.AwaitExport, &protocol.GetFileRequest{File: file})
	body, err := s3client.New(&c.Info, "").GetObject(t.Context(), "d/file", "")
	require.NoError(t, err)
	require.Equal(t, "newer", string(body[:5]))
}
