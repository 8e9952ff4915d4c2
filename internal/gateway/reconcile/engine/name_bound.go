package engine

import (
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
)

// findNameBound returns the namespace.DirectorySync.NameBound after page, which is a truncated listing of one
// directory, or "" if it is empty. Any name up to the last key would be right. This one holds back those before which
// the next page can still bring a directory, so that few names are late.
func findNameBound(page *bucket.Page) string {
	var components []string
	addKey := func(key string) {
		_, component := keymap.SplitKey(strings.TrimSuffix(key, "/"))
		components = append(components, component)
	}
	for index := range page.Versions {
		if !strings.HasSuffix(page.Versions[index].Key, "/") { // That is the marker of the directory itself.
			addKey(page.Versions[index].Key)
		}
	}
	for _, prefix := range page.Prefixes {
		addKey(prefix)
	}
	if len(components) == 0 {
		return ""
	}
	first, last := slices.Min(components), slices.Max(components)
	isShared := true
	for index := range len(last) {
		if !isShared && last[index] < '/' {
			return last[:index]
		}
		isShared = isShared && index < len(first) && first[index] == last[index]
	}
	return last
}
