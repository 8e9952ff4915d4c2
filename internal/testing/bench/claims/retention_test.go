package claims

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestMain(m *testing.M) { devclustertest.Main(m) }

func TestUnreadFileThatWasUnlinkedNeedsAVersionOrARetainedCopy(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	objects, err := bench.OpenObjects(t.Context(), &cluster.Info)
	require.NoError(t, err)
	defer objects.Close()
	g := &generator{
		history: newHistory(1<<runIDShift, 1, 1), results: newResults(newTestConfig()),
		directories: []string{intakeDirectory},
	}
	e := &execution{generator: g, ctx: t.Context(), objects: objects}
	putDocument := func(key string, sequence uint64) {
		header := simdata.Header{Writer: g.history.writer, Sequence: sequence}
		_, err := objects.PutObject(t.Context(), key, simdata.NewDocument(header, 100))
		require.NoError(t, err)
	}
	makeFile := func(number uint32) newFile {
		return newFile{number: number, sequence: number, mountHash: hashMount("h0")}
	}
	getRetainedKey := func(number uint32) string {
		return keymap.MakeRetainedKeys(g.getNewFileKey(makeFile(number)), keymap.MaxKeyBytes).FormatKey(0, "h0", 1)
	}
	putDocument(g.getNewFileKey(makeFile(1)), 1)
	require.NoError(t, objects.DeleteObject(t.Context(), g.getNewFileKey(makeFile(1))))
	putDocument(getRetainedKey(2), 2)
	putDocument(getRetainedKey(3), 2)
	for number := range uint32(4) {
		g.unreadRemovals.recordUnlink(makeFile(number+1), "h1")
	}
	g.unreadRemovals.recordUnlink(makeFile(5), "h0")
	checks := g.listRemovalChecks()
	require.Len(t, checks, 4)
	require.NoError(t, checks[0].compare(e))
	require.NoError(t, checks[1].compare(e))
	require.ErrorContains(t, checks[2].compare(e), "expected sequence 3")
	require.ErrorContains(t, checks[3].compare(e), "no version or retained copy")
}
