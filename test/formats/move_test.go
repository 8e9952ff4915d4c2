package formats

import (
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

const filesPerDirectory = 10

var (
	moveArchiveName = flag.String("write-move", "",
		"write testdata/moves/NAME.tar.gz with the build in DUPLEXFS_TEST_BINARY")
	// movedDirectories are named after the state of their keys at the kill.
	movedDirectories   = []string{"copied", "finished", "waiting"}
	conflictTagPattern = regexp.MustCompile(`\.conflict-[^/]+$`)
)

func listCurrentKeys(t *testing.T, bucket *s3client.Client) (keys []string) {
	versionsByKey, err := bucket.ListVersions(t.Context())
	require.NoError(t, err)
	for key, versions := range versionsByKey {
		if !versions[len(versions)-1].IsDeleteMarker && !strings.HasPrefix(key, ".duplexfs/") {
			keys = append(keys, key)
		}
	}
	return keys
}

// writeMoveArchive kills a cluster during the move of the exported directory "old" to "new". Programs have changed
// files that still wait for their copies, and a PUT has displaced a save whose conflict copy is not exported.
func writeMoveArchive(t *testing.T, archive string) {
	require.NoFileExists(t, archive)
	c := devclustertest.Start(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	bucket := s3client.New(&c.Info, "")
	runScript := func(script string) { runCommand(t, "bash", "-euc", `cd "$0"; `+script, c.Hosts[0].MountPath) }
	for _, directory := range movedDirectories {
		runScript(fmt.Sprintf(`umask 077; mkdir -p old/%[1]s
			for index in $(seq %[2]d); do printf %[1]s/$index > old/%[1]s/$index; done`, directory, filesPerDirectory))
	}
	runScript("umask 077; printf base > raced")
	runCommand(t, c.Config.Binary, "drain", "--cluster", c.InfoPath())
	throttle := func(keyPrefix string, operations ...string) control.Rule {
		return control.Rule{
			Action: control.Throttle, Operations: operations, KeyPrefix: keyPrefix,
			AccessKeys: []string{c.Gateways[0].AccessKey},
		}
	}
	require.NoError(t, c.StoreAdmin().SetFaults(t.Context(), control.Faults{Rules: []control.Rule{
		throttle("new/waiting/", "CopyObject", "PutObject"), throttle("old/copied/", "DeleteObject", "DeleteObjects"),
		throttle("raced", "CopyObject", "PutObject"),
	}}))
	runScript(`printf save > raced; mv old new; cd new/waiting; printf +edit >> 1; mv 2 renamed; rm 3`)
	_, err := bucket.PutObject(t.Context(), "raced", []byte("object"))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		keys := listCurrentKeys(t, bucket)
		copies, _ := fs.Glob(os.DirFS(c.Hosts[0].MountPath), "raced.conflict-*")
		return slices.Contains(keys, "new/copied/1") && !slices.Contains(keys, "old/finished/1") && len(copies) == 1
	}, waitTimeout, pollInterval)
	keys := listCurrentKeys(t, bucket)
	require.Subset(t, keys, []string{"old/copied/1", "old/waiting/4"})
	require.NotContains(t, keys, "new/waiting/4")
	c.KillAll()
	runCommand(t, "tar", "-czf", archive, "--numeric-owner", "-C", c.Config.Directory, "data")
}

// readPrivateFiles returns the content of each file below root, where only publicPath may be open to other users.
func readPrivateFiles(t *testing.T, root, publicPath string) map[string]string {
	contentByPath := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		info, err := entry.Info()
		require.NoError(t, err)
		if path != "." && path != publicPath {
			require.Zero(t, info.Mode()&0o077, "%s has mode %v", path, info.Mode())
		}
		if !entry.IsDir() {
			content, err := os.ReadFile(filepath.Join(root, path))
			require.NoError(t, err)
			contentByPath[path] = string(content)
		}
		return nil
	}))
	return contentByPath
}

func checkMoveArchive(t *testing.T, archive string) {
	expected := map[string]string{"raced": "object"}
	for _, directory := range movedDirectories {
		for index := range filesPerDirectory {
			path := fmt.Sprint(directory, "/", index+1)
			expected["new/"+path] = path
		}
	}
	expected["new/waiting/1"] += "+edit"
	expected["new/waiting/renamed"] = expected["new/waiting/2"]
	delete(expected, "new/waiting/2")
	delete(expected, "new/waiting/3")

	var publicPath string
	if filepath.Base(archive) == "0700cb2.tar.gz" { // That version has imported the PUT with the default mode.
		publicPath = "raced"
	}

	c := openArchive(t, archive, devcluster.Config{Directory: t.TempDir(), Gateways: 1, Stores: 1})
	host, err := c.AddHost(t.Context())
	require.NoError(t, err)
	files := readPrivateFiles(t, host.MountPath, publicPath)
	paths := slices.Collect(maps.Keys(files))
	copyIndex := slices.IndexFunc(paths, conflictTagPattern.MatchString)
	require.GreaterOrEqual(t, copyIndex, 0, "no conflict copy is in %q", paths)
	expected[paths[copyIndex]] = "save"
	require.Equal(t, expected, files)

	runCommand(t, c.Config.Binary, "drain", "--cluster", c.InfoPath())
	keys := listCurrentKeys(t, s3client.New(&c.Info, ""))
	isMarkerOfNew := func(key string) bool { return strings.HasPrefix(key, "new/") && strings.HasSuffix(key, "/") }
	require.ElementsMatch(t, paths, slices.DeleteFunc(keys, isMarkerOfNew))
	require.Equal(t, expected, readPrivateFiles(t, host.MountPath, publicPath))
	runCommand(t, c.Config.Binary, "fsck", "--content", "--cluster", c.InfoPath())
}

// Each archive is named after the commit that wrote it.
func TestMoveThatAnEarlierVersionBeganIsFinished(t *testing.T) {
	t.Parallel()
	if *moveArchiveName != "" {
		writeMoveArchive(t, filepath.Join("testdata/moves", *moveArchiveName+".tar.gz"))
		return
	}
	archives, err := filepath.Glob("testdata/moves/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Parallel()
			checkMoveArchive(t, archive)
		})
	}
}
