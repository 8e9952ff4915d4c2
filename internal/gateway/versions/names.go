package versions

import (
	"net/url"
	"path"
	"regexp"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
)

// A name holds all that is needed to find its object, so a lookup costs one HEAD however long the history is.

var versionNamePattern = regexp.MustCompile(`^\d{8}T\d{6}Z-(.+)$`)

// keyNames maps between the objects in the history of key and their file names.
type keyNames struct {
	key      string
	retained keymap.RetainedKeys
}

// formatName returns the conflict name of a retained copy. That of a version is its time, its id and the key's
// extension, as in "20270107T184927Z-3HL4kqtJlcpXroDTDmJ.pdf".
func (n *keyNames) formatName(object *bucket.Object) string {
	if object.Key != n.key {
		return path.Base(object.Key)
	}
	timestamp := object.LastModified.UTC().Format(keymap.ConflictTimeLayout)
	return timestamp + "-" + url.PathEscape(string(object.Version)) + n.retained.Extension
}

// parseName returns the only object for which formatName can return name. The version of a retained copy is "".
func (n *keyNames) parseName(name string) (key string, version model.VersionID, isValid bool) {
	retainedDirectory, _ := keymap.SplitKey(n.retained.ListingPrefix)
	if n.retained.Contains(retainedDirectory + name) {
		return retainedDirectory + name, "", true
	}
	stem, hasExtension := strings.CutSuffix(name, n.retained.Extension)
	match := versionNamePattern.FindStringSubmatch(stem)
	if !hasExtension || match == nil {
		return "", "", false
	}
	id, err := url.PathUnescape(match[1])
	return n.key, model.VersionID(id), err == nil
}
