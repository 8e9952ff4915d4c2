package session

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func TestAppends(t *testing.T) {
	runScenarios(t, map[string]func(*fixture){
		"call with a slow buffer stays whole":           checkSlowAppendCall,
		"call that ends early is saved after the probe": checkAbortedAppendCall,
	})
}

func checkSlowAppendCall(f *fixture) {
	local, other := f.addHost(), f.addHost()
	local.saveFile("log", "start,")
	appender, source := local.open(parent, "log", forEditing), local.open(parent, "log", forEditing)
	isProbing, hasEnded := make(chan struct{}), make(chan struct{})
	defer close(hasEnded)
	options := AppendOptions{IsPartial: true, HasKnownLength: true, ProbeEnd: func() {
		close(isProbing)
		<-hasEnded
	}}
	require.NoError(f.t, appender.AppendBytes(parent, []byte("first,"), options))
	<-isProbing
	for _, caller := range []Caller{parent, stranger} { // Either can be in a call whose buffer is a mapping of the file.
		_, err := source.ReadPages(caller, make([]byte, 1), 0)
		require.NoError(f.t, err)
	}

	competitor := other.open(stranger, "log", forEditing)
	require.NoError(f.t, competitor.AppendBytes(stranger, []byte("other,"), AppendOptions{}))
	require.NoError(f.t, competitor.Sync(stranger))
	require.NoError(f.t, appender.AppendBytes(parent, []byte("second"), AppendOptions{}))
	require.NoError(f.t, appender.Sync(parent))
	assert.Equal(f.t, "start,other,first,second", other.readFile("log"))
}

func checkAbortedAppendCall(f *fixture) {
	local, other := f.addHost(), f.addHost()
	local.saveFile("log", "start,")
	options := AppendOptions{IsPartial: true, HasKnownLength: true, ProbeEnd: func() {}}
	require.NoError(f.t, local.open(parent, "log", forEditing).AppendBytes(parent, []byte("first"), options))
	f.waitUntil(func() bool { return other.readFile("log") == "start,first" })
}

// A closed handle keeps its save in the background. The previous revision is no answer meanwhile.
func TestOpenFailsWhileAnEarlierSaveOfItsHostHasNoOutcome(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t))
	local := f.addHost()
	local.saveFile("doc", "old")
	writer := local.open(parent, "doc", forEditing)
	entry, err := local.LookupName(local.locate("doc"), remote.LookupOptions{Open: &remote.OpenIntent{NeedsBytes: true}})
	require.NoError(t, err)
	require.True(t, entry.HasExtents)

	local.mutex.Lock()
	defer local.mutex.Unlock()
	saving := &job{done: make(chan struct{})}
	key := makeSaveKey(writer.handle.inode)
	local.jobs[key] = append(local.jobs[key], saving)
	defer local.removeJob(saving, []jobKey{key})
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	ref := model.FileRef{Location: local.locate("doc"), Inode: entry.Stat.Inode}
	_, err = local.openFile(expired, stranger, ref, &OpenOptions{Entry: &entry})
	assert.Equal(t, status.Unavailable, status.GetCode(err))
	assert.Equal(t, status.Unavailable, status.GetCode(writer.handle.use(expired, parent)))
}
