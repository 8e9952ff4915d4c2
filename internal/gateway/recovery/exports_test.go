package recovery_test

import (
	"bufio"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/recovery"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// loseMajority kills gateways 2 and 3 once gateway 1 has every change.
func loseMajority(f *admintest.Fixture) {
	f.RequireCommand("node", "wait")
	f.Gateways[1].Kill()
	f.Gateways[2].Kill()
	f.WaitForStatusText("shards without a leader: 13")
}

// readObjects returns the body of each current object under prefix, without the directory markers.
func readObjects(f *admintest.Fixture, prefix string) map[string]string {
	f.T.Helper()
	bodies := map[string]string{}
	for request := (bucket.ListRequest{Prefix: prefix}); ; {
		page, err := f.Bucket.List(f.T.Context(), request)
		require.NoError(f.T, err)
		for _, object := range page.Versions {
			body := make([]byte, object.Size)
			isReserved := strings.HasPrefix(object.Key, bucket.ReservedPrefix) &&
				!strings.HasPrefix(prefix, bucket.ReservedPrefix)
			if strings.HasSuffix(object.Key, "/") || isReserved {
				continue
			} else if object.Size > 0 {
				require.NoError(f.T, f.Bucket.ReadRange(f.T.Context(), &object.ObjectRef, 0, body))
			}
			bodies[object.Key] = strings.TrimSpace(string(body))
		}
		if request.ContinuationToken = page.NextContinuationToken; !page.IsTruncated {
			return bodies
		}
	}
}

func TestRecoveryGivesEachNameItsLastSaveAndPermissions(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.RunScript(0, `for index in 0 1 2 3; do mkdir -p in/$index/{current,staging,public}; cd in/$index
			mkdir -m 700 private; chown 1001:1001 private; echo secret >private/doc
			echo v1 >doc; echo release1 >current/f; echo release2 >staging/f; echo left >a; echo right >b; cd ../..
		done; mv in t`)
	f.RequireCommand("sync", "/")
	f.RunScript(0, `for directory in t/*; do mv $directory/doc $directory/doc.bak; done`)
	f.RequireCommand("sync", "/")
	f.DenyExports("t/")
	f.RunScript(0, `for directory in t/*; do cd $directory
			echo v2 >doc; mv current previous; mv staging current; rmdir public; mv private public
			mv a swap; mv b a; mv swap b; cd ../..
		done`)
	loseMajority(f)
	f.SetStoreFaults(control.Faults{})

	report := runRecovery(f, "--lost", "2,3")
	require.Equal(t, "1001:1001:700", f.RunScript(0, "stat -c %u:%g:%a t/*/public | sort -u"))
	expected := map[string]string{}
	for index := range 4 {
		for name, body := range map[string]string{
			"doc": "v2", "doc.bak": "v1", "current/f": "release2", "previous/f": "release1", "public/doc": "secret",
			"a": "right", "b": "left",
		} {
			expected[fmt.Sprintf("t/%d/%s", index, name)] = body
		}
	}
	require.Equal(t, expected, readObjects(f, ""))
	require.Empty(t, report.Exceptions)
	require.Empty(t, report.UndeletedKeys)
	require.Empty(t, admintest.GetReport[[]admin.Conflict](f, "conflicts", "list"))
}

func TestRecoveryMovesSubdirectoriesThatTheWalkHasNotReached(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.RunScript(0, `mkdir -p t/current/reports; echo old >t/current/reports/doc`)
	require.NoError(t,
		unix.Setxattr(filepath.Join(f.Hosts[0].MountPath, "t/current/reports/doc"), "user.case", []byte("17"), 0))
	f.ProgramTimeout = 5 * time.Minute // for a recovery that moves 18,000 objects
	f.DelayWalk("t/current/")
	f.RunScript(0, `mv t/current t/previous; mkdir -p t/current/reports; echo new >t/current/reports/doc`)
	loseMajority(f)
	f.SetStoreFaults(control.Faults{})

	require.Empty(t, runRecovery(f, "--lost", "2,3").Exceptions)
	require.Equal(t, "old\nnew", f.RunScript(0, "cat t/{previous,current}/reports/doc"))
	_, err := unix.Getxattr(filepath.Join(f.Hosts[0].MountPath, "t/previous/reports/doc"), "user.case", nil)
	require.NoError(t, err)
}

func TestRecoveryReportsRefusedKeysAndKeepsTheirBytes(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.RunScript(0,
		`mkdir -p t/denied; mkdir -m 700 t/old; echo moved >t/old/plain; echo source >t/source; `+
			`echo removed >t/denied/removed`)
	archived := &bucket.Metadata{Headers: map[string]string{"x-amz-storage-class": "GLACIER"}}
	_, err := f.Bucket.Put(t.Context(), "t/old/archived", archived, bucket.Condition{}, []byte("archived"))
	require.NoError(t, err)
	f.RequireCommand("sync", "/")
	f.DenyExports("t/")
	f.RunScript(0, `cd t; mv old new; mv source denied/moved; echo unexported >denied/created; rm denied/removed`)
	loseMajority(f)

	f.DenyExports("")
	f.RequireCommandError("run duplexfs recover again", "recover", "--lost", "2,3")
	f.DenyExports("t/denied/")
	report := runRecovery(f, "--lost", "2,3")
	exceptions := map[string]recovery.RecoveredSave{}
	for _, save := range report.Exceptions {
		require.NotEmpty(t, save.RefusalCause)
		require.Empty(t, save.LossCause)
		exceptions[save.Key] = save
	}
	require.Len(t, exceptions, 3)
	require.Equal(t, "t/old/archived", exceptions["t/new/archived"].SourceKey)
	require.Equal(t, "t/source", exceptions["t/denied/moved"].SourceKey)
	require.Equal(t, "t/denied/removed", report.UndeletedKeys[0].Key)
	require.Equal(t, "moved\nsource\nunexported\n600\n700\n8",
		f.RunScript(0, `cat t/new/plain t/source "$1"; stat -c %a "$1" t/old; stat -c %s t/old/archived`,
			exceptions["t/denied/created"].ConflictKey))
}

// interruptRecovery kills duplexfs recover when it begins step.
func interruptRecovery(f *admintest.Fixture, step string) {
	command := exec.CommandContext(f.T.Context(), f.Config.Binary, "recover", "--lost", "2,3", "--cluster", f.InfoPath())
	progress, err := command.StderrPipe()
	require.NoError(f.T, err)
	require.NoError(f.T, command.Start())
	lines := bufio.NewScanner(progress)
	for lines.Scan() && lines.Text() != step {
		f.T.Log(lines.Text())
	}
	require.NoError(f.T, command.Process.Kill())
	require.Equal(f.T, step, lines.Text())
	require.Error(f.T, command.Wait())
}

func TestInterruptedRecoveryKeepsItsReportAndAllExtendedAttributes(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.PutObject("tagged/out", "object")
	f.PutObject("tagged/out/x", "object")
	f.RunScript(0, `mkdir d; echo old >d/raced`)
	f.RequireCommand("sync", "/")
	taggedPaths := []string{f.Hosts[0].MountPath, filepath.Join(f.Hosts[0].MountPath, "tagged/out%s3object")}
	for _, path := range taggedPaths {
		require.NoError(t, unix.Setxattr(path, "user.case", []byte("17"), 0))
	}
	f.DenyExports("d/")
	f.RunScript(0, `echo file >d/raced`)
	loseMajority(f)
	f.PutObject("d/raced", "object")

	// The rule keeps the last step from ending before the kill.
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{{Action: control.Hold, KeyPrefix: "tagged/out"}}})
	interruptRecovery(f, "clearing shards")
	interruptRecovery(f, "restoring extended attributes")
	f.SetStoreFaults(control.Faults{})
	report := runRecovery(f, "--lost", "2,3")
	require.Len(t, report.Shards, 12)
	require.Len(t, report.Exceptions, 1)
	require.Equal(t, map[string]string{
		"d/raced": "object", report.Exceptions[0].ConflictKey: "file",
	}, readObjects(f, "d/"))
	for _, path := range taggedPaths {
		value := make([]byte, 2)
		_, err := unix.Getxattr(path, "user.case", value)
		require.NoError(t, err, path)
		require.Equal(t, "17", string(value))
	}
	f.RequireCommandError("no shard has lost its majority", "recover")
}

func TestRecoveryKeepsHardLinksAndTheBytesAppendedToAnUnreadableObject(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	f.PutObject("t/unreadable", strings.Repeat("x", 6<<20))
	f.RequireCommand("sync", "/")
	f.RunScript(0, "echo linked >t/linked; echo moved >t/unlinked")
	f.RequireCommand("sync", "/")
	f.DenyExports("t/")
	f.RunScript(0, "cd t; echo appended >>unreadable; ln linked second; ln unlinked moved; rm unlinked")
	loseMajority(f)
	f.Gateways[0].Kill() // its cache can have the object
	require.NoError(t, f.Gateways[0].Restart(t.Context()))
	rule := control.Rule{
		Action: control.Deny, Operations: []string{"GetObject", "HeadObject"}, KeyPrefix: "t/unreadable",
		AccessKeys: []string{f.Gateways[0].AccessKey},
	}
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{rule}})

	report := runRecovery(f, "--lost", "2,3")
	require.Len(t, report.Exceptions, 1)
	t.Logf("%+v", report.Exceptions[0])
	objects, conflictKey := readObjects(f, ""), report.Exceptions[0].ConflictKey
	require.True(t, strings.HasSuffix(objects[conflictKey], "appended"))
	require.Equal(t, 6<<20, len(objects["t/unreadable"]))
	delete(objects, conflictKey)
	delete(objects, "t/unreadable")
	require.Equal(t, map[string]string{"t/linked": "linked", "t/second": "linked", "t/moved": "moved"}, objects)
}
