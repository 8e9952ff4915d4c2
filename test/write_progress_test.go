package test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// waitForModifyTimeAdvances waits until command, which prints a time, has printed three larger ones.
func (f *fixture) waitForModifyTimeAdvances(host *process, command string) {
	f.t.Helper()
	for range 3 {
		previous := host.runScript(command)
		f.waitUntil(func() error {
			if host.runScript(command) <= previous {
				return fmt.Errorf("%q prints no time after %s", command, previous)
			}
			return nil
		})
	}
}

func TestModifyTimeAdvancesWhileFileHasUnsavedWrites(t *testing.T) {
	f := useSharedCluster(t)
	file := f.hosts[0].startWrite("scan", os.O_WRONLY|os.O_CREATE, "first")
	f.waitForModifyTimeAdvances(f.hosts[1], "stat -c %Y scan")
	require.NoError(t, file.Sync())
	require.NoError(t, file.WriteAll([]byte(" second")))
	f.hosts[1].runScript("mkdir moved; mv scan moved")
	f.waitForModifyTimeAdvances(f.hosts[2], "find moved -type f -printf %Ts")
	require.NoError(t, file.Close())
	require.Equal(t, "1000", f.hosts[1].runScript("touch -d @1000 moved/scan; stat -c %Y moved/scan"))
	f.waitForTree(tree{"moved/scan": "first second"})
}

func TestPollerTakesOnlyFinishedFile(t *testing.T) {
	f := useSharedCluster(t)
	written := make(chan error, 1)
	go func() {
		_, err := f.hosts[0].tryScript("for page in {1..12}; do printf $page; sleep 1; done | dd of=scan bs=1")
		written <- err
	}()
	f.hosts[1].runScript(`until [ -e scan ]; do sleep 0.1; done
		until before=$(stat -c %s-%Y scan); sleep 4; [ $before = $(stat -c %s-%Y scan) ]; do :; done
		cp scan taken; rm scan`)
	require.NoError(t, <-written)
	f.waitForTree(tree{"taken": "123456789101112"})
}
