package test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFIFOsAndSocketsWorkAndAreNeverExported(t *testing.T) {
	f := useSharedCluster(t)
	require.Equal(t, "piped", f.hosts[0].runScript("mkdir run; mkfifo run/fifo; echo piped > run/fifo & cat run/fifo"))
	require.Equal(t, "sent", f.hosts[0].runScript(`python3 -c '
from socket import *
server, client = socket(AF_UNIX), socket(AF_UNIX)
server.bind("run/socket"); server.listen(); client.connect("run/socket"); client.send(b"sent")
print(server.accept()[0].recv(4).decode())'`))
	f.hosts[1].runScript("chmod 600 run/*; mv run/fifo run/pipe; mv run moved")
	require.Equal(t, "fifo 600\nsocket 600", f.hosts[2].runScript("LC_ALL=C stat -c '%F %a' moved/*"))
	f.runTool("sync", f.directory)
	require.Empty(t, f.readAllVersions())

	f.importObject("moved/pipe", "body")
	f.hosts[0].runScript("rm moved/socket")
	f.waitForTree(tree{"moved/pipe": "body"})
}
