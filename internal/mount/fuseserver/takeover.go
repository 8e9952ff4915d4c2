package fuseserver

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/mount/fusedev"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/objectgraph"
)

// A takeover lets the running requests finish, locks everything, and copies the objects of the mount. See
// journal/decisions/mount-takeover.md.

const (
	// drainTimeout is the longest time for which new requests wait while earlier ones finish.
	drainTimeout = 600 * time.Millisecond
	// drainInterval is also the time within which a goroutine that a finished request has started shows its work.
	drainInterval = 2 * time.Millisecond
	// A suspended mount renews no lock, so its successor gets only this fraction of the lease to read the state.
	transfersPerLease = 4
)

//go:embed takeover_fields.txt
var takeoverFields string

var takeoverSchema = &objectgraph.Schema{
	Declarations: takeoverFields,
	TuplePackages: []string{
		"duplexfs.dev/duplexfs/internal/api/model", "duplexfs.dev/duplexfs/internal/api/protocol",
		"duplexfs.dev/duplexfs/internal/cluster/chunkref",
	},
	Sentinels: map[string]error{
		"edit_lost": handle.ErrEditLost, "fenced": remote.ErrFenced, "lock_lost": remote.ErrLockLost,
	},
}

// mountState is the root of the object graph. Each object that the successor has already is reached first from here.
type mountState struct {
	Mount
	host        session.State
	copiedBytes *atomic.Int64

	device   fusedev.State
	registry caller.RegistryState
	// recency has the nodes of nodeTable.recency. The maps are those of directoryBindings.
	recency         []*node
	nodeByDirectory map[model.InodeID]uint64
	directoryByNode map[uint64]model.InodeID
}

// Suspend implements takeover.Mount.
func (m *Mount) Suspend(ctx context.Context, transfer func(objectgraph.Graph, time.Duration) error) error {
	s := m.server
	return s.device.Suspend(ctx, func(readPending func()) error {
		startTime := clock.Now()
		for wasIdle := false; ; time.Sleep(drainInterval) {
			device, err := s.device.GetState()
			if err == nil && wasIdle {
				err = m.transferState(device, startTime, transfer)
			} else if err == nil {
				wasIdle = true
				continue
			}
			if !errors.Is(err, objectgraph.ErrBusy) || clock.Now()-startTime > drainTimeout {
				return err
			}
			wasIdle = false
			if s.needsMoreRequests() {
				readPending()
			}
		}
	})
}

// needsMoreRequests reports whether the running work can be waiting for a request that is still in the kernel.
func (s *server) needsMoreRequests() bool {
	for range sizeProbes.Range {
		return true
	}
	return s.session.ProbeSplitAppends() || s.device.HasOwnCall()
}

// transferState leaves all mutexes locked if it returns nil. The requests have been waiting since startTime.
func (m *Mount) transferState(
	device fusedev.State, startTime time.Duration, transfer func(objectgraph.Graph, time.Duration) error,
) (err error) {
	s, drainTime := m.server, clock.Now()-startTime
	resumeAfterFailure := func(resume func()) {
		if err != nil {
			resume()
		}
	}
	s.mutex.Lock()
	defer resumeAfterFailure(s.mutex.Unlock)
	host, resumeHost, err := s.session.Suspend(len(device.Requests))
	if err != nil {
		return err
	}
	defer resumeAfterFailure(resumeHost)
	state := &mountState{Mount: *m, host: host, device: device, registry: m.claims.shared.GetState()}
	err = state.addNodes(s)
	if err != nil {
		return err
	}
	previousPercent := debug.SetGCPercent(-1) // A collection would lengthen the pause.
	defer resumeAfterFailure(func() { debug.SetGCPercent(previousPercent) })
	graph, unlock, err := takeoverSchema.Encode(state)
	defer resumeAfterFailure(unlock)
	if err == nil {
		err = transfer(graph, s.remote.GetLease().GetDuration()/transfersPerLease)
	}
	if err == nil {
		slog.Info("the state was transferred", "bytes", graph.CountBytes(), "nodes", len(s.nodes),
			"open_files", len(s.descriptions), "drain", drainTime, "pause", clock.Now()-startTime)
	}
	return err
}

// addNodes fails with objectgraph.ErrBusy if a notification about a file is due. It requires s.mutex.
func (t *mountState) addNodes(s *server) error {
	t.copiedBytes = &s.copiedBytes
	for element := s.recency.Front(); element != nil; element = element.Next() {
		next := element.Value.(*node)
		if int(next.useCount) != len(next.descriptions) || next.pages.copies.isDroppingPage() {
			return fmt.Errorf("%w: the kernel's cache of %q is being updated", objectgraph.ErrBusy, next.location.Name)
		}
		t.recency = append(t.recency, next)
	}
	t.nodeByDirectory, t.directoryByNode = map[model.InodeID]uint64{}, map[uint64]model.InodeID{}
	for directory, id := range s.nodeByDirectory.Range {
		t.nodeByDirectory[directory.(model.InodeID)] = id.(uint64)
	}
	for id, directory := range s.directoryByNode.Range {
		t.directoryByNode[id.(uint64)] = directory.(model.InodeID)
	}
	return nil
}

// isDroppingPage reports whether a call of startPageDrop has yet to take effect.
func (c *pageCopies) isDroppingPage() bool {
	if c == nil || c.lastDrop.Load() == nil {
		return false
	}
	select {
	case <-*c.lastDrop.Load():
		return false
	default:
		return true
	}
}

// Restore gives m the state and the device of the mount on directory. That has no effect before resume, which must
// follow the commit of the takeover, and precede the Start of the session.
func (m *Mount) Restore(directory string, options fusedev.Options, graph objectgraph.Graph) (resume func(), err error) {
	s := m.server
	state := &mountState{Mount: *m, host: s.session.NewState(), copiedBytes: &s.copiedBytes}
	err = takeoverSchema.Decode(graph, state)
	if err == nil {
		err = m.claims.shared.Restore(state.registry)
	}
	if err != nil {
		return nil, err
	}
	for _, next := range state.recency {
		next.element = s.recency.PushBack(next)
	}
	for directory, id := range state.nodeByDirectory {
		s.nodeByDirectory.Store(directory, id)
	}
	for id, directory := range state.directoryByNode {
		s.directoryByNode.Store(id, directory)
	}
	for _, opened := range s.descriptions {
		opened.file.SetChangeObserver(s.newOpenOptions(opened).OnChange)
	}
	s.device, err = fusedev.Restore(directory, &state.device, options)
	return func() {
		state.host.Restore()
		s.isScanningStores = true
		go s.scanStores() // ends with the last of s.pageCachers
	}, err
}
