package admin_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestFsckFindsPlantedDifferences(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	const fillerCount = 1100 // more than one page
	var writers errgroup.Group
	writers.SetLimit(16)
	for index := range fillerCount {
		writers.Go(func() error {
			_, err := f.Bucket.Put(t.Context(), fmt.Sprintf("d/%04d", index), nil, bucket.Condition{}, []byte("filler"))
			return err
		})
	}
	require.NoError(t, writers.Wait())
	keys := []string{
		"d/overwritten", "d/deleted", "odd//a", "odd/../b", "odd/out", "odd/out/x", "odd/out.txt", "odd/marker/",
	}
	for _, key := range keys {
		f.PutObject(key, "old")
	}
	f.RunScript(0, "mkdir empty")
	f.RequireCommand("sync", "/")
	f.RequireCommand("drain")
	for _, arguments := range [][]string{{"fsck"}, {"fsck", "--content"}} {
		report := admintest.GetReport[admin.CheckReport](f, arguments...)
		require.Equal(t, fillerCount+len(keys), report.FileCount)
		require.Zero(t, report.UnlistedCount)
	}

	// Without events, the repair scan and exports, the changes below stay on one side.
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}, Rules: []control.Rule{
		{
			Action: control.Deny, AccessKeys: []string{f.Gateways[0].AccessKey},
			Operations: []string{"ListObjectVersions", "PutObject"},
		},
	}})
	admintest.WaitForReport(f, func(report admin.Status) bool { return report.ImportBacklog == 0 }, "status")
	f.RunScript(0, "echo new >d/unexported")
	for _, key := range []string{"d/overwritten", "d/added", "d/0500/nested"} {
		f.PutObject(key, "new")
	}
	_, err := f.Bucket.Delete(t.Context(), "d/deleted", bucket.Condition{Unconditional: true})
	require.NoError(t, err)

	output, err := f.RunCommand("fsck", "--settle", "1s", "--json")
	require.ErrorContains(t, err, "exit status 1")
	var report admin.CheckReport
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	states := map[string]admin.State{}
	for _, difference := range report.Differences {
		states[difference.Key] = difference.State
	}
	require.Equal(t, map[string]admin.State{
		"d/overwritten": admin.StateImporting, "d/added": admin.StateImporting, "d/0500/": admin.StateImporting,
		"d/deleted": admin.StateImporting, "d/unexported": admin.StateExporting,
	}, states)
	require.Contains(t, f.RequireCommand("fsck", "odd"), "Differences: 0.")

	// The same disagreements are changes in flight once they can converge.
	f.SetStoreFaults(control.Faults{})
	f.RequireCommand("fsck", "--settle", "2m")
}

func TestStatusAndDrainReportStuckKey(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	admintest.WaitForReport(f, func(report admin.Status) bool {
		return report.IsHealthy && report.HostCount == 1
	}, "status")
	f.SetStoreFaults(control.Faults{
		Rules: []control.Rule{{Action: control.Deny, Operations: []string{"PutObject"}, KeyPrefix: "denied"}},
	})
	f.RunScript(0, "echo a >denied; echo b >allowed")

	_, err := f.RunCommand("drain")
	require.ErrorContains(t, err, "AccessDenied")
	require.Regexp(t, `(?s)degraded: .*stuck keys: 1.*denied .*AccessDenied`, f.RequireCommand("status"))
	require.Equal(t, admin.StateExporting, admintest.GetReport[admin.PathStatus](f, "status", "denied").State)
	require.Equal(t, admin.StateAbsent, admintest.GetReport[admin.PathStatus](f, "status", "no/such/file").State)
	object, err := f.Bucket.Head(t.Context(), "allowed", "")
	require.NoError(t, err)
	allowed := admintest.GetReport[admin.PathStatus](f, "status", "/allowed")
	require.Equal(t, admin.StateSynchronized, allowed.State)
	require.Equal(t, object.Version, allowed.FileVersion)

	f.SetStoreFaults(control.Faults{})
	admintest.WaitForReport(f, func(report admin.Status) bool { return report.IsHealthy }, "status")
	f.RequireCommand("drain")

	_, err = f.RunProgram(f.Config.Binary, "fsck", "--gateways", f.Gateways[0].Address, "--tls-dir",
		f.Hosts[0].TLSDirectory)
	require.ErrorContains(t, err, "admin.inspect_path", "a host certificate must be refused")
}

func TestNewClusterOnTheSameBucketShowsEveryDrainedFile(t *testing.T) {
	t.Parallel()
	const describeTree = `find tree -type d -printf '%p/\n' -o -printf '%p %y %m %U:%G %T@ %s %l\n' | sort; ` +
		`find tree -type f -exec sha256sum {} + | sort`
	original := admintest.StartFixture(t, admintest.SmallCluster)
	original.RunScript(0, `mkdir -p old/a/b old/empty; cd old
		head -c 20000000 /dev/urandom >a/large; : >a/zero; echo gone >a/removed; rm a/removed
		echo text >'a/b/é 100%.txt'; chmod 4750 a/b/*; touch -d @1000000000.5 a/b/*
		ln -s a/large link; [ "$EUID" != 0 ] || chown 123:456 a/large
		cd ..; mv old tree`)
	original.RequireCommand("drain")
	expected := original.RunScript(0, describeTree)
	original.Hosts[0].Stop()
	original.Gateways[0].Kill()

	info := original.Info
	replacement := admintest.StartFixture(t, devcluster.Config{Gateways: 1, Hosts: 1,
		ExternalStore: &devcluster.ExternalStore{
			Endpoint: info.S3Endpoint, Region: info.Region, Bucket: info.Bucket, AccessKey: info.AccessKey,
			SecretKey: info.SecretKey,
		}, Transfer: devcluster.TransferAtOnce})
	require.Equal(t, expected, replacement.RunScript(0, describeTree))
	replacement.RequireCommand("fsck", "--content")
}

func TestArchivedAndEncryptedObjects(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	encryption := map[string]string{
		"x-amz-storage-class": "STANDARD_IA", "x-amz-server-side-encryption": "aws:kms",
		"x-amz-server-side-encryption-aws-kms-key-id": "claims-key",
	}
	for key, headers := range map[string]map[string]string{
		"archived": {"x-amz-storage-class": "GLACIER"}, "edited": encryption, "source": encryption,
	} {
		_, err := f.Bucket.Put(t.Context(), key, &bucket.Metadata{Headers: headers}, bucket.Condition{}, []byte("body"))
		require.NoError(t, err)
	}
	f.RequireCommand("sync", "/")
	require.Equal(t, "4", f.RunScript(0, "stat -c %s archived"))
	require.Contains(t, f.RunScript(0, "! LC_ALL=C cat archived 2>&1"), "No medium found")

	f.RunScript(0, "echo more >>edited; mv source renamed; rm archived; echo new >archived")
	f.RequireCommand("drain")
	delete(encryption, "x-amz-storage-class")
	// New bytes get no storage class with a minimum duration.
	for key, expectedClass := range map[string]string{"edited": "", "renamed": "STANDARD_IA"} {
		object, err := f.Bucket.Head(t.Context(), key, "")
		require.NoError(t, err)
		require.Subset(t, object.Metadata.Headers, encryption, key)
		require.Equal(t, expectedClass, object.Metadata.Headers["x-amz-storage-class"], key)
	}
	_, body, err := f.Bucket.Get(t.Context(), "archived", "")
	require.NoError(t, err, "a save over an archived object must be readable")
	require.Equal(t, "new\n", string(body))
}

func TestConflictsAndLocksAreManagedAndAudited(t *testing.T) {
	t.Parallel()
	auditLog := filepath.Join(t.TempDir(), "audit.log")
	f := admintest.StartFixture(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 2, GatewayArgs: []string{"--audit-log", auditLog},
	})

	for side, expected := range map[string]string{
		"current": `^x:first$`, "copy": `^x:other$`, "both": `^x:first\nx.kept-\S+:other$`,
	} {
		conflict := f.CreateConflict(side + "/x")
		require.Regexp(t, `Cause: +concurrent-save\nHost: +h0`, f.RequireCommand("conflicts", "show", conflict.Path))
		_, err := f.RunCommand("conflicts", "resolve", conflict.Path, "--keep", "both", "--name", "x")
		require.ErrorContains(t, err, "exists")
		f.RequireCommand("conflicts", "resolve", conflict.Path, "--keep", side)
		require.Regexp(t, expected, f.RunScript(1, `cd "$1"; grep -H . *`, side))
		require.Empty(t, admintest.GetReport[[]admin.Conflict](f, "conflicts", "list"))
	}
	_, err := f.RunCommand("conflicts", "resolve", "copy/x", "--keep", "current")
	require.ErrorContains(t, err, "is not a conflict copy")

	finishHolder := f.HoldLock(0, "copy/x", "echo stale | dd conv=fsync status=none >&3")
	require.Regexp(t, `h0 +\d+ +exclusive +flock +held +copy/x`, f.RequireCommand("locks", "list"))
	_, err = f.RunCommand("locks", "break", "copy/x", "--host", "h1")
	require.ErrorContains(t, err, "no matching lock")
	require.Equal(t, "Fenced host h0.", f.RequireCommand("locks", "break", "copy/x"))
	f.RunScript(1, "flock copy/x sh -c 'echo next >copy/x'")
	require.Error(t, finishHolder(), "the former holder's save must fail")
	require.Equal(t, "copy/x:next", f.RunScript(1, "grep -H . copy/*"))

	content, err := os.ReadFile(auditLog)
	require.NoError(t, err)
	counts := map[string]int{}
	for line := range strings.Lines(string(content)) {
		var record struct {
			Msg   string
			Audit bool
		}
		require.NoError(t, json.Unmarshal([]byte(line), &record))
		require.True(t, record.Audit, line)
		counts[record.Msg]++
	}
	require.Subset(t, counts, map[string]int{"conflict copy created": 3, "conflict resolved": 3, "lock broken": 1})
}

func TestStatusNeedsNoQuorum(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 2, Stores: 1})
	f.Gateways[1].Kill()
	report := admintest.WaitForReport(f, func(report admin.Status) bool {
		return slices.ContainsFunc(report.Problems, func(problem string) bool {
			return strings.HasPrefix(problem, "shards without a leader")
		})
	}, "status")
	require.Contains(t, report.Problems, "gateway 2 does not answer")
	_, err := f.RunCommand("drain", "--timeout", "3s")
	require.Error(t, err)
}
