package mountserver_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/shard/shardtest"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/load"
	"duplexfs.dev/duplexfs/internal/gateway/mountserver"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/resolver"
	"duplexfs.dev/duplexfs/internal/gateway/state"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// fakeSyncer stands for an empty bucket.
type fakeSyncer struct {
	mountserver.Syncer
	isStale   atomic.Bool
	usedNames sync.Map
	checkName atomic.Pointer[func(context.Context) error]
	// admissionCount counts the calls of AdmitExport.
	admissionCount atomic.Int64
}

func (s *fakeSyncer) CheckName(ctx context.Context, _ model.Location) error {
	if checkName := s.checkName.Load(); checkName != nil {
		return (*checkName)(ctx)
	}
	return nil
}

func (*fakeSyncer) RefreshPrefix(context.Context, model.InodeID) error { return nil }
func (*fakeSyncer) Admit(context.Context, statemachine.ShardID) error  { return nil }
func (s *fakeSyncer) AdmitExport(context.Context, statemachine.ShardID, string, model.InodeID, uint64) error {
	s.admissionCount.Add(1)
	return nil
}
func (*fakeSyncer) CheckDirectoryRemoval(context.Context, model.InodeID) error          { return nil }
func (*fakeSyncer) CheckSubdirectoryNames(context.Context, model.InodeID, string) error { return nil }
func (*fakeSyncer) CheckDirectoryName(context.Context, model.Location) error            { return nil }
func (s *fakeSyncer) NeedsCheck(model.Location) bool                                    { return s.isStale.Load() }

func (*fakeSyncer) CheckNameLength(string, model.Kind) error { return nil }

func (s *fakeSyncer) NoteOverdue(location model.Location, _ time.Duration) {
	s.NoteOpen(location, false)
}

func (s *fakeSyncer) NoteFile(location model.Location) { s.NoteOpen(location, false) }

func (s *fakeSyncer) NoteImportedListing(directory model.InodeID) { s.NoteListing(directory) }

func (s *fakeSyncer) NoteListing(directory model.InodeID) {
	s.NoteOpen(model.Location{Directory: directory}, false)
}

func (s *fakeSyncer) NoteOpen(location model.Location, _ bool) { s.usedNames.Store(location, true) }

// fixture is one host of a cluster in this process.
type fixture struct {
	t        *testing.T
	cluster  *shardtest.Cluster
	syncer   *fakeSyncer
	router   *membership.Router
	epoch    model.LeaseEpoch
	sequence uint64
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{t: t, syncer: &fakeSyncer{}}
	f.cluster = shardtest.Start(t, shardtest.Options{NodeCount: 1, Register: state.Register,
		Setup: func(node *shard.Node) func(context.Context) {
			mountserver.Register(mountserver.Config{
				Node: node, Syncer: f.syncer, Resolver: resolver.New(node), Load: &load.Meter{},
				Root: namespace.RootSettings{KeyLimit: 1024}, LeaseDuration: time.Hour, PinInterval: time.Hour,
			})
			return nil
		}})
	f.router = f.cluster.NewRouter(pki.Identity{Role: pki.RoleHost, Name: "host"}, nil)
	f.epoch = mustCall(f, mountrpc.AcquireLease, &protocol.AcquireLeaseRequest{Shard: 1}).Epoch
	return f
}

func tryCall[Request, Response any](
	f *fixture, method rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	return membership.CallShard(f.t.Context(), f.router, 1, method, request)
}

func mustCall[Request, Response any](f *fixture, method rpc.Method[Request, Response], request *Request) *Response {
	response, err := tryCall(f, method, request)
	require.NoError(f.t, err)
	return response
}

func (f *fixture) newID() model.RequestID {
	f.sequence++
	return model.RequestID{Epoch: f.epoch, Sequence: f.sequence}
}

func (f *fixture) createEntry(location model.Location, kind model.Kind) model.InodeID {
	return mustCall(f, mountrpc.Create, &protocol.CreateRequest{
		ID: f.newID(), Location: location, Kind: kind, Exclusive: true,
	}).Snapshot.Stat.Inode
}

// createFile returns the location of a FIFO, which needs no save, in a new directory.
func (f *fixture) createFile() model.Location {
	directory := f.createEntry(model.Location{
		Directory: model.RootDirectory, Name: fmt.Sprint(f.sequence),
	}, model.KindDirectory)
	location := model.Location{Directory: directory, Name: "file"}
	f.createEntry(location, model.KindFIFO)
	return location
}

func (f *fixture) leasePage(directory model.InodeID) *protocol.Page {
	return mustCall(f, mountrpc.LeasePage, &protocol.PageRequest{
		Shard: directory.Home(), Directory: directory, Limit: 10, Duration: statemachine.MaxReadLease,
	})
}

func TestNobodyLearnsOfARenameBeforeThePageExpires(t *testing.T) {
	f := newFixture(t)
	for round := range 24 { // within one shard and between shards
		source, target := f.createFile(), model.Location{Directory: f.createFile().Directory, Name: "renamed"}
		expiry := time.Now().Add(statemachine.MaxReadLease)
		require.NotZero(t, f.leasePage([]model.Location{source, target}[round%2].Directory).Lease)
		var writer sync.WaitGroup
		writer.Go(func() {
			_, err := tryCall(f, mountrpc.Rename, &protocol.RenameRequest{ID: f.newID(), Source: source, Target: target})
			assert.NoError(t, err)
			assert.Positive(t, time.Since(expiry), "the rename returned during the lease")
		})
		for mustCall(f, mountrpc.Lookup, &protocol.LookupRequest{
			Location: []model.Location{source, target}[round/2%2],
		}).Found == (round/2%2 == 0) {
			time.Sleep(time.Millisecond)
		}
		assert.Positive(t, time.Since(expiry), "a lookup revealed the rename during the lease")
		writer.Wait()
	}
}

func TestStaleFeedRefusesPagesAndRenewals(t *testing.T) {
	f := newFixture(t)
	directory := f.createFile().Directory
	renewal := &dirlease.RenewalRequest{Renewals: []dirlease.Renewal{{Shard: directory.Home()}, {Shard: 1000}}}
	grants := mustCall(f, mountrpc.RenewDirectories, renewal).Grants
	require.NotNil(t, grants[0])
	require.Nil(t, grants[1])
	require.Len(t, f.leasePage(directory).Entries, 1)

	f.syncer.isStale.Store(true)
	require.Nil(t, mustCall(f, mountrpc.RenewDirectories, renewal).Grants[0])
	require.Zero(t, f.leasePage(directory).Lease)
}

func TestReportOfUsedNamesSchedulesChecksOnlyInsideThePrefix(t *testing.T) {
	f := newFixture(t)
	directory := f.createFile().Directory
	report := &protocol.UsedNames{
		Locations: []model.Location{{Directory: directory}, {Directory: directory, Name: "absent"}},
	}
	restricted := &fixture{
		t: t, router: f.cluster.NewRouter(pki.Identity{Role: pki.RoleHost, Name: "other", Prefix: "other/"}, nil),
	}
	require.Empty(t, restricted.leasePage(directory).Entries)
	for _, reporter := range []*fixture{restricted, f} {
		mustCall(reporter, mountrpc.ReportUsedNames, report)
		for _, location := range report.Locations {
			_, isScheduled := f.syncer.usedNames.Load(location)
			require.Equal(t, reporter == f, isScheduled)
		}
	}
}

func TestPageOfWholeDirectorySchedulesItsCheck(t *testing.T) {
	f := newFixture(t)
	directory := f.createFile().Directory
	require.True(t, f.leasePage(directory).IsExhaustive)
	_, isScheduled := f.syncer.usedNames.Load(model.Location{Directory: directory})
	require.True(t, isScheduled)
}

func TestPartialPageSchedulesTheCheckOfItsDirectory(t *testing.T) {
	f := newFixture(t)
	file := f.createFile()
	request := &protocol.PageRequest{
		Shard: file.Directory.Home(), Directory: file.Directory, Start: file.Name, Limit: 10,
		Duration: statemachine.MaxReadLease,
	}
	require.NotZero(t, mustCall(f, mountrpc.LeasePage, request).Lease.ID)
	_, isScheduled := f.syncer.usedNames.Load(model.Location{Directory: file.Directory})
	require.True(t, isScheduled)
}

func TestRequestsBeyondThePageLimitsAreRefused(t *testing.T) {
	f := newFixture(t)
	_, lengthErr := tryCall(f, mountrpc.LeasePage, &protocol.PageRequest{
		Shard: 1, Limit: protocol.MaxLeasedEntryCount + 1,
	})
	_, durationErr := tryCall(f, mountrpc.LeasePage, &protocol.PageRequest{Shard: 1, Duration: time.Second})
	_, reportErr := tryCall(f, mountrpc.ReportUsedNames, &protocol.UsedNames{
		Locations: make([]model.Location, protocol.MaxUsedNameCount+1),
	})
	_, directoryErr := tryCall(f, mountrpc.ReportUsedNames, &protocol.UsedNames{Locations: make([]model.Location, 1)})
	_, renewalErr := tryCall(f, mountrpc.RenewDirectories, &dirlease.RenewalRequest{Renewals: make([]dirlease.Renewal, 5)})
	for _, err := range []error{lengthErr, durationErr, reportErr, directoryErr, renewalErr} {
		require.Equal(t, status.InvalidArgument, status.GetCode(err), "%v", err)
	}
}

func TestRemovalReleasesOnePageAndLeasesTheNext(t *testing.T) {
	f := newFixture(t)
	directory := f.createFile().Directory
	locations := []model.Location{{Directory: directory, Name: "a"}, {Directory: directory, Name: "b"}}
	for _, location := range locations {
		f.createEntry(location, model.KindFIFO)
	}
	page := f.leasePage(directory)
	for _, location := range locations {
		expected := page.Entries[1:]
		page = mustCall(f, mountrpc.MutateWithPage, &protocol.MutationWithPage{
			Release: page.Lease, Removal: &protocol.RemoveRequest{ID: f.newID(), Location: location},
			Page: protocol.PageRequest{Directory: directory, Limit: 10, Duration: statemachine.MaxReadLease},
		}).Page
		require.Equal(t, expected, page.Entries)
	}
}

func (*fakeSyncer) ReadRootPermissions(context.Context) (*model.Attributes, error) { return nil, nil }

func (*fakeSyncer) CheckTarget(context.Context, engine.Target) *namespace.TargetCheck { return nil }

func (*fakeSyncer) GetStoreTime() time.Time { return time.Now() }

func (*fakeSyncer) CheckRenameSource(context.Context, model.Location) (int64, bool, func(context.Context, bool)) {
	return 0, false, func(context.Context, bool) {}
}

func TestPageOfOneNameCoversAndChecksOnlyThatName(t *testing.T) {
	f := newFixture(t)
	directory := f.createFile().Directory
	for name, entryCount := range map[string]int{"absent": 0, "file": 1} {
		page := mustCall(f, mountrpc.LeasePage, &protocol.PageRequest{
			Shard: directory.Home(), Directory: directory, Start: name, Limit: 1, Duration: statemachine.MaxReadLease,
		})
		require.NotZero(t, page.Lease.ID)
		require.Len(t, page.Entries, entryCount)
		require.True(t, page.IsExhaustive && page.More)
		require.Equal(t, name+"\x00", page.Next)
		_, isScheduled := f.syncer.usedNames.Load(model.Location{Directory: directory, Name: name})
		require.True(t, isScheduled)
	}
	_, isScheduled := f.syncer.usedNames.Load(model.Location{Directory: directory})
	require.False(t, isScheduled)
}

func (s *fakeSyncer) IsShardStale(statemachine.ShardID) bool { return s.isStale.Load() }
