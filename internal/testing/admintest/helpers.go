package admintest

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

var SmallCluster = devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1}

// WaitForText repeats fetch until its result matches the regular expression pattern.
func (f *Fixture) WaitForText(pattern string, fetch func() string) {
	f.T.Helper()
	require.EventuallyWithT(f.T, func(collect *assert.CollectT) {
		assert.Regexp(collect, pattern, fetch())
	}, ConditionTimeout, 100*time.Millisecond)
}

func (f *Fixture) WaitForStatusText(pattern string) {
	f.T.Helper()
	f.WaitForText(pattern, func() string {
		output, _ := f.RunCommand("status")
		return output
	})
}

func StartFixtureAsRoot(t *testing.T, config devcluster.Config) *Fixture {
	if t.Parallel(); os.Geteuid() != 0 {
		t.Skip("only root can change owners")
	}
	return StartFixture(t, config)
}

func (f *Fixture) RequirePermissions(expected map[string]string) {
	f.T.Helper()
	actual := map[string]string{}
	for path := range expected {
		actual[path] = f.RunScript(0, `stat -c '%u %a' "$1"`, path)
	}
	require.Equal(f.T, expected, actual)
}

func (f *Fixture) PutArchivedObject(key string) {
	_, err := f.Bucket.Put(f.T.Context(), key, &bucket.Metadata{
		Headers: map[string]string{"x-amz-storage-class": "GLACIER"},
	}, bucket.Condition{}, []byte("body"))
	require.NoError(f.T, err)
}

// DenyPermissionRecords keeps the gateways from storing the permissions that objects lack.
func (f *Fixture) DenyPermissionRecords() {
	f.SetStoreFaults(control.Faults{
		Rules: []control.Rule{
			{Action: control.Deny, Operations: []string{"PutObject"}, KeyPrefix: bucket.ReservedPrefix + "permissions/"},
		},
	})
}

// SaveLockedFile is a final script for HoldLock.
const SaveLockedFile = "echo stale | dd conv=fsync >&3"

// DenyExports makes the store refuse the gateways' writes under prefix.
func (f *Fixture) DenyExports(prefix string) {
	rule := control.Rule{
		Action: control.Deny, KeyPrefix: prefix,
		Operations: []string{"PutObject", "CopyObject", "CreateMultipartUpload", "DeleteObject", "DeleteObjects"},
	}
	for _, gateway := range f.Gateways {
		rule.AccessKeys = append(rule.AccessKeys, gateway.AccessKey)
	}
	f.SetStoreFaults(control.Faults{Rules: []control.Rule{rule}})
}

func (f *Fixture) RequireCommandError(expected string, arguments ...string) {
	f.T.Helper()
	_, err := f.RunCommand(arguments...)
	require.ErrorContains(f.T, err, expected)
}

// DelayWalk keeps the next move of prefix from reaching its subdirectories: a walk pauses when about 16,000 keys await
// their copies.
func (f *Fixture) DelayWalk(prefix string) {
	var group errgroup.Group
	group.SetLimit(64)
	for index := range 18_000 {
		group.Go(func() error {
			_, err := f.Bucket.Put(f.T.Context(), fmt.Sprintf("%s%05d", prefix, index), nil,
				bucket.Condition{Unconditional: true})
			return err
		})
	}
	require.NoError(f.T, group.Wait())
	f.RequireCommand("sync", "/")
	f.SetStoreFaults(control.Faults{PrefixWriteRate: 50})
}

// MarkTime returns a time after every version so far, and before the race window of any later one.
func (f *Fixture) MarkTime() string {
	f.RequireCommand("sync", "/")
	moment := time.Now()
	time.Sleep(4 * time.Second)
	return moment.Format(time.RFC3339Nano)
}
