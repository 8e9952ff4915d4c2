package session

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func TestLostChanges(t *testing.T) {
	runScenarios(t, map[string]func(*fixture){
		"rename and link fail":                        checkRenameOfLostChanges,
		"sync fails through any descriptor":           checkSyncOfLostChanges,
		"later writer syncs after the reported loss":  checkSyncAfterRestart,
		"staged truncation is withdrawn at once":      checkWithdrawalAtFailure,
		"staged truncation is withdrawn at the close": checkWithdrawalAfterRefusal,
		"unlock does not save the index of lost data": checkUnlockAfterLostData,
		"loss at an exit fails the next call":         checkUnreportedLoss,
		"refused edit is not saved after the unlock":  checkRefusedEditAfterUnlock,
	})
}

var errDiskFull = status.Errorf(status.NoSpace, "the disks of the test are full")

// failUpload has the effect of a background upload of opened that the gateways refuse.
func (h *host) failUpload(opened *File) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	opened.handle.failWrite(errDiskFull)
}

// missWrite has the effect of a write that times out. Each save of opened is then refused.
func (h *host) missWrite(opened *File) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	opened.handle.recordGaps(span{offset: 100, length: 1}, true)
}

func (h *host) awaitBackgroundJobs() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	require.NoError(h.t, h.awaitJobs(h.t.Context(), allJobs))
}

func checkRenameOfLostChanges(f *fixture) {
	local := f.addHost()
	local.saveFile("doc", "old")
	unsaved, synced := local.create(parent, "unsaved", forRewriting), local.create(parent, "synced", forRewriting)
	local.write(parent, synced, 0, "first half")
	require.NoError(f.t, synced.Sync(parent))
	for _, opened := range []*File{unsaved, synced} {
		local.write(parent, opened, 10, "second half")
		local.failUpload(opened)
	}
	for name, caller := range map[string]Caller{"unsaved": stranger, "synced": parent} {
		_, err := local.RenameEntry(caller, &protocol.RenameRequest{Source: local.locate(name), Target: local.locate("doc")})
		assert.Equal(f.t, status.NoSpace, status.GetCode(err), name)
	}
	_, err := local.LinkFile(child, &protocol.LinkRequest{File: synced.GetFileRef(), Location: local.locate("link")})
	assert.Equal(f.t, status.NoSpace, status.GetCode(err))
	assert.Equal(f.t, "old", local.readFile("doc"))

	rotation := &protocol.RenameRequest{Source: local.locate("synced"), Target: local.locate("rotated")}
	_, err = local.RenameEntry(stranger, rotation)
	assert.NoError(f.t, err)
}

func checkSyncOfLostChanges(f *fixture) {
	local := f.addHost()
	local.saveFile("log", "old")
	writer, earlier := local.open(parent, "log", forEditing), local.open(stranger, "log", forEditing)
	local.write(parent, writer, 3, "new")
	local.failUpload(writer)
	later := local.open(stranger, "log", forEditing)
	local.write(stranger, later, 0, "O")
	for _, opened := range []*File{later, earlier, earlier, local.open(stranger, "log", forReading)} {
		assert.Equal(f.t, status.NoSpace, status.GetCode(opened.Sync(stranger)))
	}
}

func checkSyncAfterRestart(f *fixture) {
	local := f.addHost()
	local.saveFile("doc", "old")
	failed := local.open(parent, "doc", forEditing)
	local.write(parent, failed, 0, "N")
	local.failUpload(failed)
	require.Error(f.t, failed.Sync(parent))
	restarted := local.open(parent, "doc", forEditing)
	require.Error(f.t, restarted.Sync(parent))
	local.write(parent, restarted, 0, "new")
	assert.NoError(f.t, restarted.Sync(parent))
}

// startRedirection makes the calls of `command > doc` up to the first write of the command.
func (h *host) startRedirection() *File {
	h.saveFile("doc", "old")
	output := h.open(parent, "doc", forRewriting)
	require.NoError(h.t, output.Flush(parent, FlushOptions{MayStayOpen: func() bool { return true }}))
	return output
}

func checkWithdrawalAtFailure(f *fixture) {
	local := f.addHost()
	output := local.startRedirection()
	local.write(child, output, 0, "new")
	local.failUpload(output)
	local.awaitBackgroundJobs()
	local.endLease()
	assert.Equal(f.t, "old", f.addHost().readFile("doc"))
}

func checkWithdrawalAfterRefusal(f *fixture) {
	local := f.addHost()
	output := local.startRedirection()
	local.write(child, output, 0, "new")
	local.missWrite(output)
	output.Close()
	local.awaitBackgroundJobs()
	assert.Equal(f.t, "old", f.addHost().readFile("doc"))
}

func checkUnlockAfterLostData(f *fixture) {
	local := f.addHost()
	local.saveFile("index", "old")
	local.saveFile("data", "old")
	index, data := local.open(parent, "index", forEditing), local.open(parent, "data", forEditing)
	local.setLock(parent, index, model.LockExclusive)
	local.write(parent, data, 0, "new")
	local.write(parent, index, 0, "new")
	local.failUpload(data)
	require.Error(f.t, index.SetLock(parent, makeLock(parent, model.LockNone), LockOptions{}))
	require.Error(f.t, index.Flush(parent, FlushOptions{}))

	other := f.addHost()
	locked := other.open(stranger, "index", forEditing)
	other.setLock(stranger, locked, model.LockExclusive)
	assert.Equal(f.t, "old", other.read(stranger, locked))
}

func checkRefusedEditAfterUnlock(f *fixture) {
	local := f.addHost()
	local.saveFile("table", "old")
	table := local.open(parent, "table", forEditing)
	local.setLock(parent, table, model.LockExclusive)
	local.write(parent, table, 0, "new")
	local.missWrite(table)
	require.Error(f.t, table.SetLock(parent, makeLock(parent, model.LockNone), LockOptions{}))
	require.Error(f.t, table.WriteAt(parent, []byte("x"), 100))
	require.Error(f.t, table.Sync(parent))
	assert.Equal(f.t, "old", local.readFile("table"))
}

// The command of `command > doc && mv doc final` exits with 0, since it cannot see the result of its close.
func checkUnreportedLoss(f *fixture) {
	local := f.addHost()
	local.saveFile("doc", "old")
	local.saveFile("final", "saved")
	loseOutput := func() {
		output := local.open(parent, "doc", forRewriting)
		local.write(parent, output, 0, "new")
		local.failUpload(output)
		require.Error(f.t, output.Flush(parent, FlushOptions{CanReceiveResult: func() bool { return false }}))
		output.Close()
	}
	loseOutput()
	move := &protocol.RenameRequest{Source: local.locate("doc"), Target: local.locate("final")}
	_, err := local.RenameEntry(stranger, move)
	require.Equal(f.t, status.NoSpace, status.GetCode(err))
	assert.Equal(f.t, "saved", local.readFile("final"))

	loseOutput()
	assert.Equal(f.t, status.NoSpace, status.GetCode(local.open(stranger, "doc", forReading).Sync(stranger)))

	loseOutput()
	repeated := local.open(parent, "doc", forRewriting)
	local.write(parent, repeated, 0, "repeated")
	require.NoError(f.t, repeated.Sync(parent))
	_, err = local.RenameEntry(stranger, move)
	assert.NoError(f.t, err)
}
