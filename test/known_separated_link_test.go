package test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestKnownBugHandleOfHardLinkReadsPutOnLockedName(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("doc", "base")
	f.hosts[0].runScript("ln doc other")
	f.waitForObject("other", "base")
	require.NoError(t, f.hosts[0].openFile("doc", os.O_RDONLY).Lock(exclusiveFlock))
	file := f.hosts[1].openFile("other", os.O_RDWR)
	f.importObject("doc", "object")
	f.hosts[1].runScript("cat doc")
	lockErr := file.Lock(fileagent.Lock{Kind: fileagent.POSIX})
	data, err := file.ReadToEnd(0)
	require.NoError(t, errors.Join(lockErr, err))
	devclustertest.ExpectViolation(t, "record/01", compareContent("base", data))
}
