package workload

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

const (
	metadataStepCount = 12
	absentDescription = "absent"
)

// metadataTree is a directory that two hosts change in turns. No two changes overlap, so a model
// gives the only correct answer to each stat and listing. It ends at the first failed change.
type metadataTree struct {
	*clientGroup
	root string
	// entries is indexed by path, and includes root.
	entries   map[string]metadataEntry
	nameCount int
}

type metadataEntry struct {
	// document is empty for a directory.
	document string
	mode     uint32
	size     int64
}

func (e metadataEntry) isDirectory() bool { return e.mode&unix.S_IFMT == unix.S_IFDIR }

func (e metadataEntry) String() string {
	if e.isDirectory() {
		return fmt.Sprintf("mode %o", e.mode)
	}
	return fmt.Sprintf("mode %o size %d", e.mode, e.size)
}

// metadataChange changes the answers for paths. apply updates the model, calls beforeEffect just
// before the system call that takes effect, and reports whether that succeeded.
type metadataChange struct {
	paths []string
	apply func(writer *fileClient, beforeEffect func()) bool
}

// runMetadata checks P4 for stat and readdir. The other host asks about the affected paths just
// before each change, which fills its caches, and again just after it.
func (g *clientGroup) runMetadata() {
	g.scenarioCount++
	t := &metadataTree{
		clientGroup: g, root: fmt.Sprintf("%s/%s-%d", history.Tree, g.name, g.scenarioCount),
		entries: map[string]metadataEntry{},
	}
	if !t.planMkdir(t.root).apply(g.files[0], func() {}) {
		return
	}
	for range metadataStepCount {
		writerIndex := g.files[0].random.IntN(2)
		writer, observer, change := g.files[writerIndex], g.files[1-writerIndex], t.drawChange()
		if !change.apply(writer, func() { t.inspectPaths(observer, change.paths) }) {
			return
		}
		t.inspectPaths(observer, change.paths)
		t.inspectPaths(writer, change.paths)
	}
	t.createOnBothHosts()
}

func (t *metadataTree) drawPath(isEligible func(entryPath string, entry metadataEntry) bool) string {
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(t.entries)), func(entryPath string) bool {
		return !isEligible(entryPath, t.entries[entryPath])
	})
	return chooseElement(t.files[0].random, paths...)
}

// drawNewPath returns an unused path that is not below excluded.
func (t *metadataTree) drawNewPath(excluded string) string {
	t.nameCount++
	parent := t.drawPath(func(entryPath string, entry metadataEntry) bool {
		return entry.isDirectory() && !isAtOrBelow(entryPath, excluded)
	})
	return fmt.Sprintf("%s/n%d", parent, t.nameCount)
}

func isAtOrBelow(entryPath, ancestor string) bool {
	return strings.HasPrefix(entryPath+"/", ancestor+"/")
}

func (t *metadataTree) drawChange() metadataChange {
	existing := t.drawPath(func(string, metadataEntry) bool { return true })
	switch choice := t.files[0].random.IntN(8); {
	case choice == 0 || existing == t.root && choice < 4:
		return t.planMkdir(t.drawNewPath(""))
	case choice == 1 || existing == t.root:
		return t.planCreate(t.drawNewPath(""))
	case choice == 2:
		return t.planChmod(existing)
	case choice == 3 && len(t.listNames(existing)) == 0:
		return t.planRemoval(existing)
	case choice < 6 && !t.entries[existing].isDirectory():
		return t.planSave(existing)
	default:
		return t.planRename(existing, t.drawNewPath(existing))
	}
}

func (t *metadataTree) planMkdir(newPath string) metadataChange {
	return metadataChange{[]string{newPath}, func(writer *fileClient, beforeEffect func()) bool {
		beforeEffect()
		t.entries[newPath] = metadataEntry{mode: unix.S_IFDIR | 0o755}
		return isSuccessful(writer.createDirectory(newPath))
	}}
}

func (t *metadataTree) planCreate(newPath string) metadataChange {
	return metadataChange{[]string{newPath}, func(writer *fileClient, beforeEffect func()) bool {
		beforeEffect()
		write := writer.writeDocument(newTarget(newPath), history.Create, func() {})
		t.entries[newPath] = metadataEntry{newPath, unix.S_IFREG | 0o644, int64(write.Size)}
		return isSuccessful(write)
	}}
}

func (t *metadataTree) planSave(filePath string) metadataChange {
	return metadataChange{[]string{filePath}, func(writer *fileClient, beforeEffect func()) bool {
		entry := t.entries[filePath]
		write := writer.writeDocument(target{
			document: entry.document, path: filePath,
		}, chooseElement(writer.random, history.Edit, history.Truncate), beforeEffect)
		if isSuccessful(write) {
			entry.size = int64(write.Size)
			t.entries[filePath] = entry
		}
		return isSuccessful(write)
	}}
}

func (t *metadataTree) planChmod(entryPath string) metadataChange {
	return metadataChange{[]string{entryPath}, func(writer *fileClient, beforeEffect func()) bool {
		beforeEffect()
		entry := t.entries[entryPath]
		entry.mode ^= 1 + writer.random.Uint32N(0o77)
		t.entries[entryPath] = entry
		return isSuccessful(writer.changeMode(entryPath, entry.mode&^unix.S_IFMT))
	}}
}

func (t *metadataTree) planRemoval(entryPath string) metadataChange {
	return metadataChange{[]string{entryPath}, func(writer *fileClient, beforeEffect func()) bool {
		beforeEffect()
		entry := t.entries[entryPath]
		removal := writer.startOperation(history.Delete, target{document: entry.document, path: entryPath})
		removeEntry := writer.agent.Unlink
		if delete(t.entries, entryPath); entry.isDirectory() {
			removal, removeEntry = writer.startOperation(history.Rmdir, newTarget(entryPath)), writer.agent.Rmdir
		}
		return isSuccessful(writer.finishOperation(removal, removeEntry(entryPath)))
	}}
}

func (t *metadataTree) planRename(oldPath, newPath string) metadataChange {
	suffix := strings.TrimPrefix(t.drawPath(func(entryPath string, _ metadataEntry) bool {
		return isAtOrBelow(entryPath, oldPath)
	}), oldPath)
	return metadataChange{[]string{oldPath + suffix, newPath + suffix},
		func(writer *fileClient, beforeEffect func()) bool {
			beforeEffect()
			for entryPath, entry := range maps.Clone(t.entries) {
				if isAtOrBelow(entryPath, oldPath) {
					delete(t.entries, entryPath)
					t.entries[newPath+strings.TrimPrefix(entryPath, oldPath)] = entry
				}
			}
			return isSuccessful(writer.renamePath(oldPath, newPath))
		}}
}

// createOnBothHosts checks that a created name is exclusive.
func (t *metadataTree) createOnBothHosts() {
	newPath := t.drawNewPath("")
	inspection := t.files[0].startInspection(newPath, history.Create, "1 of 2 succeeded")
	var creations [2]*history.Operation
	var group sync.WaitGroup
	for index, creator := range t.files {
		group.Go(func() {
			if creator.random.IntN(3) == 0 {
				creations[index] = creator.createDirectory(newPath, unix.EEXIST)
			} else {
				creations[index] = creator.writeDocument(newTarget(newPath), history.Create, func() {})
			}
		})
	}
	group.Wait()
	attempts := slices.DeleteFunc(creations[:], func(creation *history.Operation) bool { return creation == nil })
	if !slices.ContainsFunc(attempts, func(creation *history.Operation) bool { return !creation.IsAcknowledged() }) {
		inspection.Actual = fmt.Sprintf("%d of 2 succeeded", len(attempts))
		t.files[0].finishOperation(inspection, nil)
	}
}

func (t *metadataTree) listNames(directory string) (names []string) {
	for entryPath := range t.entries {
		if path.Dir(entryPath) == directory {
			names = append(names, path.Base(entryPath))
		}
	}
	slices.Sort(names)
	return names
}

// inspectPaths calls stat on each path, and half of the time lists its directory first.
func (t *metadataTree) inspectPaths(observer *fileClient, paths []string) {
	describePath := func(entryPath string, description any) string {
		if _, exists := t.entries[entryPath]; !exists {
			return absentDescription
		}
		return fmt.Sprint(description)
	}
	for _, entryPath := range paths {
		if parent := path.Dir(entryPath); observer.random.IntN(2) == 0 {
			observer.inspectListing(parent, describePath(parent, t.listNames(parent)))
		}
		observer.inspectAttributes(entryPath, describePath(entryPath, t.entries[entryPath]))
	}
}

func (c *fileClient) startInspection(entryPath string, method history.Method, expected string) *history.Operation {
	inspection := c.startOperation(history.Inspect, newTarget(entryPath))
	inspection.Method, inspection.Expected = method, expected
	return inspection
}

func (c *fileClient) finishInspection(inspection *history.Operation, actual any, err error) {
	if inspection.Actual = fmt.Sprint(actual); errors.Is(err, unix.ENOENT) {
		inspection.Actual, err = absentDescription, nil
	}
	c.finishOperation(inspection, err)
}

func (c *fileClient) inspectAttributes(entryPath, expected string) {
	inspection := c.startInspection(entryPath, history.Stat, expected)
	stat, err := c.agent.Stat(entryPath)
	c.finishInspection(inspection, metadataEntry{mode: stat.Mode, size: stat.Size}, err)
}

func (c *fileClient) inspectListing(directory, expected string) {
	inspection := c.startInspection(directory, history.List, expected)
	entries, err := c.agent.ReadDirectory(directory)
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name)
	}
	c.finishInspection(inspection, names, err)
}
