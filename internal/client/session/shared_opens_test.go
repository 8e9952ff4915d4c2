package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
)

func (f *fixture) addSharingHost() *host {
	return f.addHostWith(func(config *Config) { config.SharesOpens = true })
}

func TestSharedOpensKeepWhatBelongsToEachProcess(t *testing.T) {
	runScenarios(t, map[string]func(*fixture){
		"ExpiryFencesTheOpenerOfTheLockedFile": func(f *fixture) {
			h := f.addSharingHost()
			h.saveFile("lock", "")
			h.open(stranger, "lock", forEditing)
			locked := h.open(parent, "lock", forEditing)
			require.NoError(f.t, locked.SetLock(child, makeFlock(parent, model.LockExclusive), blocking))
			h.endLease()
			_, err := h.CreateFile(parent, h.locate("stale"), model.Attributes{}, forEditing)
			require.ErrorIs(f.t, err, remote.ErrLockLost)
			h.saveFile("unrelated", "by the first opener")
		},
		"CloseMakesTheTruncationOfAJoinerDurable": func(f *fixture) {
			h, other := f.addSharingHost(), f.addHost()
			h.saveFile("queue", "entry")
			h.open(stranger, "queue", forEditing)
			require.NoError(f.t, h.open(parent, "queue", forRewriting).Flush(parent, FlushOptions{}))
			h.endLease()
			f.waitUntil(func() bool { return other.readFile("queue") == "" })
		},
		"CloseOfTheFirstOpenerStagesNoTruncationOfAJoiner": func(f *fixture) {
			h := f.addSharingHost()
			h.saveFile("doc", "old")
			idle := h.open(stranger, "doc", forEditing)
			h.open(parent, "doc", forRewriting)
			require.NoError(f.t, idle.Flush(stranger, FlushOptions{}))
			h.mutex.Lock()
			defer h.mutex.Unlock()
			require.False(f.t, idle.handle.IsStaged())
		},
		"RenameSavesOnlyForAWriter": func(f *fixture) {
			h, other := f.addSharingHost(), f.addHost()
			h.saveFile("doc", "AA")
			h.write(parent, h.open(parent, "doc", forEditing), 0, "B")
			_, err := h.RenameEntry(stranger, &protocol.RenameRequest{Source: h.locate("doc"), Target: h.locate("moved")})
			require.NoError(f.t, err)
			require.Equal(f.t, "AA", other.readFile("moved"))
			_, err = h.RenameEntry(parent, &protocol.RenameRequest{Source: h.locate("moved"), Target: h.locate("final")})
			require.NoError(f.t, err)
			require.Equal(f.t, "BA", other.readFile("final"))
		},
	})
}
