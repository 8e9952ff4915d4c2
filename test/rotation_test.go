package test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestLogRotationKeepsLinesOfItsOwnHost(t *testing.T) {
	f := useSharedCluster(t)
	log := f.hosts[0].openFile("log", appendFlags)
	for index, step := range []string{"mv log rotated", "cat rotated > archive", "rm rotated", "true", "true", "true"} {
		require.NoError(t, errors.Join(log.WriteAll(fmt.Appendln(nil, index)), log.Sync()))
		f.hosts[0].runScript(step)
	}
	require.NoError(t, log.Close())
	require.Equal(t, "0 1 2 3 4 5", f.hosts[1].runScript("cat * | sort | xargs"))
}

func TestLogRotationKeepsLinesOfAppenderThatOpenedAnEmptyLog(t *testing.T) {
	f := useSharedCluster(t)
	log := f.hosts[0].openFile("log", appendFlags)
	f.hosts[1].runScript("echo 0 >> log")
	f.hosts[0].runScript("mv log rotated; cat rotated > archive")
	require.NoError(t, errors.Join(log.WriteAll([]byte("1\n")), log.Sync()))
	f.hosts[0].runScript("rm rotated")
	require.NoError(t, errors.Join(log.WriteAll([]byte("2\n")), log.Sync(), log.Close()))
	require.Equal(t, "0 1 2", f.hosts[1].runScript("cat * | sort | xargs"))
}

func TestLogRotationKeepsLinesOfAnotherHostWhenItsOwnHostSavedLast(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].runScript("echo 0 > log")
	log := f.hosts[1].openFile("log", appendFlags)
	f.hosts[0].runScript("mv log rotated; cat rotated > archive")
	require.NoError(t, errors.Join(log.WriteAll([]byte("1\n")), log.Close()))
	f.hosts[0].runScript("echo 2 >> rotated; rm rotated")
	require.Equal(t, "0 1 2", f.hosts[1].runScript("cat * | sort | xargs"))
}

func TestProgramThatRenamesReadsAndRemovesItsOwnLogLeavesNoCopy(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].runScript(`exec 3>> log; echo 0 >&3; mv log renamed; cat renamed; echo 1 >&3; echo 2 >> renamed; rm renamed; echo 3 >&3`)
	require.NoError(t, f.compareMounts(tree{}))
}

func TestLogRotationThatWaitsOneMinuteKeepsLines(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: longLease})
	for _, name := range []string{"first", "second"} {
		f.hosts[0].runScript("echo 0 > " + name)
		log := f.hosts[1].openFile(name, appendFlags)
		f.hosts[0].runScript(fmt.Sprintf("mv %s %[1]s.1; cat %[1]s.1 >> archive", name))
		require.NoError(t, errors.Join(log.WriteAll([]byte(name+"\n")), log.Close()))
	}
	time.Sleep(time.Minute + 2*time.Second)
	f.hosts[0].runScript("cat second.1; rm first.1 second.1")
	require.Equal(t, "0 0 first second", f.hosts[1].runScript("cat * | sort | xargs"))
}

func TestLogRotationWhoseHostIsPausedForOneMinuteKeepsLines(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1})
	f.hosts[0].runScript("echo 0 > log")
	log := f.hosts[1].openFile("log", appendFlags)
	f.hosts[0].runScript("mv log rotated; cat rotated > archive")
	require.NoError(t, errors.Join(log.WriteAll([]byte("1\n")), log.Close()))
	f.cluster.Hosts[0].Pause()
	time.Sleep(time.Minute)
	f.cluster.Hosts[0].Resume()
	f.hosts[0].runScript("rm rotated")
	require.Equal(t, "0 1", f.hosts[1].runScript("cat * | sort | xargs"))
}

func TestRemovalOneMinuteAfterRenameAndReadLeavesNoCopy(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: longLease})
	f.hosts[0].runScript("for name in {0..29}; do echo a > $name; sed -i s/a/b/ $name; cat $name; done")
	time.Sleep(time.Minute)
	f.hosts[1].runScript("echo c | tee -a *")
	for index := 0; ; index++ { // Each slow call on a loaded machine extends the minute.
		if f.hosts[0].runScript(fmt.Sprintf("rm %d; find -name '%[1]d.conflict*'", index)) == "" {
			return
		}
		require.Less(t, index, 29, "every removal has left a conflict copy")
		time.Sleep(5 * time.Second)
	}
}
