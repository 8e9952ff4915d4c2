package nfs

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// deleteLastKey deletes key, and waits until directory has been pruned.
func (f *fixture) deleteLastKey(key, directory string) {
	f.Helper()
	_, err := f.bucket.DeleteObject(f.Context(), key)
	require.NoError(f, err)
	f.waitUntil(func() error {
		_, err := os.Stat(f.getPath(directory))
		if os.IsNotExist(err) {
			return nil
		}
		return cmp.Or(err, fmt.Errorf("directory %s exists", directory))
	})
}

func TestProcessOutlivesItsPrunedDirectory(t *testing.T) {
	f := newFixture(t)
	f.importObject("intake/today/first", "1")
	h := f.mountHost(0)
	h.runSource(`os.chdir("intake/today"); assert_equal(os.listdir(), ["first"])`)
	// The gateway of the host can hear of the pruning after the FUSE host.
	waitUntilEmpty := func() {
		h.runSource(`
			while os.listdir():
				time.sleep(0.05)
			assert_equal(get_errno(os.stat, "first"), "ENOENT")`)
	}
	f.deleteLastKey("intake/today/first", "intake")
	waitUntilEmpty()

	f.importObject("intake/today/second", "2")
	h.runSource(`assert_equal((os.listdir(), read_file("second")), (["second"], "2"))`)

	f.deleteLastKey("intake/today/second", "intake")
	waitUntilEmpty()
	h.runSource(`write_file("third", "3"); assert_equal(os.listdir(), ["third"])`)
	f.waitForObject("intake/today/third", "3")
}

func TestRemovedDirectoryHasNoSuccessor(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, os.Mkdir(f.getPath("removed"), 0o777))
	h := f.mountHost(0)
	h.runSource(`os.chdir("removed")`)
	require.NoError(t, os.Remove(f.getPath("removed")))
	h.runSource(`assert get_errno(write_file, "file", "") in ("ESTALE", "ENOENT")`)
	require.NoDirExists(t, f.getPath("removed"))
}

func TestPrunedDirectoryIsNotFollowedIntoAPrivateParent(t *testing.T) {
	f := newFixture(t)
	f.importObject("parent/child/first", "1")
	h := f.mountHost(0)
	h.runSource(`set_user(1000); os.chdir("parent/child")`)
	f.deleteLastKey("parent/child/first", "parent")
	require.NoError(t, os.Mkdir(f.getPath("parent"), 0o700))
	require.NoError(t, os.Mkdir(f.getPath("parent/child"), 0o755))
	f.writeFile("parent/child/private", "secret")
	h.runSource(`assert_equal(get_errno(read_file, "private"), "ESTALE")`)
}

func TestDirectoryRenameUnderPutsLosesNoObject(t *testing.T) {
	const importedCount, maxPutCount = 20, 200
	f := newFixture(t)
	expectedCounts := map[string]int{}
	for index := range importedCount {
		name := fmt.Sprintf("imported-%d", index)
		_, err := f.bucket.PutObject(t.Context(), "old/"+name, []byte(name))
		require.NoError(t, err)
		expectedCounts[name] = 1
	}
	renamer, inhabitant := f.mountHost(0), f.mountHost(1)
	for name := range expectedCounts {
		f.waitUntil(func() error { return f.checkContent("old/"+name, name) })
	}
	inhabitant.runSource(`os.chdir("old"); edited = open("edited", "w")`)

	var writer errgroup.Group
	var isRenamed atomic.Bool
	writer.Go(func() error {
		for index, laterCount := 0, 0; laterCount < importedCount && index < maxPutCount; index++ {
			name := fmt.Sprintf("put-%d", index)
			_, err := f.bucket.PutObject(t.Context(), "old/"+name, []byte(name))
			if err != nil {
				return err
			}
			expectedCounts[name] = 1
			if isRenamed.Load() {
				laterCount++
			}
		}
		return nil
	})
	renamer.runSource(`os.rename("old", "new")`)
	isRenamed.Store(true)
	inhabitant.runSource(`edited.write("edited"); edited.close(); assert_equal(read_file("imported-0"), "imported-0")`)
	require.NoError(t, writer.Wait())
	expectedCounts["edited"] = 1

	// A PUT that races with the rename ends under either prefix, but under the same one on both sides.
	f.waitUntil(func() error {
		listing, err := renamer.trySource(`
			for directory in os.listdir():
				for name in os.listdir(directory):
					print(directory, name)`)
		if err != nil {
			return err
		}
		counts := map[string]int{}
		for line := range strings.Lines(listing) {
			directory, name, _ := strings.Cut(strings.TrimSpace(line), " ")
			counts[name]++
			body, err := f.bucket.GetObject(t.Context(), directory+"/"+name, "")
			err = compareContent(name, body, err)
			if err != nil {
				return fmt.Errorf("object %s/%s: %w", directory, name, err)
			}
			if directory == "old" && !strings.HasPrefix(name, "put-") {
				return fmt.Errorf("file old/%s was not moved", name)
			}
		}
		if !maps.Equal(counts, expectedCounts) {
			return fmt.Errorf("the names have the counts %v, expected %v", counts, expectedCounts)
		}
		return f.checkObjectCount(len(expectedCounts))
	})
}

// checkObjectCount fails unless the bucket has expectedCount current objects, apart from directory markers.
func (f *fixture) checkObjectCount(expectedCount int) error {
	versionsByKey, err := f.bucket.ListVersions(f.Context())
	count := 0
	for key := range versionsByKey {
		body, _ := f.bucket.GetObject(f.Context(), key, "") // A deleted key has no body.
		if len(body) > 0 {
			count++
		}
	}
	if err == nil && count != expectedCount {
		err = fmt.Errorf("the bucket has %d objects, expected %d", count, expectedCount)
	}
	return err
}
