package test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestKnownBugRollbackOfADirectoryCopiesThePutThatItMovedAway(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("current/doc", "first")
	require.NoError(t, f.hosts[0].Rename("current", "previous"))
	f.runTool("sync", f.directory)
	f.importObject("current/doc", "second")
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("mv current rejected; mv previous current")
	devclustertest.ExpectViolation(t, "retest-sync/03", f.syncAndCompare(tree{"current/doc": "first", "rejected/doc": "second"}))
	f.waitForTree(tree{"current/doc": "first", "current/doc.conflict": "second", "rejected/doc": "second"})
}

func TestKnownBugTemporaryFileThatLosesItsRenameGetsNoTags(t *testing.T) {
	f := startMinimalCluster(t)
	f.importProtectedObject("doc")
	f.hosts[0].writeFile("doc.tmp", "edited")
	f.importObject("doc", "plain")
	require.NoError(t, f.hosts[0].Rename("doc.tmp", "doc"))
	f.waitForTree(tree{"doc": "plain", "doc.conflict": "edited"})

	var violation error
	if tagCount := aws.ToInt32(f.headObject(f.hosts[0].runScript("ls doc.conflict-*")).TagCount); tagCount != 1 {
		violation = fmt.Errorf("the conflict copy has %d tags, expected 1", tagCount)
	}
	devclustertest.ExpectViolation(t, "objects/03", violation)
}

func TestKnownBugRotationThatWaitsOneMinuteDropsLaterLines(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: longLease})
	const logCount = 30
	f.hosts[0].runScript(fmt.Sprintf("for index in $(seq %d); do echo archived > log$index; done", logCount))
	var logs []*fileagent.File
	for index := 1; index <= logCount; index++ {
		logs = append(logs, f.hosts[1].openFile(fmt.Sprint("log", index), appendFlags))
	}
	f.hosts[0].runScript(fmt.Sprintf("for index in $(seq %d); do mv log$index rotated$index; cat rotated$index > archive$index; done", logCount))
	for _, log := range logs {
		require.NoError(t, errors.Join(log.WriteAll([]byte("late\n")), log.Close()))
	}
	time.Sleep(time.Minute)

	var violation error
	for index := 1; violation == nil && index <= logCount; index++ { // Each slow call on a loaded machine extends the minute.
		kept := f.hosts[0].runScript(fmt.Sprintf("rm rotated%d; find -name 'rotated%[1]d.conflict*' -exec cat {} +", index))
		if violation = compareContent("late", []byte(kept)); violation == nil {
			time.Sleep(5 * time.Second)
		}
	}
	devclustertest.ExpectViolation(t, "outages/09", violation)
}
