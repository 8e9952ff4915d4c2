package contract

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func waitForAppends(f *e2e.Fixture, reader *fileagent.File, expected string) {
	f.T.Helper()
	f.WaitUntil(func() error {
		content, err := reader.ReadToEnd(0)
		return errors.Join(err, e2e.CompareContent(expected, content))
	})
}

func TestReaderOfRemovedFileGetsTheLastAppend(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.HoldExports("unexported")
	for _, name := range []string{"exported", "unexported"} {
		for _, removal := range []string{
			"rm $name", "echo other > other; mv other $name; rm $name", "mkdir old; mv $name old; rm -r old",
		} {
			f.Hosts[1].MustWriteFile(name, "first\n")
			reader := f.Hosts[0].OpenFile(name, os.O_RDONLY)
			e2e.RequireHandleContent(t, reader, "first\n")
			if f.Hosts[1].RunScript("echo last >> " + name); name == "exported" {
				f.RunTool("sync", f.Directory+"/exported")
			}
			f.Hosts[1].RunScript("name=" + name + "; " + removal)
			waitForAppends(f, reader, "first\nlast\n")
		}
	}
}

func TestReaderOfRemovedFileGetsLargeUnexportedAppend(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.HoldExports("log")
	for _, length := range []int{100 << 10, 1 << 20, 9 << 20} {
		f.Hosts[1].MustWriteFile("log", "first\n")
		reader := f.Hosts[0].OpenFile("log", os.O_RDONLY)
		f.Hosts[1].RunScript(fmt.Sprintf("head -c %d <(yes) >> log; rm log", length))
		waitForAppends(f, reader, "first\n"+strings.Repeat("y\n", length/2))
	}
}

func TestReaderOfRemovedFileGetsNoAppendAfterRewriteOrOutsideItsPrefix(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir west east; printf first | tee west/{appended,rewritten,moved}")
	west := f.AddRestrictedHost(pki.Identity{Prefix: f.Directory + "/west/"})
	appended := west.OpenFile("appended", os.O_RDONLY)
	rewritten := west.OpenFile("rewritten", os.O_RDONLY)
	moved := west.OpenFile("moved", os.O_RDONLY)
	f.Hosts[0].RunScript(
		"printf other > west/rewritten; mv west/moved east; printf ' last' | tee -a */*; rm */*; sleep 0.1")
	waitForAppends(f, appended, "first last")
	e2e.RequireHandleContent(t, rewritten, "first")
	e2e.RequireHandleContent(t, moved, "first")
}
