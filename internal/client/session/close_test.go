package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
)

func TestCloseDoesNotWaitForItsKillCheck(t *testing.T) {
	t.Parallel()
	h := newFixture(t, startCluster(t)).addHost()
	h.saveFile("doc", "AA")
	edited, answer := h.open(parent, "doc", forEditing), make(chan bool)
	h.write(parent, edited, 0, "B")
	edited.CloseWithKillCheck(func() bool { return <-answer })
	answer <- true
	require.Equal(t, "AA", h.readFile("doc"))
	require.Equal(t, []string{"BA"}, h.readCopies())
}

func TestCloseOfAFencedHandleInspectsOnlyItsOwnClaims(t *testing.T) {
	t.Parallel()
	h := newFixture(t, startCluster(t)).addHost()
	for _, name := range []string{"a", "b", "c"} {
		h.saveFile(name, "")
	}
	var locked *File
	for _, name := range []string{"a", "b", "c"} {
		locked = h.open(parent, name, forEditing)
		h.setLock(parent, locked, model.LockExclusive)
	}
	h.endLease()
	var inspected []*File
	h.mutex.Lock()
	locked.handle.endLostClaims(func(lost *lostClaim) bool {
		inspected = append(inspected, lost.file)
		return false
	})
	h.mutex.Unlock()
	require.Equal(t, []*File{locked}, inspected)
}
