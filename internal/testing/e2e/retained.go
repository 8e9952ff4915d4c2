package e2e

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

// RetainedPrefix precedes a path in a tree, and selects a retained copy of that path.
const RetainedPrefix = keymap.RetainedPrefix

// RetainedCopies maps the path of each source to the contents of its retained copies, in any order.
type RetainedCopies map[string][]string

// OpenRetainedBucket returns a client for the retained copies of the test's directory.
func (f *Fixture) OpenRetainedBucket() *s3client.Client {
	return s3client.New(&f.Cluster.Info, keymap.RetainedPrefix+f.Directory+"/")
}

// ListRetainedKeys returns the current keys of OpenRetainedBucket, by the paths of their sources.
func (f *Fixture) ListRetainedKeys() (map[string][]string, error) {
	versionsByKey, err := f.OpenRetainedBucket().ListVersions(f.T.Context())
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

// ReadRetainedCopies returns the retained copies that the bucket has now.
func (f *Fixture) ReadRetainedCopies() (RetainedCopies, error) {
	keysByPath, err := f.ListRetainedKeys()
	copies := RetainedCopies{}
	for path, keys := range keysByPath {
		for _, key := range keys {
			data, err := f.OpenRetainedBucket().GetObject(f.T.Context(), key, "")
			if err != nil {
				return nil, err
			}
			copies[path] = append(copies[path], string(data))
		}
	}
	return copies, err
}

func (c RetainedCopies) String() string {
	var lines []string
	for path, contents := range c {
		for _, content := range contents {
			lines = append(lines, fmt.Sprintf("%s=%q", path, AbbreviateContent(content)))
		}
	}
	slices.Sort(lines)
	return "{" + strings.Join(lines, ", ") + "}"
}

func (f *Fixture) CompareRetainedCopies(expected RetainedCopies) error {
	actual, err := f.ReadRetainedCopies()
	if err == nil && actual.String() != expected.String() {
		return fmt.Errorf("the retained copies are %s, expected %s", actual, expected)
	}
	return err
}

// WaitForRetainedCopies waits until the test's directory has exactly the expected retained copies.
func (f *Fixture) WaitForRetainedCopies(expected RetainedCopies) {
	f.T.Helper()
	f.WaitUntil(func() error { return f.CompareRetainedCopies(expected) })
}

// RequireRetainedCopies is WaitForRetainedCopies after duplexfs sync, so it also shows that no other copy is pending.
func (f *Fixture) RequireRetainedCopies(expected RetainedCopies) {
	f.T.Helper()
	f.RunTool("sync", f.Directory)
	require.NoError(f.T, f.CompareRetainedCopies(expected))
}

// splitRetainedCopies separates the paths with RetainedPrefix from files, and removes that prefix.
func splitRetainedCopies(files Tree) (ordinary, retained Tree) {
	ordinary, retained = Tree{}, Tree{}
	for path, content := range files {
		source, isRetained := strings.CutPrefix(path, RetainedPrefix)
		if isRetained {
			retained[source] = content
		} else {
			ordinary[path] = content
		}
	}
	return ordinary, retained
}

// findRetainedCopies fails unless each path in expected has exactly one retained copy with its content.
func (f *Fixture) findRetainedCopies(expected Tree) error {
	if len(expected) == 0 {
		return nil
	}
	actual, err := f.ReadRetainedCopies()
	for path, content := range expected {
		matches := slices.DeleteFunc(slices.Clone(actual[path]), func(other string) bool { return other != content })
		if err == nil && len(matches) != 1 {
			return fmt.Errorf("the retained copies are %s, expected one %s=%q", actual, path, AbbreviateContent(content))
		}
	}
	return err
}

func (files Tree) HasConflictCopy() bool {
	isCopy := func(path string) bool { return strings.Contains(path, ".conflict") }
	return slices.ContainsFunc(slices.Collect(maps.Keys(files)), isCopy)
}
