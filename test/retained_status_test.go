package test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

func TestCommandsReportTheCopyThatARaceHasRetained(t *testing.T) {
	f := startMinimalCluster(t)
	f.importObject("scan 1%.pdf", "object")
	f.hosts[0].writeFile("scan 1%.pdf", "edit")
	f.requireRetainedCopies(retainedCopies{"scan 1%.pdf": {"object"}})
	totals := gjson.Get(f.runTool("status"), "retained_copies")
	require.JSONEq(t, `{"count": 1, "bytes": 6}`, totals.Get("total").Raw)
	require.EqualValues(t, 1, totals.Get("today.count").Int()+totals.Get("yesterday.count").Int())
	listed := gjson.Get(f.runTool("conflicts", "list"), "0.[kind,original_path,host,cause]").Raw
	require.JSONEq(t, `["retained", "`+f.directory+`/scan 1%.pdf", "bucket", "unread-object"]`, listed)
}

func TestOwnerOfAFileRestoresItsRetainedCopy(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 777 shared")
	releaseExports := f.holdExports("shared/doc")
	f.hosts[0].runScript(formatAsUser(1001, "printf secret > shared/doc; chmod 640 shared/doc") + "; rm shared/doc")
	releaseExports()
	f.requireRetainedCopies(retainedCopies{"shared/doc": {"secret"}})
	const copies = "shared/.duplexfs-versions/doc/*.conflict-*"
	f.hosts[0].requireFailure(formatAsUser(1002, "cat "+copies), "No such file or directory")
	f.hosts[0].runScript(formatAsUser(1001, "cp "+copies+" shared/doc"))
	f.waitForTree(tree{"shared/doc": "secret"})
}
