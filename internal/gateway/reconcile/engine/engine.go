package engine

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

// Store is the bucket. Its methods and errors are those of bucket.Client and content.Service.
type Store interface {
	Head(ctx context.Context, key string, version model.VersionID) (*bucket.Object, error)
	HeadNewest(ctx context.Context, key string) (bucket.NewestVersion, error)
	ConfirmObject(ctx context.Context, object *bucket.Object) error
	ReadRange(ctx context.Context, source *model.ObjectRef, offset uint64, destination []byte) error
	ScanHistory(ctx context.Context, key string, visit func(*bucket.Version) bool) error
	List(ctx context.Context, query bucket.ListRequest) (*bucket.Page, error)
	ListVersions(ctx context.Context, query bucket.VersionsRequest) (*bucket.Page, error)
	ScanUploads(ctx context.Context, visit func(key string) error) error
	GetTime() time.Time
	RanksUploadsByStart() bool
	CanReorderWrites() bool
	ListsVersionsByStart() (bool, error)
	IfMatchNeedsObject() bool
	HasConditionalDelete() bool
	Upload(ctx context.Context, upload *content.Upload) (model.ObjectRef, error)
	Delete(ctx context.Context, key string, condition bucket.Condition) (model.VersionID, error)
}

// Resolver is implemented by resolver.Resolver.
type Resolver interface {
	Resolve(ctx context.Context, prefix string) (directory model.InodeID, depth int, err error)
}

// Clock has the functions of package clock.
type Clock interface {
	Now() time.Duration
	Sleep(ctx context.Context, duration time.Duration) error
}

// Engine holds what the procedures use. It is safe for concurrent use, but the caller must
// serialize the procedures that take a Key, for each key.
type Engine struct {
	// Caller must be bound to the term of a key's shard for the procedures that take a Key.
	Caller     statemachine.Caller
	Store      Store
	Pointers   PointerStore
	Resolver   Resolver
	Clock      Clock
	Defaults   Defaults
	RaceWindow RaceWindow
	// Term is the one that Caller is bound to, or 0. TermStart is a time of Clock after its beginning.
	Term      uint64
	TermStart time.Duration
	// Permissions is nil in a simulation without permissions. It needs LookupName.
	Permissions PermissionStore
	// LookupName, if not nil, finds the directories whose permissions replace Defaults.
	LookupName NameLookup
	// ApplyTransition runs keytable.Apply through Caller, possibly in a batch. An Outcome holds in any
	// term, so it may go to a later leader, which then need not wait for bucket.WriteLifetime.
	ApplyTransition func(context.Context, keytable.Transition) (bool, error)
	// ReadMovedSource runs ReadMovedSources for one key, possibly in a batch.
	ReadMovedSource func(ctx context.Context, key string) (*namespace.ExportSource, error)
	// MarkerTimeout is how long an export holds its worker for a pending marker, before it fails.
	MarkerTimeout time.Duration
	// AdmitWrite, if not nil, precedes the intent of each write. size is 0 for a delete. ExportKey
	// returns its error, and the key stays marked.
	AdmitWrite func(key string, size uint64) error
	// OrderWrites orders two writes by the boot clocks of their shards.
	OrderWrites func(context.Context, *namespace.WritePair) (*namespace.WriteOrder, error)
	// ImportKeys serves the procedures that file operations wait for.
	ImportKeys Importer
	// QueueImport starts the import of a key in the background, which repeats it until it succeeds.
	QueueImport func(KeyHints)
	// PrefetchSuccessor, if not nil, is that of content.Service.
	PrefetchSuccessor func(previous, next *model.ObjectRef)
	// PrefetchForReader, if not nil, is that of content.Service.
	PrefetchForReader func(context.Context, *model.ObjectRef)
	// HasCreatedVersion, if not nil, reports whether the reply to a write of this process has named version.
	HasCreatedVersion func(key string, version model.VersionID) bool
	// RecordDeletedMarker, if not nil, is that of bucket.Client.
	RecordDeletedMarker func(ctx context.Context, key string, getPermissions func() (model.Attributes, error)) error
	// FormerOwner may be nil.
	FormerOwner FormerOwner
	// GetFormerWriteBound, if not nil, returns bucket.Ownership.FormerWriteBound.
	GetFormerWriteBound func() time.Time
	// GenerateNonce returns a number that no other export has used.
	GenerateNonce func() uint64
	// CoveredPrefixes, if not nil, remembers prefixes whose events are imported.
	CoveredPrefixes *otter.Cache[string, struct{}]
	// SkippedDeletes belongs to Term.
	SkippedDeletes *SkippedDeletes
	// RecordHandled, if not nil, receives the versions of key whose events have had their effect, whether or not they
	// have arrived.
	RecordHandled func(key string, versions ...model.VersionID)
	// ComparedDirectories may be nil.
	ComparedDirectories *ComparedDirectories
	// UsedNames may be nil.
	UsedNames UsedNames

	exportMetadata *otter.Cache[versionKey, exportMetadata]
	// storedHistories has the results of readStoredHistory.
	storedHistories *otter.Cache[storedHistoryKey, permissionHistory]
	// successors has the version directly above another.
	successors *otter.Cache[versionKey, model.VersionID]
	// IsSequential keeps every request on the calling goroutine, for deterministic simulation.
	IsSequential bool
}

// Key is the leader's volatile state of one key.
type Key struct {
	Name string
	// SettleTime is when the key stops waiting for a write with an unknown outcome. It starts as the
	// beginning of the term plus bucket.WriteLifetime. The next Key of Name in the term must have it too.
	SettleTime time.Duration
	// IsAwaited means that a file operation waits for the running procedure.
	IsAwaited bool
	skipped   skippedVersions
	// refusedNonce is that of the last intent whose write the store refused.
	refusedNonce uint64
	// auditDeadline, if not 0, is when audits stop waiting for metadata that the store withholds.
	auditDeadline time.Duration
	marker        markerExport
}

// ErrWritePending means that the key waits for the outcome of a write, so nothing else may happen to it.
var ErrWritePending = status.Errorf(status.Unavailable, "the outcome of a write to the bucket is not known yet")

// refusalError is the bucket.Object.Refusal of a version whose metadata a procedure needs.
type refusalError struct{ error }

func (e refusalError) Unwrap() error { return e.error }

// errChanged means that a concurrent command invalidated a step.
var errChanged = status.Errorf(status.Stale, "the key or its directory changed during reconciliation")

const (
	maxAttemptCount    = 8
	resolveConcurrency = 32
	renamePollInterval = 10 * time.Millisecond
)

// IsReserved reports whether key is excluded from the namespace. The empty key is the root's marker.
func IsReserved(key string) bool { return key == "" || strings.HasPrefix(key, bucket.ReservedPrefix) }

// repeatWhileStale runs step again, a few times, while it fails with status.Stale.
func (e *Engine) repeatWhileStale(ctx context.Context, step func() error) error {
	for attempt := 1; ; attempt++ {
		err := step()
		if !status.Is(err, status.Stale) {
			return err
		}
		if attempt == maxAttemptCount {
			return status.Errorf(status.Unavailable, "%d attempts failed: %v", attempt, err)
		}
		if attempt > 1 {
			if err := e.Clock.Sleep(ctx, time.Millisecond<<attempt); err != nil {
				return err
			}
		}
	}
}

// keyState is a key's record as of one read.
type keyState struct {
	*Key
	*keytable.RecordReply
	// listedHistory is the Hints.History of an import.
	listedHistory []ListedVersion
	// announced is its Hints.Created.
	announced []model.VersionID
	// history is the result of readHistoryToCurrent, or nil.
	history []historyItem
	// current is the changed current version that this attempt to import has found, or nil.
	current *bucket.Object
	// formerObject is what this attempt to export a moved file has found at its former key, or nil.
	formerObject *bucket.Object
}

// guardTransition makes transition apply only to the record that was read.
func (s keyState) guardTransition(transition keytable.Transition) keytable.Transition {
	transition.Key, transition.Sequence, transition.Generation = s.Name, s.Record.Sequence, s.Generation
	return transition
}

func (e *Engine) getRecord(ctx context.Context, key string) (*keytable.RecordReply, error) {
	return keytable.GetRecord.Call(ctx, e.Caller, keytable.GetShard(key, e.Caller.ShardCount()),
		&keytable.KeyQuery{Key: key})
}

// readSettledState returns the record of key once it has no intent.
func (e *Engine) readSettledState(ctx context.Context, key *Key) (keyState, error) {
	for {
		reply, err := e.getRecord(ctx, key.Name)
		state := keyState{Key: key, RecordReply: reply}
		if err != nil || reply.Record.Intent == nil {
			return state, err
		}
		if err := e.resolveIntent(ctx, state); err != nil {
			return state, err
		}
	}
}

// advanceRecord applies transition to the record of state, or fails with errChanged.
func (e *Engine) advanceRecord(ctx context.Context, state keyState, transition keytable.Transition) error {
	isApplied, err := e.ApplyTransition(ctx, state.guardTransition(transition))
	if err == nil && !isApplied {
		return errChanged
	}
	return err
}

// headObject returns nil for a version that does not exist. It fails if the store withholds the metadata.
func (e *Engine) headObject(ctx context.Context, key string, version model.VersionID) (*bucket.Object, error) {
	object, err := e.headListedObject(ctx, key, version)
	if object != nil && object.Refusal != nil {
		return nil, refusalError{object.Refusal}
	}
	return object, err
}

// headListedObject is headObject for a caller that handles bucket.Object.Refusal, or needs no metadata.
func (e *Engine) headListedObject(ctx context.Context, key string, version model.VersionID) (*bucket.Object, error) {
	object, err := e.Store.Head(ctx, key, version)
	if status.Is(err, status.NotFound) {
		return nil, nil
	}
	return object, err
}

func getVersionID(object *bucket.Object) model.VersionID {
	if object == nil {
		return ""
	}
	return object.Version
}

// isVersion reports whether object is version. An absent object, which is nil, equals a version without an id.
func isVersion(object *bucket.Object, version *model.ObjectRef) bool {
	if object == nil {
		return version.Version == ""
	}
	return bucket.IsSameVersion(&object.ObjectRef, version)
}

func (e *Engine) limitConcurrency(limit int) int {
	if e.IsSequential {
		return 1
	}
	return limit
}

// runConcurrently calls run for each index below count, up to limit at a time, and returns the first error.
func (e *Engine) runConcurrently(ctx context.Context, count, limit int, run func(context.Context, int) error) error {
	if count == 1 {
		return run(ctx, 0)
	}
	var startedCount atomic.Int64
	return runGroup(ctx, func(ctx context.Context, group *errgroup.Group) error {
		work := func() error {
			for index := int(startedCount.Add(1)) - 1; index < count; index = int(startedCount.Add(1)) - 1 {
				if err := run(ctx, index); err != nil {
					return err
				}
			}
			return nil
		}
		for range e.limitConcurrency(min(count, limit)) - 1 {
			group.Go(func() error {
				workqueue.GrowStack()
				return work()
			})
		}
		return work()
	})
}

// runGroup calls run and waits for the workers that it starts. The first failure cancels the others.
func runGroup(ctx context.Context, run func(context.Context, *errgroup.Group) error) error {
	group, ctx := errgroup.WithContext(ctx)
	if err := run(ctx, group); err != nil {
		group.Go(func() error { return err })
	}
	return group.Wait()
}
