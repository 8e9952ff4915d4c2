package workload

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// removeSubdirectory is rm -r, with a PUT that races with the rmdir.
func (t *tree) removeSubdirectory() {
	for _, entry := range t.entries {
		if strings.HasPrefix(entry.relativePath, "a/b/") {
			t.files[0].deleteDocument(t.getTarget(entry))
		}
	}
	var group sync.WaitGroup
	defer group.Wait()
	if writer := t.objects[0]; writer.random.IntN(3) > 0 {
		group.Go(func() { writer.writeDocument(newTarget(t.directory+"/a/b/late.dat"), history.Put, writer.delaySave) })
	}
	t.files[0].delaySave()
	t.files[0].removeDirectory(t.directory + "/a/b")
}

// renameIntoEachOther lets two hosts attempt renames that together would detach both directories.
func (t *tree) renameIntoEachOther() {
	directories := [2]string{t.root + "/p", t.root + "/q"}
	for index, host := range t.files {
		if !isSuccessful(host.createDirectory(directories[index])) ||
			!isSuccessful(host.writeDocument(newTarget(directories[index]+"/f.dat"), history.Create, func() {})) {
			return
		}
	}
	var group sync.WaitGroup
	defer group.Wait()
	for index, host := range t.files {
		group.Go(func() { host.renamePath(directories[index], directories[1-index]+"/moved", unix.ENOENT, unix.EINVAL) })
	}
}

// renameObjectPrefix renames a directory that only object clients have written, and that no host has listed.
func (t *tree) renameObjectPrefix() {
	var first *history.Operation
	for index := range 6 {
		key := fmt.Sprintf("%s/unlisted/c%d/f%d.dat", t.root, index%3, index)
		if write := t.objects[0].writeDocument(newTarget(key), history.Put, func() {}); index == 0 {
			first = write
		}
	}
	if t.waitUntilVisible(newTarget(first.Path), first) {
		t.files[0].renamePath(t.root+"/unlisted", t.directory+"/imported")
	}
}

// renameOpenFile moves a file, and then its new directory, between a write on another host and its save.
func (t *tree) renameOpenFile() {
	index := slices.IndexFunc(t.entries, func(entry *treeEntry) bool { return entry.isFileOnly })
	if index < 0 {
		return
	}
	target := t.getTarget(t.entries[index])
	t.files[1].writeDocument(target, history.Edit, func() {
		if isSuccessful(t.files[0].renamePath(target.path, t.directory+"/a/open.dat")) {
			t.files[0].renamePath(t.directory+"/a", t.root+"/promoted")
		}
	})
}
