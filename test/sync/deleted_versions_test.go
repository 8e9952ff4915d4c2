package sync

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestWrittenBytesSurviveTheDeletionOfTheirBase(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	base := f.PutObject("doc", "0123456789")
	f.RunTool("sync", f.Directory) // A read would leave the bytes of the base in a gateway's cache.

	file := f.Hosts[0].OpenFile("doc", os.O_WRONLY) // An open for reading too would bring the bytes of the base.
	require.NoError(t, file.WriteRange(2, []byte("new")))
	f.PutObject("doc", "replacement")
	f.DeleteVersionPermanently("doc", base)
	require.NoError(t, file.Close())

	f.WaitForTree(e2e.Tree{"doc": "replacement", "doc.conflict": "\x00\x00new"})
	conflicts := f.RunTool("conflicts", "list", f.Directory)
	require.Contains(t, conflicts, "deleted-base")
	f.RunTool("conflicts", "resolve", gjson.Get(conflicts, "@dig:path|0").String(), "--keep", "current")
	f.WaitForTree(e2e.Tree{"doc": "replacement"})
}

func TestWrittenBytesSurviveTheDeletionOfTheirBaseWithReadWriteHandle(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	base := f.PutObject("doc", "0123456789")
	f.WaitForTree(e2e.Tree{"doc": "0123456789"})
	file := f.Hosts[0].OpenFile("doc", os.O_RDWR)
	require.NoError(t, file.WriteRange(2, []byte("new")))
	f.PutObject("doc", "replacement")
	f.DeleteVersionPermanently("doc", base)
	require.NoError(t, file.Close())

	// The copy is whole if the bytes of the base are available until its export.
	f.WaitForOutput(f.Hosts[0], "ls | wc -l", "2")
	f.RunTool("sync", f.Directory)
	content := f.Hosts[0].RunScript("cat doc.conflict*")
	require.Contains(t, []string{"01new56789", "\x00\x00new"}, content)
	f.WaitForTree(e2e.Tree{"doc": "replacement", "doc.conflict": content})
}

func TestWrittenBytesSurviveTheDeletionOfTheirBaseAfterRename(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	base := f.PutObject("doc", "0123456789")
	f.WaitForTree(e2e.Tree{"doc": "0123456789"})
	release := f.HoldExports("moved")
	f.Hosts[0].RunScript("mv doc moved")
	f.WaitForHeldRequests(true)
	require.NoError(t, f.Hosts[0].StartWrite("moved", os.O_WRONLY, "new").Close())
	f.DeleteVersionPermanently("doc", base)
	release()

	f.WaitForTree(e2e.Tree{"moved.conflict": "new"})
	require.Contains(t, f.RunTool("conflicts", "list", f.Directory), "deleted-base")
}
