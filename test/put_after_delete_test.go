package test

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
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
	f := startSmallCluster(t)
	expected := map[string]string{"replaced": "1002:1002 666"}
	f.hosts[0].runScript("echo -n old > replaced; chown 1002:1002 replaced; chmod 666 replaced")
	for _, c := range cases {
		f.hosts[0].runScript(fmt.Sprintf("set -- %s %s %s; mkdir $1; echo -n old > $1/doc; chown $2 $1; chmod $3 $1; chown $4 $1/doc; chmod $5 $1/doc", c.name, c.directory, c.deleted))
		expected[c.name+"/doc"] = c.expected
	}
	f.runTool("sync", f.directory)
	f.cluster.Gateways[0].Kill()
	f.putObject("replaced", "new")
	for _, c := range cases {
		f.deleteObject(c.name + "/doc")
		f.putObject(c.name+"/doc", "new")
	}
	f.restartFirstGateway()
	for path := range expected {
		f.waitForOutput(f.hosts[0], "cat "+path, "new")
	}
	f.requirePermissions(expected)
}

func TestPutAfterTheDeleteOfALockedFileInheritsItsMode(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 700 inbox; echo -n old > inbox/doc; chmod 666 inbox/doc")
	f.runTool("sync", f.directory)
	holder := f.startProcess(0).openFile("inbox/doc", os.O_RDWR)
	require.NoError(t, holder.Lock(exclusiveFlock))
	f.deleteObject("inbox/doc")
	f.waitForAbsence(0, "inbox/doc")
	f.importObject("inbox/doc", "new")
	f.requirePermissions(map[string]string{"inbox/doc": "0:0 600"})
	contender := f.hosts[0].openFile("inbox/doc", os.O_RDWR)
	require.ErrorIs(t, contender.Lock(nonBlockingFlock), syscall.EAGAIN)
	require.NoError(t, holder.WriteRange(0, []byte("own")))
	require.NoError(t, holder.Unlock(exclusiveFlock))
	require.NoError(t, contender.Lock(nonBlockingFlock))
	require.Equal(t, "newown", f.hosts[0].runScript("cat inbox/doc inbox/doc.conflict-*"))
}
