package workload

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

// tree is one directory rename scenario. It ends at the first failed file mutation, after which
// the paths of its files are unknown.
type tree struct {
	*clientGroup
	root      string
	directory string
	entries   []*treeEntry
	// hasObjectWriters is set if a PUT can make an old name reappear, which would block a rename back.
	hasObjectWriters bool
}

type treeEntry struct {
	document     string
	relativePath string
	// isFileOnly is set while no object client has written the document, so its path is known.
	isFileOnly bool
}

func (t *tree) getTarget(entry *treeEntry) target {
	return target{document: entry.document, path: t.directory + "/" + entry.relativePath}
}

func (g *clientGroup) runTree() {
	g.scenarioCount++
	owner := g.files[0]
	t := &tree{clientGroup: g, root: fmt.Sprintf("tree/%s-%d", g.name, g.scenarioCount)}
	t.directory, t.hasObjectWriters = t.root+"/d0", owner.random.IntN(3) > 0
	if !t.populateDirectory(chooseElement(owner.random, 3, 6, 6, 12, 12, 60)) {
		return
	}
	for step := 1; step <= 3; step++ {
		owner.sleepUpTo(chooseElement(owner.random, 0, 100*time.Millisecond, time.Second))
		nameIndex := step
		if !t.hasObjectWriters {
			nameIndex %= 2
		}
		if !t.runRenameStep(nameIndex) {
			return
		}
	}
	chooseElement(owner.random, t.removeSubdirectory, t.renameIntoEachOther, t.renameObjectPrefix, t.renameOpenFile)()
}

// runRenameStep reports whether the paths of the files are still known.
func (t *tree) runRenameStep(nameIndex int) bool {
	oldDirectory := t.directory
	if !t.renameDirectory(fmt.Sprintf("%s/d%d", t.root, nameIndex)) {
		return false
	}
	t.observeRename(oldDirectory)
	if t.hasObjectWriters {
		t.mutateOldPrefix(oldDirectory)
	}
	return t.mutateFiles()
}

func (t *tree) populateDirectory(fileCount int) bool {
	owner := t.files[0]
	for _, path := range []string{t.root, t.directory, t.directory + "/a", t.directory + "/a/b"} {
		if !isSuccessful(owner.createDirectory(path)) {
			return false
		}
	}
	for index := range fileCount {
		entry := &treeEntry{
			document:     fmt.Sprintf("%s#%d", t.root, index),
			relativePath: fmt.Sprintf("%sf%d.dat", chooseElement(owner.random, "", "a/", "a/b/"), index),
			isFileOnly:   owner.random.IntN(4) > 0,
		}
		t.entries = append(t.entries, entry)
		if !entry.isFileOnly {
			write := t.objects[0].writeDocument(t.getTarget(entry), history.Put, func() {})
			if (!t.hasObjectWriters || index%4 == 0) && !t.waitUntilVisible(t.getTarget(entry), write) {
				t.hasObjectWriters = true
			}
		} else if !isSuccessful(owner.writeDocument(t.getTarget(entry), history.Create, func() {})) {
			return false
		}
	}
	return true
}

func (t *tree) renameDirectory(newDirectory string) bool {
	var group sync.WaitGroup
	for index, writer := range t.objects {
		if t.hasObjectWriters {
			entry := chooseElement(writer.random, t.entries...)
			entry.isFileOnly = false
			kind := mutationKind{history.Object, chooseElement(writer.random, history.Put, history.Put, history.Multipart, "")}
			group.Go(func() { t.runMutation(index, kind, t.getTarget(entry), writer.delaySave) })
		}
	}
	t.files[0].delaySave()
	rename := t.files[0].renamePath(t.directory, newDirectory)
	group.Wait()
	t.directory = newDirectory
	return isSuccessful(rename)
}

// observeRename lists and reads both names from another host.
func (t *tree) observeRename(oldDirectory string) {
	observer := t.files[1]
	listingCall := observer.recorder.Now()
	listing, listingErr := observer.agent.ListTree(t.directory)
	for index, entry := range t.entries {
		if !entry.isFileOnly {
			continue
		}
		if target := t.getTarget(entry); !slices.Contains(listing, target.path) {
			read := observer.startOperation(history.Read, target)
			read.Call, read.Method, read.Value = listingCall, history.List, history.Absent
			observer.finishOperation(read, listingErr)
			return
		}
		if index < 6 {
			// No write belongs to the document at the old path, so any content there is a violation.
			observer.readDocument(newTarget(oldDirectory + "/" + entry.relativePath))
			observer.readDocument(t.getTarget(entry))
		}
	}
}

// mutateOldPrefix adds, overwrites and deletes keys after the rename has returned. They are new
// documents, and must not affect the renamed ones.
func (t *tree) mutateOldPrefix(oldDirectory string) {
	writer := t.objects[0]
	writer.writeDocument(newTarget(oldDirectory+"/a/added.dat"), history.Put, func() {})
	for _, method := range []history.Method{history.Put, ""} {
		if entry := chooseElement(writer.random, t.entries...); entry.isFileOnly {
			t.runMutation(0, mutationKind{history.Object, method}, newTarget(oldDirectory+"/"+entry.relativePath), func() {})
		}
	}
}

// mutateFiles edits, unlinks or moves files while the bucket follows the rename.
func (t *tree) mutateFiles() bool {
	editor := t.files[1]
	for range 2 {
		entry := chooseElement(editor.random, t.entries...)
		if !entry.isFileOnly {
			continue
		}
		var mutation *history.Operation
		switch target := t.getTarget(entry); editor.random.IntN(5) {
		case 0:
			mutation = editor.deleteDocument(target)
			entry.isFileOnly = false
		case 1, 2:
			entry.relativePath = fmt.Sprintf("%sm%d.dat", chooseElement(editor.random, "", "a/", "a/b/"),
				editor.recorder.AllocateWriteID())
			mutation = editor.renamePath(target.path, t.getTarget(entry).path)
		default:
			mutation = editor.writeDocument(target, history.Edit, func() {})
		}
		if !isSuccessful(mutation) {
			return false
		}
	}
	return true
}
