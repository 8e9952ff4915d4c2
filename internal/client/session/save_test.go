package session

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/handle"
)

func TestSaves(t *testing.T) {
	runScenarios(t, map[string]func(*fixture){
		"staged draft is invisible until it is published":  checkStageAndPublish,
		"staged draft becomes a copy when its lease ends":  checkStagedDraftSurvives,
		"abandoned rewrite leaves the previous revision":   checkAbandonedRewrite,
		"killed rewriter leaves the previous revision":     checkKilledRewriter,
		"close publishes only for a writer":                checkCloseOfNonWriter,
		"losing edit fails and is kept":                    checkLosingEdit,
		"sync stages the edit of another handle":           checkSyncOfSibling,
		"sync succeeds while other handles close":          checkSyncBesideCloses,
		"sync succeeds if a handle closes during its save": checkCloseDuringSiblingSave,
		"writer follows the save of a descendant":          checkDescendantSave,
		"never-saved file is visible on its host":          checkPreview,
		"save during a preview publishes none of it":       checkSaveDuringPreview,
		"concurrent appends are whole":                     checkConcurrentAppends,
		"random writes match a byte slice":                 checkRandomWrites,
		"rename saves the writes of its caller":            checkRenameSaves,
		"handles of a removed file still share it":         checkRemovedFile,
		"shared open joins across an edit of another host": checkSharedOpenAfterEdit,
		"link saves the new file of another shared open":   checkSharedLink,
		"shared opens have one draft":                      checkSharedOpens,
	})
}

func checkStageAndPublish(f *fixture) {
	local, other := f.addHost(), f.addHost()
	local.saveFile("doc", "old")
	reader, writer := other.open(parent, "doc", forReading), local.open(parent, "doc", forRewriting)
	local.write(parent, writer, 0, "new")
	require.NoError(f.t, writer.StageDraft(parent))
	assert.Equal(f.t, "old", other.readFile("doc"))

	local.write(parent, writer, 3, "er")
	require.NoError(f.t, writer.PublishDraft(parent))
	assert.Equal(f.t, "newer", other.readFile("doc"))
	assert.Equal(f.t, "old", other.read(parent, reader))
	local.endLease()
	assert.Empty(f.t, other.readCopies())
}

func checkStagedDraftSurvives(f *fixture) {
	local, other := f.addHost(), f.addHost()
	local.saveFile("doc", "old")
	writer := local.open(parent, "doc", forEditing)
	local.write(parent, writer, 1, "X")
	require.NoError(f.t, writer.StageDraft(parent))
	local.endLease()

	f.waitUntil(func() bool { return len(other.readCopies()) > 0 })
	assert.Equal(f.t, []string{"oXd"}, other.readCopies())
	assert.Equal(f.t, "old", other.readFile("doc"))
}

func checkAbandonedRewrite(f *fixture) {
	local := f.addHost()
	local.saveFile("doc", "old")
	writer := local.open(parent, "doc", forRewriting)
	local.write(parent, writer, 0, "n")
	require.NoError(f.t, writer.StageDraft(parent))
	require.NoError(f.t, writer.AbandonDraft(parent))
	writer.Close()

	assert.Equal(f.t, "old", local.readFile("doc"))
	assert.Equal(f.t, []string{"n"}, local.readCopies())
}

func checkKilledRewriter(f *fixture) {
	local := f.addHost()
	local.saveFile("doc", "old")
	writer := local.open(parent, "doc", forRewriting)
	local.write(parent, writer, 0, "n")
	local.frontEnd.killed.Store(parent.Actor, true)
	require.NoError(f.t, writer.Flush(parent, FlushOptions{}))

	assert.Equal(f.t, "old", local.readFile("doc"))
	assert.Equal(f.t, []string{"n"}, local.readCopies())
}

func checkCloseOfNonWriter(f *fixture) {
	local, other := f.addHost(), f.addHost()
	local.saveFile("doc", "old")
	writer := local.open(parent, "doc", forRewriting)
	require.NoError(f.t, writer.Flush(parent, FlushOptions{}))
	local.write(child, writer, 0, "new")
	require.NoError(f.t, writer.Flush(stranger, FlushOptions{}))
	assert.Equal(f.t, "old", other.readFile("doc"))

	require.NoError(f.t, writer.Flush(child, FlushOptions{}))
	assert.Equal(f.t, "new", other.readFile("doc"))
}

func checkLosingEdit(f *fixture) {
	local, other := f.addHost(), f.addHost()
	local.saveFile("doc", "old")
	winner, loser := other.open(parent, "doc", forEditing), local.open(parent, "doc", forEditing)
	other.write(parent, winner, 0, "W")
	local.write(parent, loser, 2, "L")
	require.NoError(f.t, winner.Sync(parent))

	require.ErrorIs(f.t, loser.Sync(parent), handle.ErrEditLost)
	require.ErrorIs(f.t, loser.WriteAt(parent, []byte("x"), 0), handle.ErrEditLost)
	assert.Equal(f.t, "olL", local.read(parent, loser))
	assert.Equal(f.t, "Wld", local.readFile("doc"))
	assert.Equal(f.t, []string{"olL"}, local.readCopies())
}

func checkSyncOfSibling(f *fixture) {
	local, other := f.addHost(), f.addHost()
	local.saveFile("doc", "old")
	local.write(parent, local.open(parent, "doc", forEditing), 0, "X")
	require.ErrorIs(f.t, local.open(stranger, "doc", forReading).Sync(stranger), errUnpublishedEdit)
	assert.Equal(f.t, "old", other.readFile("doc"))

	local.endLease()
	f.waitUntil(func() bool { return len(other.readCopies()) > 0 })
	assert.Equal(f.t, []string{"Xld"}, other.readCopies())
}

func checkSyncBesideCloses(f *fixture) {
	const writerCount = 32
	local := f.addHost()
	local.saveFile("records", strings.Repeat(".", writerCount))
	var writers sync.WaitGroup
	begin := make(chan struct{})
	for index := range uint64(writerCount) {
		caller := Caller{Actor: ActorID(10 + index), Task: TaskID(10 + index), LockOwner: 10 + index}
		writer := local.open(caller, "records", forEditing)
		record := model.Lock{Owner: caller.LockOwner, Mode: model.LockExclusive, Start: index, End: index + 1}
		require.NoError(f.t, writer.SetLock(caller, record, blocking))
		local.write(caller, writer, index, "X")
		writers.Go(func() {
			<-begin
			assert.NoError(f.t, writer.Sync(caller))
			assert.NoError(f.t, writer.Flush(caller, FlushOptions{}))
			writer.Close()
		})
	}
	close(begin)
	writers.Wait()
	assert.Equal(f.t, strings.Repeat("X", writerCount), local.readFile("records"))
}

func checkDescendantSave(f *fixture) {
	local := f.addHost()
	local.saveFile("doc", "old")
	ancestor, unrelated := local.open(parent, "doc", forEditing), local.open(stranger, "doc", forEditing)
	writer := local.open(child, "doc", forRewriting)
	local.write(child, writer, 0, "new")
	require.NoError(f.t, writer.Flush(child, FlushOptions{}))

	assert.Equal(f.t, "new", local.read(parent, ancestor))
	assert.Equal(f.t, "old", local.read(stranger, unrelated))
}

func checkPreview(f *fixture) {
	local, other := f.addHost(), f.addHost()
	writer := local.create(parent, "doc", forEditing)
	reader := local.open(stranger, "doc", forReading)
	local.write(parent, writer, 0, "half")
	assert.Equal(f.t, "half", local.read(stranger, reader))
	assert.Empty(f.t, other.readFile("doc"))

	require.NoError(f.t, reader.Sync(stranger))
	assert.Equal(f.t, "half", other.readFile("doc"))
}

// Each line is one call of two parts.
func checkConcurrentAppends(f *fixture) {
	const lineCount = 50
	partial := AppendOptions{IsPartial: true}
	hosts := []*host{f.addHost(), f.addHost()}
	hosts[0].saveFile("log", "start\n")
	var appenders sync.WaitGroup
	var expected []string
	for index, caller := range []Caller{parent, child, stranger, parent} {
		appender := hosts[index/3].open(caller, "log", forEditing)
		for line := range lineCount {
			expected = append(expected, fmt.Sprintf("%d:%d", index, line))
		}
		appenders.Go(func() {
			for line := range lineCount {
				assert.NoError(f.t, appender.AppendBytes(caller, fmt.Appendf(nil, "%d:", index), partial))
				assert.NoError(f.t, appender.AppendBytes(caller, fmt.Appendf(nil, "%d\n", line), AppendOptions{}))
			}
			assert.NoError(f.t, appender.Flush(caller, FlushOptions{}))
		})
	}
	appenders.Wait()
	assert.ElementsMatch(f.t, append(expected, "start"), strings.Fields(hosts[1].readFile("log")))
}

func checkRandomWrites(f *fixture) {
	seed := rand.Uint64()
	f.t.Log("seed", seed)
	random, local, other := rand.New(rand.NewPCG(seed, 0)), f.addHost(), f.addHost()
	writer := local.create(parent, "doc", forEditing)
	var expected []byte
	for step := range 150 {
		offset, length := random.IntN(6<<20), 1+random.IntN(1<<random.IntN(21))
		switch random.IntN(10) {
		case 0:
			require.NoError(f.t, writer.SetSize(parent, uint64(offset)))
			expected = append(expected, make([]byte, max(0, offset-len(expected)))...)[:offset]
		case 1:
			require.NoError(f.t, writer.StageDraft(parent))
		case 2:
			require.NoError(f.t, writer.PublishDraft(parent))
			require.True(f.t, string(expected) == other.readFile("doc"), "step %d", step)
		default:
			data := bytes.Repeat([]byte{byte(step + 1)}, length)
			require.NoError(f.t, writer.WriteAt(parent, data, uint64(offset)))
			expected = append(expected, make([]byte, max(0, offset+length-len(expected)))...)
			copy(expected[offset:], data)
		}
	}
	require.True(f.t, string(expected) == local.read(parent, writer))
}

func checkRenameSaves(f *fixture) {
	local, other := f.addHost(), f.addHost()
	local.saveFile("doc", "old")
	local.write(parent, local.create(parent, "temporary", forEditing), 0, "new")
	request := &protocol.RenameRequest{Source: local.locate("temporary"), Target: local.locate("doc")}
	_, err := local.RenameEntry(parent, request)
	require.NoError(f.t, err)
	assert.Equal(f.t, "new", other.readFile("doc"))
}

func checkRemovedFile(f *fixture) {
	local := f.addHost()
	local.saveFile("doc", "old")
	writer, follower := local.open(parent, "doc", forEditing), local.open(parent, "doc", forEditing)
	_, err := local.RemoveEntry(parent, &protocol.RemoveRequest{Location: local.locate("doc")})
	require.NoError(f.t, err)
	local.write(parent, writer, 0, "new")
	assert.Equal(f.t, "old", local.read(parent, follower))

	require.NoError(f.t, writer.Sync(parent))
	assert.Equal(f.t, "new", local.read(parent, follower))
	assert.Empty(f.t, local.readCopies())
}

func checkSharedOpens(f *fixture) {
	local, other := f.addHostWith(func(config *Config) { config.SharesOpens = true }), f.addHost()
	other.saveFile("table", "0000")
	reader := local.open(stranger, "table", forReading)
	first, second := local.open(parent, "table", forEditing), local.open(child, "table", forEditing)
	local.write(parent, first, 0, "A")
	local.write(child, second, 3, "B")
	assert.Equal(f.t, first.GetHandleID(), reader.GetHandleID())
	assert.Equal(f.t, "A00B", local.read(stranger, reader))
	assert.Equal(f.t, "0000", other.readFile("table"))

	require.NoError(f.t, reader.Sync(stranger))
	assert.Equal(f.t, "A00B", other.readFile("table"))
}

func checkSharedOpenAfterEdit(f *fixture) {
	local, other := f.addHostWith(func(config *Config) { config.SharesOpens = true }), f.addHost()
	other.saveFile("table", "0000")
	first := local.open(parent, "table", forEditing)
	for _, step := range []struct {
		options  OpenOptions
		expected string
		isShared bool
	}{{forEditing, "E000", true}, {forRewriting, "E", false}} {
		writer := other.open(parent, "table", step.options)
		other.write(parent, writer, 0, "E")
		require.NoError(f.t, writer.Sync(parent))
		opened := local.open(stranger, "table", forEditing)
		assert.Equal(f.t, step.expected, local.read(stranger, opened))
		assert.Equal(f.t, step.isShared, opened.GetHandleID() == first.GetHandleID())
	}
}

// Under strict consistency, the save of the sibling releases the mutex while it waits for the export.
func checkCloseDuringSiblingSave(f *fixture) {
	local := f.addHostWith(func(config *Config) { config.Strict = true })
	forAppending := OpenOptions{Write: true, Append: true}
	other, attemptCount := f.addHost(), 0
	f.waitUntil(func() (wasClosedDuringSave bool) {
		attemptCount++
		name := fmt.Sprint("log", attemptCount) // Only the write to an empty file is one that the sync publishes.
		local.saveFile(name, "")
		syncer := local.open(parent, name, forAppending)
		defer syncer.Close()
		sibling, result := local.open(stranger, name, forAppending), make(chan error, 1)
		defer sibling.Close()
		local.write(stranger, sibling, 0, "x")
		go func() { result <- syncer.Sync(parent) }()
		for !wasClosedDuringSave && len(result) == 0 {
			runtime.Gosched()
			local.mutex.Lock()
			wasClosedDuringSave = sibling.handle.turn.isTaken && sibling.handle.saving.needsExport
			if wasClosedDuringSave {
				sibling.close()
			}
			local.mutex.Unlock()
		}
		require.NoError(f.t, <-result)
		assert.Equal(f.t, "x", other.readFile(name))
		return wasClosedDuringSave
	})
}

// The creator shows the unsaved size of the other handle, but only an fsync through it publishes that.
func checkSaveDuringPreview(f *fixture) {
	local, other := f.addHost(), f.addHost()
	creator := local.create(parent, "doc", forEditing)
	writer := local.open(stranger, "doc", forEditing)
	require.NoError(f.t, writer.SetSize(stranger, 1))
	assert.Equal(f.t, "\x00", local.read(parent, creator))
	require.NoError(f.t, creator.PublishDraft(parent))
	assert.Empty(f.t, other.readFile("doc"))

	local.write(stranger, writer, 0, "new")
	assert.Equal(f.t, "new", local.read(parent, creator))
	require.NoError(f.t, creator.Sync(parent))
	assert.Equal(f.t, "new", other.readFile("doc"))
	assert.Empty(f.t, other.readCopies())
}

func checkSharedLink(f *fixture) {
	local := f.addHostWith(func(config *Config) { config.SharesOpens = true })
	created := local.create(parent, "doc", forEditing)
	local.write(parent, created, 0, "new")
	_, err := local.LinkFile(stranger, &protocol.LinkRequest{File: created.GetFileRef(), Location: local.locate("link")})
	require.NoError(f.t, err)
	assert.Equal(f.t, "new", f.addHost().readFile("link"))
}
