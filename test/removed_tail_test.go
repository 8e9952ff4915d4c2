package test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func (f *fixture) waitForAppends(reader *fileagent.File, expected string) {
	f.t.Helper()
	f.waitUntil(func() error {
		content, err := reader.ReadToEnd(0)
		return errors.Join(err, compareContent(expected, content))
	})
}

func TestReaderOfRemovedFileGetsTheLastAppend(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: longLease})
	f.holdExports("unexported")
	for _, name := range []string{"exported", "unexported"} {
		for _, removal := range []string{"rm $name", "echo other > other; mv other $name; rm $name", "mkdir old; mv $name old; rm -r old"} {
			f.hosts[1].writeFile(name, "first\n")
			reader := f.hosts[0].openFile(name, os.O_RDONLY)
			requireHandleContent(t, reader, "first\n")
			if f.hosts[1].runScript("echo last >> " + name); name == "exported" {
				f.runTool("sync", f.directory+"/exported")
			}
			f.hosts[1].runScript("name=" + name + "; " + removal)
			f.waitForAppends(reader, "first\nlast\n")
		}
	}
}

func TestReaderOfRemovedFileGetsLargeUnexportedAppend(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: longLease})
	f.holdExports("log")
	for _, length := range []int{100 << 10, 1 << 20, 9 << 20} {
		f.hosts[1].writeFile("log", "first\n")
		reader := f.hosts[0].openFile("log", os.O_RDONLY)
		f.hosts[1].runScript(fmt.Sprintf("head -c %d <(yes) >> log; rm log", length))
		f.waitForAppends(reader, "first\n"+strings.Repeat("y\n", length/2))
	}
}

func TestReaderOfRemovedFileGetsNoAppendAfterRewriteOrOutsideItsPrefix(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir west east; printf first | tee west/{appended,rewritten,moved}")
	west := f.addRestrictedHost(pki.Identity{Prefix: f.directory + "/west/"})
	appended, rewritten, moved := west.openFile("appended", os.O_RDONLY), west.openFile("rewritten", os.O_RDONLY), west.openFile("moved", os.O_RDONLY)
	f.hosts[0].runScript("printf other > west/rewritten; mv west/moved east; printf ' last' | tee -a */*; rm */*; sleep 0.1")
	f.waitForAppends(appended, "first last")
	requireHandleContent(t, rewritten, "first")
	requireHandleContent(t, moved, "first")
}
