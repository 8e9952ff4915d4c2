package operations

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestCommandsReportTheCopyThatARaceHasRetained(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ImportObject("scan 1%.pdf", "object")
	f.Hosts[0].MustWriteFile("scan 1%.pdf", "edit")
	f.RequireRetainedCopies(e2e.RetainedCopies{"scan 1%.pdf": {"object"}})
	totals := gjson.Get(f.RunTool("status"), "retained_copies")
	require.JSONEq(t, `{"count": 1, "bytes": 6}`, totals.Get("total").Raw)
	require.EqualValues(t, 1, totals.Get("today.count").Int()+totals.Get("yesterday.count").Int())
	listed := gjson.Get(f.RunTool("conflicts", "list"), "0.[kind,original_path,host,cause]").Raw
	require.JSONEq(t, `["retained", "`+f.Directory+`/scan 1%.pdf", "bucket", "unread-object"]`, listed)
}

func TestOwnerOfAFileRestoresItsRetainedCopy(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 777 shared")
	releaseExports := f.HoldExports("shared/doc")
	f.Hosts[0].RunScript(e2e.FormatAsUser(1001, "printf secret > shared/doc; chmod 640 shared/doc") + "; rm shared/doc")
	releaseExports()
	f.RequireRetainedCopies(e2e.RetainedCopies{"shared/doc": {"secret"}})
	const copies = "shared/.duplexfs-versions/doc/*.conflict-*"
	f.Hosts[0].RequireFailure(e2e.FormatAsUser(1002, "cat "+copies), "No such file or directory")
	f.Hosts[0].RunScript(e2e.FormatAsUser(1001, "cp "+copies+" shared/doc"))
	f.WaitForTree(e2e.Tree{"shared/doc": "secret"})
}
