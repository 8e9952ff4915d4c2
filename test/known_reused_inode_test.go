package test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugLockHolderReadsPrivateObjectAtItsName(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].runScript("umask 0; printf old > doc")
	f.waitForObject("doc", "old")
	file := f.hosts[0].openFile("doc", os.O_RDWR)
	require.NoError(t, file.Lock(exclusiveFlock))
	f.deleteObject("doc")
	f.waitForAbsence(0, "doc")
	f.putObjectWithUserMetadata("doc", "secret", map[string]string{"file-permissions": "0100600"})
	f.waitForTree(tree{"doc": "secret"})
	require.NoError(t, errors.Join(file.Unlock(exclusiveFlock), file.Lock(exclusiveFlock)))
	data, err := file.ReadToEnd(0)
	require.NoError(t, err)
	devclustertest.ExpectViolation(t, "record/10", compareContent("old", data))
}
