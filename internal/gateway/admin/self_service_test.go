package admin_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/admintest"
)

func TestAttributesGiveTheSyncStateAndAreNotCopied(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	runPython := func(program string) string {
		return strings.TrimSpace(f.RunScript(0, `python3 -c "$1"`, `import errno, os
def get(path, name): return os.getxattr(path, "user.duplexfs." + name).decode()
def get_error(call, *arguments):
    try: call(*arguments)
    except OSError as error: return errno.errorcode[error.errno]
`+program))
	}
	f.RunScript(0, "echo first > doc")
	f.RequireCommand("sync", "doc")
	version := admintest.GetReport[admin.PathStatus](f, "status", "doc").BucketVersion
	require.Equal(t, fmt.Sprint("synchronized ", version, " [] EPERM EPERM"), runPython(`
print(get("doc", "state"), get("doc", "version"), os.listxattr("doc"),
    get_error(os.setxattr, "doc", "user.duplexfs.state", b"x"),
    get_error(os.removexattr, "doc", "user.duplexfs.version"))`))
	copyPath := filepath.Join(t.TempDir(), "copy")
	f.RunScript(0, `cp -a doc "$1"; cp -a doc second`, copyPath)
	require.Equal(t, "[]", runPython(fmt.Sprintf("print(os.listxattr(%q))", copyPath)))

	f.SetStoreFaults(control.Faults{Rules: []control.Rule{{
		Action: control.Hold, Operations: []string{"PutObject", "CopyObject"}, KeyPrefix: "doc",
	}}})
	require.Equal(t, "unsaved exporting ENODATA", runPython(`
writer = os.open("doc", os.O_WRONLY)
os.write(writer, b"F")
unsaved = get("doc", "state")
os.close(writer)
print(unsaved, get("doc", "state"), get_error(get, "doc", "version"))`))
	f.SetStoreFaults(control.Faults{})
	f.RequireCommand("sync", "doc")
	require.Equal(t, "synchronized True",
		runPython(fmt.Sprintf(`print(get("doc", "state"), get("doc", "version") != %q)`, version)))
}

func TestUserSeesOnlyOwnHistoryAndConflictsThroughTheMount(t *testing.T) {
	f := admintest.StartFixtureAsRoot(t, admintest.SmallCluster)
	for path, owner := range map[string]string{"claims/own": "1001", "claims/other": "1002"} {
		conflict := f.CreateConflict(path)
		f.RunScript(0, `chown "$1" "$2" "$3"`, owner, path, conflict.Path)
	}
	f.RequireCommand("sync", "claims")
	runAsUser := func(user string, arguments ...string) (string, error) {
		script := `user=$1; shift; DUPLEXFS_CONFIG=/dev/null setpriv --reuid $user --regid $user --clear-groups "$@" --json`
		return f.RunProgram("bash",
			f.MakeScriptArguments(0, script, append([]string{user, f.Config.Binary}, arguments...)...)...)
	}
	listOriginals := func(user string, arguments ...string) (paths []string) {
		output, err := runAsUser(user, append([]string{"conflicts", "list"}, arguments...)...)
		require.NoError(t, err)
		var conflicts []admin.Conflict
		require.NoError(t, json.Unmarshal([]byte(output), &conflicts))
		for _, conflict := range conflicts {
			paths = append(paths, conflict.OriginalPath)
		}
		return paths
	}
	require.Equal(t, []string{"claims/own"}, listOriginals("1001"))
	require.Equal(t, []string{"claims/own"}, listOriginals("1001", "claims/own"))
	require.Empty(t, listOriginals("1001", "claims/other"))
	require.ElementsMatch(t, []string{"claims/own", "claims/other"}, listOriginals("0", "claims"))

	f.RunScript(0, "rm claims/own")
	output, err := runAsUser("1001", "history", "claims/own")
	require.NoError(t, err)
	var history admin.History
	require.NoError(t, json.Unmarshal([]byte(output), &history))
	require.NotEmpty(t, history.Versions)
	require.Equal(t, "h0", history.Versions[0].Host)
	_, err = runAsUser("1001", "history", "claims/other")
	require.ErrorContains(t, err, "belongs to user 1001")
}

func TestViewerSeesTheClusterAndChangesNothing(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	conflict, directory := f.CreateConflict("claims/doc"), t.TempDir()
	f.HoldLock(0, "claims/held", "true")
	require.NoError(t, f.Authority.IssueDirectory(pki.Identity{Role: pki.RoleViewer, Name: "desk"}, directory))
	runAsViewer := func(arguments ...string) (string, error) {
		return f.RunProgram(f.Config.Binary,
			append(arguments, "--gateways", f.Gateways[0].Address, "--tls-dir", directory)...)
	}
	f.RequireCommand("sync", "claims")
	for command, expected := range map[string]string{
		"status": "active", "status claims/doc": "synchronized", "locks list": "claims/held", "node list": "up",
		"conflicts list claims": conflict.Path, "conflicts show " + conflict.Path: "concurrent-save",
		"history claims/doc": "h0",
	} {
		output, err := runAsViewer(strings.Fields(command)...)
		require.NoError(t, err, command)
		require.Contains(t, output, expected, command)
	}
	for _, command := range []string{
		"conflicts resolve " + conflict.Path + " --keep current", "locks break claims/held", "token create", "node undrain 1",
		"conflicts resolve .duplexfs/retained/doc --keep current", "certificate revoke h0", "certificate list",
		"certificate export-ca " + filepath.Join(directory, "ca"), "mount " + t.TempDir(),
	} {
		_, err := runAsViewer(strings.Fields(command)...)
		require.ErrorContains(t, err, "role viewer may not", command)
	}
	_, err := os.Stat(filepath.Join(directory, "ca"))
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestResolveAllSelectsByPrefixCauseAndAge(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	for _, path := range []string{"a/1", "a/2", "ab/3"} {
		f.CreateConflict(path)
	}
	countSelected := func(arguments ...string) int {
		command := append([]string{"conflicts", "resolve-all", "--keep", "copy", "--dry-run"}, arguments...)
		return len(admintest.GetReport[[]admin.Conflict](f, command...))
	}
	require.Equal(t, []int{3, 2, 2, 0, 0, 0}, []int{
		countSelected("/"), countSelected("a"),
		countSelected("a", "--cause", "object-write,concurrent-save", "--newer-than", "1h"),
		countSelected("a", "--cause", "object-write"), countSelected("a", "--older-than", "1h"),
		countSelected("a", "--newer-than", "1ns"),
	})
	for arguments, expected := range map[string]string{
		"": "--keep is", "--keep both --kind retained": "does not apply", "--keep both --kind all": "--kind is",
	} {
		_, err := f.RunCommand(append([]string{"conflicts", "resolve-all", "a"}, strings.Fields(arguments)...)...)
		require.ErrorContains(t, err, expected)
	}

	result := admintest.GetReport[admin.BulkResolution](f, "conflicts", "resolve-all", "a", "--keep", "copy")
	require.Equal(t, admin.BulkResolution{ResolvedCount: 2, CauseByPath: map[string]string{}}, result)
	require.Equal(t, "1\n2\notherotherfirst", f.RunScript(0, "ls a; cat a/1 a/2 ab/3"))
	require.Len(t, admintest.GetReport[[]admin.Conflict](f, "conflicts", "list", "--kind", "conflict"), 1)
}
