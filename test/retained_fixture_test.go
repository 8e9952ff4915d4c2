package test

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

// retainedPrefix precedes a path in a tree, and selects a retained copy of that path.
const retainedPrefix = keymap.RetainedPrefix

// retainedCopies maps the path of each source to the contents of its retained copies, in any order.
type retainedCopies map[string][]string

// openRetainedBucket returns a client for the retained copies of the test's directory.
func (f *fixture) openRetainedBucket() *s3client.Client {
	return s3client.New(&f.cluster.Info, keymap.RetainedPrefix+f.directory+"/")
}

// listRetainedKeys returns the current keys of openRetainedBucket, by the paths of their sources.
func (f *fixture) listRetainedKeys() (map[string][]string, error) {
	versionsByKey, err := f.openRetainedBucket().ListVersions(f.t.Context())
	keysByPath := map[string][]string{}
	for _, key := range slices.Sorted(maps.Keys(versionsByKey)) {
		versions, tags := versionsByKey[key], conflictTagPattern.FindAllStringIndex(key, -1)
		if len(tags) == 0 {
			return nil, fmt.Errorf("retained key %q has no conflict name", key)
		}
		if !versions[len(versions)-1].IsDeleteMarker {
			tag := tags[len(tags)-1]
			path := key[:tag[0]] + key[tag[1]:]
			keysByPath[path] = append(keysByPath[path], key)
		}
	}
	return keysByPath, err
}

// readRetainedCopies returns the retained copies that the bucket has now.
func (f *fixture) readRetainedCopies() (retainedCopies, error) {
	keysByPath, err := f.listRetainedKeys()
	copies := retainedCopies{}
	for path, keys := range keysByPath {
		for _, key := range keys {
			data, err := f.openRetainedBucket().GetObject(f.t.Context(), key, "")
			if err != nil {
				return nil, err
			}
			copies[path] = append(copies[path], string(data))
		}
	}
	return copies, err
}

func (c retainedCopies) String() string {
	var lines []string
	for path, contents := range c {
		for _, content := range contents {
			lines = append(lines, fmt.Sprintf("%s=%q", path, abbreviateContent(content)))
		}
	}
	slices.Sort(lines)
	return "{" + strings.Join(lines, ", ") + "}"
}

func (f *fixture) compareRetainedCopies(expected retainedCopies) error {
	actual, err := f.readRetainedCopies()
	if err == nil && actual.String() != expected.String() {
		return fmt.Errorf("the retained copies are %s, expected %s", actual, expected)
	}
	return err
}

// waitForRetainedCopies waits until the test's directory has exactly the expected retained copies.
func (f *fixture) waitForRetainedCopies(expected retainedCopies) {
	f.t.Helper()
	f.waitUntil(func() error { return f.compareRetainedCopies(expected) })
}

// requireRetainedCopies is waitForRetainedCopies after duplexfs sync, so it also shows that no other copy is pending.
func (f *fixture) requireRetainedCopies(expected retainedCopies) {
	f.t.Helper()
	f.runTool("sync", f.directory)
	require.NoError(f.t, f.compareRetainedCopies(expected))
}

// splitRetainedCopies separates the paths with retainedPrefix from files, and removes that prefix.
func splitRetainedCopies(files tree) (ordinary, retained tree) {
	ordinary, retained = tree{}, tree{}
	for path, content := range files {
		source, isRetained := strings.CutPrefix(path, retainedPrefix)
		if isRetained {
			retained[source] = content
		} else {
			ordinary[path] = content
		}
	}
	return ordinary, retained
}

// findRetainedCopies fails unless each path in expected has exactly one retained copy with its content.
func (f *fixture) findRetainedCopies(expected tree) error {
	if len(expected) == 0 {
		return nil
	}
	actual, err := f.readRetainedCopies()
	for path, content := range expected {
		matches := slices.DeleteFunc(slices.Clone(actual[path]), func(other string) bool { return other != content })
		if err == nil && len(matches) != 1 {
			return fmt.Errorf("the retained copies are %s, expected one %s=%q", actual, path, abbreviateContent(content))
		}
	}
	return err
}
