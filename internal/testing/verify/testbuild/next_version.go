package testbuild

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"duplexfs.dev/duplexfs/internal/platform/version"
)

const (
	// NextRelease is the version.Software of BuildNextVersion.
	NextRelease = "next"
	// NextFormatMessage is what that build logs when it first stores a record that this one cannot read.
	NextFormatMessage = "a record has the next format"
)

// sourceChange replaces the one occurrence of old in the file at path, below internal, and adds a file to its package.
type sourceChange struct{ path, old, new, addedFile string }

var nextVersionChanges = []sourceChange{{
	path: "platform/version/version.go",
	old:  fmt.Sprintf("\tCluster = %d\n", version.Cluster), new: fmt.Sprintf("\tCluster = %d\n", version.Cluster+1),
	addedFile: `package version
func init() { Software = "` + NextRelease + `" }`,
}, {
	path: "platform/wire/wire.go", old: "func Append(", new: "func appendCurrent(",
	addedFile: `package wire
import (
	"reflect"
	"slices"
)
func Append(buffer []byte, message Message) []byte {
	start := len(buffer)
	buffer = appendCurrent(buffer, message)
	switch {
	case reflect.TypeOf(message).Elem().Kind() != reflect.Struct:
		return buffer
	case buffer[start] >= 0x90 && buffer[start] < 0x9f:
		buffer[start]++
	case buffer[start] == 0x9f:
		buffer = slices.Replace(buffer, start, start+1, 0xdc, 0, 16)
	case buffer[start] == 0xdc:
		buffer[start+2]++
	default:
		return buffer
	}
	return append(buffer, 0xc0)
}`,
}, {
	path: "platform/wire/wire.go", old: "func Decode[", new: "func decodeCurrent[",
	addedFile: `package wire
import "bytes"
func Decode[T any](data []byte) (*T, error) { return decodeCurrent[T](bytes.TrimPrefix(data, []byte{0xc1})) }`,
}, {
	path: "gateway/state/locks/locks.go",
	old:  "kv.SetRecord(txn, makeLocksKey(s.File.Inode), ", new: "setNextRecord(txn, makeLocksKey(s.File.Inode), ",
	addedFile: `package locks
import (
	"log/slog"
	"sync"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/version"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)
var nextFormatLogging sync.Once
func setNextRecord(txn *statemachine.Txn, key []byte, record wire.Message) {
	var prefix []byte
	if txn.ClusterVersion == version.Cluster {
		nextFormatLogging.Do(func() { slog.Info("` + NextFormatMessage + `") })
		prefix = []byte{0xc1}
	}
	txn.Set(key, wire.Append(prefix, record))
}`,
}}

// BuildNextVersion compiles duplexfs as the next release could be. It has the next cluster version, and a further field
// at the end of each record and message. Once that version is finalized, its locks have a format that this build cannot
// read. It needs the Go toolchain.
func BuildNextVersion(ctx context.Context, outputPath string) error {
	const module = "duplexfs.dev/duplexfs"
	root, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", module).Output()
	if err != nil {
		return fmt.Errorf("find the module %s: %w", module, err)
	}
	contentByPath, err := applyChanges(filepath.Join(strings.TrimSpace(string(root)), "internal"))
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "duplexfs-overlay-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	replacements := map[string]string{}
	for path, content := range contentByPath {
		replacements[path] = filepath.Join(directory, fmt.Sprint(len(replacements), ".go"))
		err = os.WriteFile(replacements[path], []byte(content), 0o600)
		if err != nil {
			return err
		}
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replacements}) // Strings always have an encoding.
	overlayPath := filepath.Join(directory, "overlay.json")
	err = os.WriteFile(overlayPath, overlay, 0o600)
	if err != nil {
		return err
	}
	arguments := []string{"build", "-buildvcs=false", "-overlay", overlayPath, "-o", outputPath, module + "/cmd/duplexfs"}
	output, err := exec.CommandContext(ctx, "go", arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("build the next version: %w: %s", err, output)
	}
	return nil
}

// applyChanges returns the changed and the added files of nextVersionChanges.
func applyChanges(root string) (contentByPath map[string]string, _ error) {
	contentByPath = map[string]string{}
	for index, change := range nextVersionChanges {
		path := filepath.Join(root, change.path)
		if contentByPath[path] == "" {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			contentByPath[path] = string(source)
		}
		count := strings.Count(contentByPath[path], change.old)
		if count != 1 {
			return nil, fmt.Errorf("%s has %q %d times, expected once: update nextVersionChanges", path, change.old, count)
		}
		contentByPath[path] = strings.Replace(contentByPath[path], change.old, change.new, 1)
		contentByPath[filepath.Join(filepath.Dir(path), fmt.Sprintf("next_version_%d.go", index))] = change.addedFile
	}
	return contentByPath, nil
}
