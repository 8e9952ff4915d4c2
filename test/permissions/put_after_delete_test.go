package permissions

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestPutDirectlyAfterADeleteInheritsWhatDoesNotExposeTheFile(t *testing.T) {
	cases := []struct{ name, directory, deleted, expected string }{
		{"public-in-private", "1001:1001 700", "1002:1002 666", "1001:1001 600"},
		{"setuid-in-public", "0:0 755", "1002:1002 4755", "0:0 644"},
		{"private-in-public", "0:0 755", "1002:1002 600", "1002:1002 600"},
		{"private-of-same-owner", "1001:1001 755", "1001:1001 600", "1001:1001 600"},
		{"group-writable-in-public", "0:0 755", "1002:1002 660", "1002:1002 640"},
		{"readable-in-writable", "1001:1001 770", "1002:1002 644", "1001:1001 640"},
		{"other-group-of-same-owner", "0:0 755", "0:50 640", "0:50 640"},
		{"other-writing-group-of-same-owner", "0:0 755", "0:50 660", "0:50 640"},
		{"other-group-in-private", "0:0 700", "0:50 640", "0:0 600"},
	}
	f := e2e.StartSmallCluster(t)
	expected := map[string]string{"replaced": "1002:1002 666"}
	f.Hosts[0].RunScript("echo -n old > replaced; chown 1002:1002 replaced; chmod 666 replaced")
	for _, c := range cases {
		f.Hosts[0].RunScript(
			fmt.Sprintf("set -- %s %s %s; mkdir $1; echo -n old > $1/doc; chown $2 $1; chmod $3 $1; chown $4 $1/doc; "+
				"chmod $5 $1/doc", c.name, c.directory, c.deleted))
		expected[c.name+"/doc"] = c.expected
	}
	f.RunTool("sync", f.Directory)
	f.Cluster.Gateways[0].Kill()
	f.PutObject("replaced", "new")
	for _, c := range cases {
		f.DeleteObject(c.name + "/doc")
		f.PutObject(c.name+"/doc", "new")
	}
	f.RestartFirstGateway()
	for path := range expected {
		f.WaitForOutput(f.Hosts[0], "cat "+path, "new")
	}
	f.RequirePermissions(expected)
}

func TestPutAfterTheDeleteOfALockedFileInheritsItsMode(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 inbox; echo -n old > inbox/doc; chmod 666 inbox/doc")
	f.RunTool("sync", f.Directory)
	holder := f.StartProcess(0).OpenFile("inbox/doc", os.O_RDWR)
	require.NoError(t, holder.Lock(e2e.ExclusiveFlock))
	f.DeleteObject("inbox/doc")
	f.WaitForAbsence(0, "inbox/doc")
	f.ImportObject("inbox/doc", "new")
	f.RequirePermissions(map[string]string{"inbox/doc": "0:0 600"})
	contender := f.Hosts[0].OpenFile("inbox/doc", os.O_RDWR)
	require.ErrorIs(t, contender.Lock(e2e.NonBlockingFlock), syscall.EAGAIN)
	require.NoError(t, holder.WriteRange(0, []byte("own")))
	require.NoError(t, holder.Unlock(e2e.ExclusiveFlock))
	require.NoError(t, contender.Lock(e2e.NonBlockingFlock))
	require.Equal(t, "newown", f.Hosts[0].RunScript("cat inbox/doc inbox/doc.conflict-*"))
}
