package session

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

func TestGuards(t *testing.T) {
	runScenarios(t, map[string]func(*fixture){
		"reader follows edits under a lock file that is removed":  checkRecreatedLockFile,
		"edit keeps its guard if the unlock precedes the save":    checkReleasedGuard,
		"later change ends the guard of a released lock":          checkChangeAfterReleasedGuard,
		"unlock saves a rewrite that began under the lock":        checkRewriteUnderOtherLock,
		"unlock saves the rewrite of a shell under flock(1)":      checkRewriteUnderInheritedLock,
		"unlock leaves a rewrite that the lock does not guard":    checkUnguardedRewrites,
		"unlock ends a rewrite that a child has saved":            checkRewriteSavedByChild,
		"shared edit has the guard of an ancestor":                checkSharedEditUnderAncestorLock,
		"page fill advances for the holder of the guarding lock":  checkPageFillUnderGuard,
		"page fill does not advance for the holder of other lock": checkPageFillUnderOtherLock,
	})
}

// lockNewFile creates name, and locks it for caller.
func (h *host) lockNewFile(caller Caller, name string, mode model.LockMode) *File {
	h.saveFile(name, "")
	locked := h.open(caller, name, forEditing)
	h.setLock(caller, locked, mode)
	return locked
}

func checkRecreatedLockFile(f *fixture) {
	local, other := f.addHost(), f.addHost()
	local.saveFile("data", "old")
	reader, writer := other.open(parent, "data", forReading), local.open(parent, "data", forEditing)
	require.Equal(f.t, "old", other.read(parent, reader))
	for _, content := range []string{"one", "two"} {
		locked := local.lockNewFile(parent, "lock", model.LockExclusive)
		local.write(parent, writer, 0, content)
		_, err := local.RemoveEntry(parent, &protocol.RemoveRequest{Location: local.locate("lock")})
		require.NoError(f.t, err)
		local.setLock(parent, locked, model.LockNone)
	}
	other.lockNewFile(parent, "unrelated", model.LockExclusive)
	assert.Equal(f.t, "old", other.read(parent, reader))
	other.lockNewFile(parent, "lock", model.LockExclusive)
	assert.Equal(f.t, "two", other.read(parent, reader))
}

// readAfterLateSave lets a child edit under the lock of its parent, and calls afterUnlock before the save. It returns
// what an earlier reader then reads under that lock.
func readAfterLateSave(f *fixture, afterUnlock func(*host, *File)) string {
	local, other := f.addHost(), f.addHost()
	local.saveFile("data", "old")
	reader, writer := other.open(parent, "data", forReading), local.open(parent, "data", forEditing)
	locked := local.lockNewFile(parent, "lock", model.LockExclusive)
	local.write(child, writer, 0, "new")
	local.setLock(parent, locked, model.LockNone)
	afterUnlock(local, writer)
	require.NoError(f.t, writer.Sync(child))
	other.setLock(parent, other.open(parent, "lock", forEditing), model.LockExclusive)
	return other.read(parent, reader)
}

func checkReleasedGuard(f *fixture) {
	assert.Equal(f.t, "new", readAfterLateSave(f, func(*host, *File) {}))
}

func checkChangeAfterReleasedGuard(f *fixture) {
	assert.Equal(f.t, "old", readAfterLateSave(f, func(local *host, writer *File) { local.write(child, writer, 0, "N") }))
}

func checkRewriteUnderOtherLock(f *fixture) {
	local, other := f.addHost(), f.addHost()
	local.saveFile("emptied", "old")
	local.saveFile("refilled", "old")
	locked := local.lockNewFile(parent, "lock", model.LockExclusive)
	local.open(parent, "emptied", forRewriting)
	local.write(parent, local.open(parent, "refilled", forRewriting), 0, "n")
	local.setLock(parent, locked, model.LockNone)
	assert.Empty(f.t, other.readFile("emptied"))
	assert.Equal(f.t, "n", other.readFile("refilled"))
}

func checkRewriteUnderInheritedLock(f *fixture) {
	local := f.addHost()
	local.saveFile("queue", "old")
	local.saveFile("lock", "")
	locked := local.open(parent, "lock", forEditing)
	require.NoError(f.t, locked.SetLock(child, makeFlock(parent, model.LockExclusive), blocking))
	local.open(parent, "queue", forRewriting)
	require.NoError(f.t, locked.SetLock(child, makeFlock(parent, model.LockNone), blocking))
	assert.Empty(f.t, f.addHost().readFile("queue"))
}

func checkUnguardedRewrites(f *fixture) {
	local, other := f.addHost(), f.addHost()
	names := []string{"before the lock", "under a shared lock", "by another process"}
	for _, name := range names {
		local.saveFile(name, "old")
	}
	earlier := local.open(parent, names[0], forRewriting)
	locked := local.lockNewFile(parent, "lock", model.LockShared)
	local.write(parent, local.open(parent, names[1], forRewriting), 0, "n")
	local.setLock(parent, locked, model.LockNone)
	local.setLock(parent, locked, model.LockExclusive)
	local.write(parent, earlier, 0, "n")
	local.write(child, local.open(child, names[2], forRewriting), 0, "n")
	local.setLock(parent, locked, model.LockNone)
	for _, name := range names {
		assert.Equal(f.t, "old", other.readFile(name), name)
	}
}

// fillPageBesideHolder returns what a second thread fills a page with while the first holds a lock on lockName.
func fillPageBesideHolder(f *fixture, lockName string) string {
	local, other := f.addHost(), f.addHost()
	local.saveFile("data", "old")
	local.saveFile("unrelated", "")
	mapped := local.open(parent, "data", forEditing)
	locked := other.lockNewFile(parent, "lock", model.LockExclusive)
	other.write(parent, other.open(parent, "data", forEditing), 0, "new")
	other.setLock(parent, locked, model.LockNone)

	local.setLock(parent, local.open(parent, lockName, forEditing), model.LockExclusive)
	page := make([]byte, 3)
	_, err := mapped.ReadPages(Caller{Actor: parent.Actor, Task: 100}, page, 0)
	require.NoError(f.t, err)
	return string(page)
}

func checkPageFillUnderGuard(f *fixture) { assert.Equal(f.t, "new", fillPageBesideHolder(f, "lock")) }

func checkPageFillUnderOtherLock(f *fixture) {
	assert.Equal(f.t, "old", fillPageBesideHolder(f, "unrelated"))
}

func checkRewriteSavedByChild(f *fixture) {
	local, other := f.addHost(), f.addHost()
	local.saveFile("data", "old")
	locked := local.lockNewFile(parent, "lock", model.LockExclusive)
	data, filler := local.open(parent, "data", forRewriting), local.open(child, "data", forRewriting)
	local.write(child, filler, 0, "one")
	require.NoError(f.t, filler.PublishDraft(child))
	local.setLock(parent, locked, model.LockNone)

	otherLocked := other.open(parent, "lock", forEditing)
	other.setLock(parent, otherLocked, model.LockExclusive)
	other.write(parent, other.open(parent, "data", forEditing), 0, "two")
	other.setLock(parent, otherLocked, model.LockNone)
	local.setLock(parent, locked, model.LockExclusive)
	assert.Equal(f.t, "two", local.read(parent, data))
}

func checkSharedEditUnderAncestorLock(f *fixture) {
	local, other := f.addHostWith(func(config *Config) { config.SharesOpens = true }), f.addHost()
	local.saveFile("data", "old")
	reader, locked := other.open(parent, "data", forReading), local.lockNewFile(parent, "lock", model.LockExclusive)
	local.write(child, local.open(child, "data", forEditing), 0, "new")
	local.setLock(parent, locked, model.LockNone)
	other.setLock(parent, other.open(parent, "lock", forEditing), model.LockExclusive)
	assert.Equal(f.t, "new", other.read(parent, reader))
}
