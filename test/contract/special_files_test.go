package contract

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestFIFOsAndSocketsWorkAndAreNeverExported(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	require.Equal(t, "piped", f.Hosts[0].RunScript("mkdir run; mkfifo run/fifo; echo piped > run/fifo & cat run/fifo"))
	require.Equal(t, "sent", f.Hosts[0].RunScript(`python3 -c '
from socket import *
server, client = socket(AF_UNIX), socket(AF_UNIX)
server.bind("run/socket"); server.listen(); client.connect("run/socket"); client.send(b"sent")
print(server.accept()[0].recv(4).decode())'`))
	f.Hosts[1].RunScript("chmod 600 run/*; mv run/fifo run/pipe; mv run moved")
	require.Equal(t, "fifo 600\nsocket 600", f.Hosts[2].RunScript("LC_ALL=C stat -c '%F %a' moved/*"))
	f.RunTool("sync", f.Directory)
	require.Empty(t, f.ReadAllVersions())

	f.ImportObject("moved/pipe", "body")
	f.Hosts[0].RunScript("rm moved/socket")
	f.WaitForTree(e2e.Tree{"moved/pipe": "body"})
}
