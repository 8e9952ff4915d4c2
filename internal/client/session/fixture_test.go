package session

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// These tests use a Session as any front end would, against real gateways and without FUSE.

func TestMain(m *testing.M) { devclustertest.Main(m) }

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 5 * time.Millisecond
)

var (
	forReading   = OpenOptions{}
	forEditing   = OpenOptions{Write: true}
	forRewriting = OpenOptions{Write: true, Truncate: true}

	// The child descends from the parent, and the stranger from neither. The orphan no longer has its parent.
	parent   = Caller{Actor: 1, Task: 1, LockOwner: 1}
	child    = Caller{Actor: 2, Task: 2, LockOwner: 2}
	stranger = Caller{Actor: 3, Task: 3, LockOwner: 3}
	orphan   = Caller{Actor: 4, Task: 4, LockOwner: 4}
)

// fakeFrontEnd knows the callers of the tests.
type fakeFrontEnd struct{ killed sync.Map }

func (*fakeFrontEnd) ListAncestors(id ActorID) []ActorID {
	if id == child.Actor {
		return []ActorID{parent.Actor}
	}
	return nil
}

func (f *fakeFrontEnd) IsKilled(caller Caller) bool {
	_, isKilled := f.killed.Load(caller.Actor)
	return isKilled
}

func (*fakeFrontEnd) MayActFor(id ActorID, claim Claim) bool {
	return id == claim.Opener || (id == child.Actor || id == orphan.Actor) && claim.Opener == parent.Actor
}

func (f *fakeFrontEnd) SelectInheritedClaims(id ActorID, claims []Claim) []Claim {
	return slices.DeleteFunc(claims, func(claim Claim) bool { return !f.MayActFor(id, claim) })
}

func (*fakeFrontEnd) HasDescriptor(id ActorID, _ Claim) bool { return id == child.Actor }
func (*fakeFrontEnd) HasEnded(ActorID) bool                  { return false }
func (*fakeFrontEnd) PrecedesSession(ActorID) bool           { return false }

// fixture is one directory of a cluster.
type fixture struct {
	t         testing.TB
	cluster   *devcluster.Cluster
	directory model.InodeID
}

var hostCount atomic.Int64

func startCluster(t testing.TB) *devcluster.Cluster {
	return devclustertest.Start(t, devcluster.Config{Gateways: 1, Stores: 1})
}

// runScenarios runs each scenario in a directory of its own, on one cluster.
func runScenarios(t *testing.T, scenarios map[string]func(*fixture)) {
	t.Parallel()
	cluster := startCluster(t)
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario(newFixture(t, cluster))
		})
	}
}

func newFixture(t testing.TB, cluster *devcluster.Cluster) *fixture {
	f := &fixture{t: t, cluster: cluster, directory: model.RootDirectory}
	request := &protocol.CreateRequest{
		Location: model.Location{Directory: f.directory, Name: fmt.Sprint("test", hostCount.Add(1))},
		Kind:     model.KindDirectory, Attributes: model.Attributes{Mode: 0o755},
	}
	stat, err := f.addHost().CreateEntry(parent, request)
	require.NoError(t, err)
	f.directory = stat.Inode
	return f
}

// host is a Session whose methods fail the test after an unexpected error.
type host struct {
	*Session
	*fixture
	frontEnd *fakeFrontEnd
	files    []*File
}

func (f *fixture) addHost() *host { return f.addHostWith(func(*Config) {}) }

func (f *fixture) addHostWith(configure func(*Config)) *host {
	name := fmt.Sprint("session", hostCount.Add(1))
	directory := filepath.Join(f.t.TempDir(), name)
	require.NoError(f.t, f.cluster.Authority.IssueDirectory(pki.Identity{Role: pki.RoleHost, Name: name}, directory))
	credentials, err := pki.LoadCredentials(directory)
	require.NoError(f.t, err)
	mux, config := rpc.NewMux(), Config{Config: remote.Config{Timeout: waitTimeout, CacheBytes: 8 << 20}}
	configure(&config)
	router, added := membership.NewRouter(f.cluster.Info.GetGatewayAddresses(), credentials, mux), &host{fixture: f}
	f.t.Cleanup(router.Close)
	added.frontEnd = &fakeFrontEnd{}
	added.Session, err = Connect(f.t.Context(), router, mux, config, added.frontEnd)
	require.NoError(f.t, err)
	f.t.Cleanup(added.closeAndCheckTables)
	return added
}

// closeAndCheckTables also shows, for every scenario, that no table keeps an entry of a closed file.
func (h *host) closeAndCheckTables() {
	for _, opened := range h.files {
		opened.Close()
	}
	assert.EventuallyWithT(h.t, func(t *assert.CollectT) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		counts := []int{
			len(h.inodes), len(h.actors), len(h.tasks), h.holderCount, len(h.dirty), len(h.closing), len(h.unwarned),
			len(h.exclusiveCreators), len(h.orphanedHolders), len(h.lostClaimsByHandle), len(h.jobs),
			h.buffers.allocatedBytes, h.buffers.writtenBytes, h.buffers.baseBytes, h.buffers.owners.Len(),
		}
		assert.Equal(t, make([]int, len(counts)), counts)
	}, waitTimeout, pollInterval)
	h.Close()
}

func (h *host) locate(name string) model.Location {
	return model.Location{Directory: h.directory, Name: name}
}

func (h *host) open(caller Caller, name string, options OpenOptions) *File {
	h.t.Helper()
	entry, err := h.LookupName(h.locate(name), remote.LookupOptions{})
	require.NoError(h.t, err)
	opened, err := h.OpenFile(caller, model.FileRef{Location: h.locate(name), Inode: entry.Stat.Inode}, options)
	require.NoError(h.t, err)
	h.files = append(h.files, opened)
	return opened
}

func (h *host) create(caller Caller, name string, options OpenOptions) *File {
	h.t.Helper()
	created, err := h.CreateFile(caller, h.locate(name), model.Attributes{Mode: 0o644}, options)
	require.NoError(h.t, err)
	h.files = append(h.files, created)
	return created
}

func (h *host) saveFile(name, content string) {
	h.t.Helper()
	created := h.create(stranger, name, forEditing)
	h.write(stranger, created, 0, content)
	require.NoError(h.t, created.PublishDraft(stranger))
	created.Close()
}

func (h *host) write(caller Caller, opened *File, offset uint64, content string) {
	h.t.Helper()
	require.NoError(h.t, opened.WriteAt(caller, []byte(content), offset))
}

func (h *host) read(caller Caller, opened *File) string {
	h.t.Helper()
	require.NoError(h.t, opened.Refresh(caller))
	buffer := make([]byte, opened.GetStat().Size+1)
	byteCount, err := opened.ReadAt(caller, buffer, 0)
	require.NoError(h.t, err)
	return string(buffer[:byteCount])
}

func (h *host) readFile(name string) string {
	h.t.Helper()
	opened := h.open(stranger, name, forReading)
	defer opened.Close()
	return h.read(stranger, opened)
}

// readCopies returns the content of each conflict copy in the directory.
func (h *host) readCopies() (contents []string) {
	h.t.Helper()
	page, err := h.Remote().ReadDirectory(h.t.Context(), &protocol.ReadDirectoryRequest{Directory: h.directory})
	require.NoError(h.t, err)
	for _, entry := range page.Entries {
		if strings.Contains(entry.Name, ".conflict-") {
			contents = append(contents, h.readFile(entry.Name))
		}
	}
	return contents
}

func makeLock(caller Caller, mode model.LockMode) model.Lock {
	return model.Lock{Owner: caller.LockOwner, Mode: mode, End: model.LockEnd}
}

func makeFlock(caller Caller, mode model.LockMode) model.Lock {
	return model.Lock{Owner: caller.LockOwner, Flock: true, Mode: mode, End: model.LockEnd}
}

// blocking makes a lock request wait.
var blocking = LockOptions{Interrupt: make(chan struct{})}

func (h *host) setLock(caller Caller, opened *File, mode model.LockMode) {
	h.t.Helper()
	require.NoError(h.t, opened.SetLock(caller, makeLock(caller, mode), blocking))
}

// endLease ends the lease of h at the gateways, as an expiry does, and waits until h has another.
func (h *host) endLease() {
	h.t.Helper()
	ended := h.Remote().GetLease()
	request := &protocol.LeaseRequest{Epoch: ended.Epoch()}
	_, err := remote.Call(h.t.Context(), h.Remote(), mountrpc.ReleaseLease, request)
	require.NoError(h.t, err)
	h.waitUntil(func() bool { return h.Remote().GetLease() != ended })
}

func (f *fixture) waitUntil(condition func() bool) {
	f.t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for !condition() {
		require.True(f.t, time.Now().Before(deadline), "the condition did not hold within %v", waitTimeout)
		time.Sleep(pollInterval)
	}
}
