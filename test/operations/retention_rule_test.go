package operations

import (
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

// The simulated store has no lifecycle rules, so the test deletes what the shipped one selects, in its two steps.
func TestShippedLifecycleRuleExpiresOnlyRetainedCopies(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ImportObject("doc", "object")
	f.Hosts[0].MustWriteFile("doc", "edit")
	f.RequireRetainedCopies(e2e.RetainedCopies{"doc": {"object"}})
	template, err := os.ReadFile("../../deploy/aws/lifecycle-retained.json")
	require.NoError(t, err)
	rule := strings.NewReplacer("${PREFIX}", "", "${RETENTION_DAYS}", "30").Replace(string(template))
	selected := s3client.New(&f.Cluster.Info, gjson.Get(rule, "Rules.0.Filter.Prefix").Str)
	versionsByKey, err := selected.ListVersions(t.Context())
	require.NoError(t, err)
	keys := slices.Collect(maps.Keys(versionsByKey))
	require.Len(t, keys, 1)
	requireNoCopy := func() {
		require.JSONEq(t, "[]", f.RunTool("conflicts", "list"))
		require.NotContains(t, f.Hosts[0].RunScript("ls .duplexfs-versions/doc"), "conflict")
		f.RunTool("sync", f.Directory)
		f.RunTool("fsck")
		f.RequireRetainedCopies(e2e.RetainedCopies{})
		f.WaitForTree(e2e.Tree{"doc": "edit"})
	}
	markerID, err := selected.DeleteObject(t.Context(), keys[0])
	require.NoError(t, err)
	requireNoCopy()
	for _, id := range []string{versionsByKey[keys[0]][0].ID, markerID} {
		input := &s3.DeleteObjectInput{Bucket: selected.Bucket, Key: selected.GetFullKey(keys[0]), VersionId: &id}
		_, err = selected.SDK.DeleteObject(t.Context(), input)
		require.NoError(t, err)
	}
	requireNoCopy()
}
