package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/recovery"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestRecoveryKeepsUnexportedChangesOfSurvivingReplica(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 2})
	f.RunScript(0, `mkdir -p d/a d/b; for name in edited deleted a/moved raced tagged locked; do echo old >d/$name; done`)
	require.NoError(t, unix.Setxattr(filepath.Join(f.Hosts[0].MountPath, "d/tagged"), "user.case", []byte("17"), 0))
	f.RequireCommand("sync", "/")
	f.RequireCommandError("no shard has lost its majority", "recover")
	finishHolder := f.HoldLock(1, "d/locked", admintest.SaveLockedFile)

	f.DenyExports("d/")
	f.RunScript(0,
		`cd d; echo new >edited; echo new >created; chown 7:8 created; chmod 640 created; rm deleted; mv a/moved b/moved
		echo file >raced; mkdir -m 700 empty; seq 1000000 >large`)
	f.RequireCommand("node", "wait")
	formerInodes := strings.Fields(f.RunScript(0, `find d -printf '%i\n'`))
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	f.WaitForStatusText("shards without a leader: 13")
	f.SetStoreFaults(control.Faults{})
	f.PutObject("d/raced", "object\n")

	f.RequireCommandError("gateway 3 does not answer", "recover", "--lost", "2")
	f.RequireCommandError("gateway 1 answers", "recover", "--lost", "1,2,3")
	require.Len(t, runRecovery(f, "--lost", "2,3", "--dry-run").Shards, 12)
	f.WaitForStatusText("shards without a leader: 13")
	report := runRecovery(f, "--lost", "2,3")
	require.Len(t, report.Exceptions, 1)
	conflictCopy := report.Exceptions[0].ConflictKey

	require.Error(t, finishHolder(), "a former lock holder must be fenced")
	for host := range f.Hosts {
		require.Equal(t, "new\nnew\nold\nobject\nold\nfile\n7:8:640\n0:0:700",
			f.RunScript(host, `cat d/{edited,created,b/moved,raced,locked} "$1"
			stat -c %u:%g:%a d/{created,empty}; seq 1000000 | cmp d/large; test ! -e d/deleted -a ! -e d/a/moved`, conflictCopy))
	}
	value := make([]byte, 2)
	_, err := unix.Getxattr(filepath.Join(f.Hosts[1].MountPath, "d/tagged"), "user.case", value)
	require.NoError(t, err)
	require.Equal(t, "17", string(value))
	require.Equal(t, "d/raced",
		admintest.GetReport[admin.ConflictDetails](f, "conflicts", "show", conflictCopy).OriginalPath)

	for _, inode := range strings.Fields(f.RunScript(1,
		`mkdir d/c; flock d/locked mv d/edited d/c/; find d/* -printf '%i\n'`)) {
		require.NotContains(t, formerInodes, inode)
	}
	f.RequireCommand("drain")
	f.RequireCommand("fsck", "--content")
	f.Gateways[0].Kill()
	require.NoError(t, f.Gateways[0].Restart(t.Context()))
	f.RequireCommand("node", "wait")
	require.Equal(t, "new", f.RunScript(0, "cat d/c/edited"))
}

func TestRecoveryFromOutdatedReplicaNamesMissingSaves(t *testing.T) {
	t.Parallel()
	auditLog := filepath.Join(t.TempDir(), "audit.log")
	f := admintest.StartFixture(t, devcluster.Config{
		Gateways: 3, Stores: 1, Hosts: 1, GatewayArgs: []string{"--audit-log", auditLog},
	})
	f.RunScript(0, `mkdir a denied; echo 1 >a/moved; echo 1 >a/edited; echo 1 >denied/early`)
	f.RequireCommand("sync", "/")
	f.RequireCommand("node", "wait")
	f.Gateways[0].Stop()

	f.DenyExports("denied/")
	f.RunScript(0, `mkdir -p b/c; mv a/moved b/c/; echo 2 >a/edited; echo 2 >denied/late`)
	f.RequireCommand("sync", "b")
	f.RequireCommand("sync", "a")
	for _, gateway := range f.Gateways[1:] {
		gateway.Kill()
		require.NoError(t, gateway.WipeDisk())
	}
	for _, gateway := range f.Gateways {
		require.NoError(t, gateway.Restart(t.Context()))
	}

	f.WaitForText("dry run", func() string { // The next command's timeout leaves no time for a slow start.
		output, _ := f.RunCommand("recover", "--dry-run")
		return output
	})
	f.RequireCommandError("run duplexfs recover again", "recover", "--timeout", "8s")
	var doubtfulPaths []string
	for _, change := range runRecovery(f, "--audit-logs", auditLog).DoubtfulChanges {
		doubtfulPaths = append(doubtfulPaths, change.Path)
	}
	require.Contains(t, doubtfulPaths, "denied/late")
	require.NotContains(t, doubtfulPaths, "denied/early")
	require.Equal(t, "a/edited:2\nb/c/moved:1\ndenied/early:1", f.RunScript(0, "grep -r . | sort"))
	f.RequireCommand("node", "wait")
	f.Gateways[0].Kill()
	require.Equal(t, "3", f.RunScript(0, "echo 3 >b/new; cat b/new"))
}

// Of the shards here, some keep their majority, some one replica and some none.
func TestRecoveryUnderLoadKeepsOrNamesEveryAcknowledgedSave(t *testing.T) {
	t.Parallel()
	auditLog := filepath.Join(t.TempDir(), "audit.log")
	f := admintest.StartFixture(t, devcluster.Config{
		Gateways: 5, Stores: 1, Hosts: 1, GatewayArgs: []string{"--replicas", "3", "--audit-log", auditLog},
	})
	root := f.Hosts[0].MountPath
	ctx, stopWriters := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	var acknowledged sync.Map
	var saveCount atomic.Int64
	for writer := range 4 {
		writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				path, temporary := fmt.Sprintf("w%d/%d/%d", writer, index/3, index), fmt.Sprintf("w%d/%d.tmp", writer, index)
				if err := errors.Join(os.MkdirAll(filepath.Join(root, filepath.Dir(path)), 0o755),
					os.WriteFile(filepath.Join(root, temporary), []byte(path), 0o644),
					os.Rename(filepath.Join(root, temporary), filepath.Join(root, path))); err != nil {
					t.Logf("writer %d ends: %v", writer, err)
					return
				}
				acknowledged.Store(path, true)
				saveCount.Add(1)
			}
		})
	}
	require.Eventually(t, func() bool { return saveCount.Load() > 200 }, 4*admintest.ConditionTimeout, time.Millisecond)
	for _, gateway := range f.Gateways[2:] {
		gateway.Kill()
	}
	stopWriters()
	report := runRecovery(f, "--lost", "3,4,5", "--audit-logs", auditLog)
	writers.Wait()

	missingCount := 0
	for path := range acknowledged.Range {
		if content, err := os.ReadFile(filepath.Join(root, path.(string))); !os.IsNotExist(err) {
			require.Equal(t, path, string(content), err)
			continue
		}
		missingCount++
		require.True(t, slices.ContainsFunc(report.DoubtfulChanges, func(change recovery.AuditedChange) bool {
			return change.NewPath == path
		}), "%s is missing and not reported", path)
	}
	t.Logf("saves: %d, exported by the recovery: %d, missing: %d", saveCount.Load(), report.ExportedCount, missingCount)
	f.RunScript(0, "mkdir moved; mv w* moved/")
	f.RequireCommand("drain")
	f.RequireCommand("fsck", "--content")
	f.RequireCommand("node", "wait")
}
