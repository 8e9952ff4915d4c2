package engine_test

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"runtime/debug"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	shardCount   = 3
	maxStepCount = 20_000
	startUptime  = time.Second
)

var (
	registry   = newRegistry()
	background = context.Background()
	errDeposed = status.Errorf(status.NotLeader, "the term has ended")
)

func newRegistry() *statemachine.Registry {
	registry := statemachine.NewRegistry()
	state.Register(registry)
	keytable.RegisterRecovery(registry)
	return registry
}

// chooser makes the nondeterministic decisions of a simulation. 0 is always the default.
type chooser interface {
	chooseAction(count int) int
	// chooseFault is told whether the fault is possible at every step.
	chooseFault(count int, isFrequent bool) int
}

type defaultChooser struct{}

func (defaultChooser) chooseAction(int) int      { return 0 }
func (defaultChooser) chooseFault(int, bool) int { return 0 }

// world runs the real state machines and procedures against a model of the bucket. Each procedure is
// a coroutine that yields at every request, and the chooser decides what runs next.
type world struct {
	chooser      chooser
	simulator    *statemachine.Simulator
	bucket       *modelBucket
	oracle       *oracle
	now          time.Duration
	nonce        uint64
	requestID    model.RequestID
	deleteNonces map[uint64]bool

	actors  []*actor
	running *actor
	leaders [shardCount + 1]*leader
	events  []engine.KeyHints
	// handledVersions has the results of engine.Engine.RecordHandled.
	handledVersions []model.ObjectRef
	// program holds the user operations that have not started. With usersFirst they start as early as
	// possible by default, and otherwise only after convergence.
	program    []operation
	usersFirst bool
	settings
	// holder is the handle that has a lock, or nil.
	holder *lockHolder
	// hasBeenIdle says whether all work has been done at some time since tombstones were last reclaimed.
	hasBeenIdle bool
	// stateVersion counts the commands, so that a blocked actor retries only after a change.
	stateVersion   int
	hasWalks       bool
	hasEmptyChecks bool
	pointers       pointerSet
	permissions    *modelPermissions
	needsScan      bool
	// failureEndTime is when settings.failingKey accepts writes again.
	failureEndTime time.Duration

	// evictor is nil unless rows are evicted between the steps.
	evictor *evictor

	isTracing bool
	trace     []string
	violation error
}

type actor struct {
	name           string
	resume         func() (struct{}, bool)
	stop           func()
	yield          func(struct{}) bool
	blockedVersion int
	isUser         bool
	// isDeposed is set for the worker of a key, and reports whether its term has ended.
	isDeposed func() bool
}

// leader is the volatile state of one term of one shard.
type leader struct {
	engine     *engine.Engine
	settleTime time.Duration
	tasks      map[string]*task
	// reportsOutcomes says whether the leader still reaches the shard after it is deposed.
	reportsOutcomes bool
}

type task struct {
	key         engine.Key
	hints       engine.Hints
	needsExport bool
	isRunning   bool
	retryTime   time.Duration
}

// settings are those of the gateways.
type settings struct {
	// hasUsedNames gives each engine a modelUsedNames.
	hasUsedNames bool
	// trustsEvents imports new keys from their events, as a gateway does beyond its eager import rate.
	trustsEvents bool
	// lacksDeleteBound selects the rules of cluster version 4 for that.
	lacksDeleteBound bool
	raceWindow       engine.RaceWindow
	// forgetsVersions makes each gateway lack the versions that it has written or imported, as after a restart.
	forgetsVersions bool
	// exportsInParts makes the export of each file a multipart upload.
	exportsInParts bool
	// hasPermissions makes objects state permissions, and keys inherit them. See permissions_test.go.
	hasPermissions bool
	// failingKey, if not empty, refuses the gateway's writes for failureDuration.
	failingKey string
	// checksNames makes creates, links and renames check the bucket first, as if no check timed out.
	checksNames bool
	// hasSequentialUsers makes an object client wait for the running file operation.
	hasSequentialUsers bool
}

func newWorld(settings settings) *world {
	w := &world{
		chooser: defaultChooser{}, simulator: statemachine.NewSimulator(registry, shardCount), now: startUptime,
		settings: settings, pointers: pointerSet{},
	}
	w.bucket, w.oracle, w.deleteNonces = newModelBucket(w), newOracle(w), map[uint64]bool{}
	w.permissions = newModelPermissions(w)
	root := &namespace.RootSettings{KeyLimit: keymap.MaxKeyBytes}
	if w.hasPermissions {
		root.Attributes = publicDefaults.Directory
	}
	mustCall(w, namespace.CreateRoot.Operation, model.RootDirectory.Home(), root)
	w.requestID.Epoch = mustCall(w, namespace.AcquireLease.Operation, 1, &namespace.LeaseRecord{Host: hostName}).Epoch
	for shard := range listShards() {
		mustCall(w, namespace.StartRounds.Operation, shard, &wire.Empty{})
		w.electLeader(shard)
	}
	w.simulator.DeliverAll()
	return w
}

func listShards() iter.Seq[statemachine.ShardID] {
	return slices.Values([]statemachine.ShardID{1, 2, 3})
}

func mustCall[Request, Response any](
	w *world, operation statemachine.Operation[Request, Response], shard statemachine.ShardID, request *Request,
) *Response {
	response, err := operation.Call(background, w.simulator, shard, request)
	if err != nil {
		panic(fmt.Sprintf("%s: %v", operation.Name, err))
	}
	return response
}

func (w *world) logStep(format string, arguments ...any) {
	if w.isTracing {
		w.trace = append(w.trace, fmt.Sprintf(format, arguments...))
	}
}

func (w *world) reportViolation(format string, arguments ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf(format, arguments...)
	}
}

// caller implements statemachine.Caller. If leader is set, calls to shard fail once it is deposed.
type caller struct {
	*world
	shard  statemachine.ShardID
	leader *leader
}

func (c caller) ShardCount() int { return shardCount }

func (c caller) Call(
	ctx context.Context, shard statemachine.ShardID, id statemachine.OperationID, request wire.Message,
) (response wire.Message, err error) {
	handler, _ := registry.GetHandler(id)
	err = c.runWhenReady(func() (err error) {
		if shard == c.shard && c.leaders[shard] != c.leader {
			return errDeposed
		}
		c.oracle.observeCommand(shard, id, func() { response, err = c.simulator.Call(ctx, shard, id, request) })
		if handler.Apply != nil && !status.Is(err, status.Pending) {
			c.stateVersion++
		}
		c.logStep("  %s: %s on shard %d: %v", c.running.name, handler.Name, shard, err)
		return err
	})
	return response, err
}

// runWhenReady yields, and then repeats step until it does not fail with status.Pending.
func (w *world) runWhenReady(step func() error) error {
	for self := w.running; self.yield(struct{}{}); self.blockedVersion = w.stateVersion {
		if err := step(); !status.Is(err, status.Pending) {
			return err
		}
	}
	return context.Canceled
}

// Resolve implements engine.Resolver.
func (w *world) Resolve(_ context.Context, prefix string) (directory model.InodeID, depth int, err error) {
	err = w.runWhenReady(func() error {
		directory, depth = model.RootDirectory, 0
		for _, name := range keymap.EncodePrefix(prefix) {
			query := &namespace.FileQuery{
				Origin: namespace.Origin{NamesChecked: true},
				File:   model.FileRef{Location: model.Location{Directory: directory, Name: name}},
			}
			result, err := namespace.Lookup.Call(background, w.simulator, directory.Home(), query)
			if status.Is(err, status.NotFound) || err == nil && result.Reply.Snapshot.Stat.Kind != model.KindDirectory {
				return nil
			}
			if err != nil {
				return err
			}
			directory, depth = result.Reply.Snapshot.Stat.Inode, depth+1
		}
		return nil
	})
	return directory, depth, err
}

// Now implements engine.Clock.
func (w *world) Now() time.Duration { return w.now }

// Sleep implements engine.Clock. It takes time only with hasPermissions, whose procedures poll until a deadline,
// and with checksNames, whose renames wait for a whole second.
func (w *world) Sleep(_ context.Context, duration time.Duration) error {
	if w.hasPermissions {
		w.now += 10 * duration
		w.simulator.Time += int64(10 * duration)
	} else if w.checksNames {
		w.now += duration
		w.simulator.Time += int64(duration)
		w.simulator.Uptime += int64(duration)
	}
	return nil
}

func (w *world) newEngine(c caller) *engine.Engine {
	e := &engine.Engine{
		Caller: c, Store: w.bucket, Pointers: w.pointers, Resolver: w, Clock: w,
		IsSequential: true, Defaults: engine.Defaults{File: model.Attributes{Mode: 0o644}},
		RaceWindow: w.raceWindow, ImportKeys: w.importKeys, HasCreatedVersion: w.bucket.hasCreatedVersion,
		OrderWrites: func(_ context.Context, pair *namespace.WritePair) (*namespace.WriteOrder, error) {
			return w.orderWrites(pair), nil
		},
		GenerateNonce: func() uint64 { w.nonce++; return w.nonce },
		ApplyTransition: func(ctx context.Context, transition keytable.Transition) (bool, error) {
			if transition.Intent != nil {
				w.deleteNonces[transition.Intent.Nonce] = transition.Intent.IsDelete()
			}
			if outcome := transition.Outcome; outcome != nil && outcome.IsAbandoned && w.deleteNonces[outcome.Nonce] {
				w.oracle.hasAbandonedDelete = true
			}
			batch := &keytable.TransitionBatch{Transitions: []keytable.Transition{transition}}
			results, err := keytable.Apply.Call(ctx, c, c.shard, batch)
			if err != nil && transition.Outcome != nil && c.leader.reportsOutcomes {
				results, err = keytable.Apply.Call(ctx, caller{world: w}, c.shard, batch)
			}
			return err == nil && results.Applied[0], err
		},
	}
	e.RecordHandled = w.recordHandledVersions
	if w.hasPermissions {
		e.Permissions, e.LookupName, e.Defaults = w.permissions, w.lookupName, publicDefaults
		e.QueueImport, e.MarkerTimeout = func(engine.KeyHints) {}, 200*time.Millisecond
	} else {
		e.QueueImport = func(key engine.KeyHints) { w.getTask(key.Key).hints.Merge(key.Hints) }
	}
	if w.hasUsedNames {
		e.UsedNames = &modelUsedNames{world: w, versionNumbers: map[string]int{}}
	}
	e.ReadMovedSource = func(ctx context.Context, key string) (*namespace.ExportSource, error) {
		sources, err := e.ReadMovedSources(ctx, []string{key})
		return append(sources, nil)[0], err
	}
	return e
}

// electLeader starts a new term. The workers of the previous one keep running, as after a pause.
func (w *world) electLeader(shard statemachine.ShardID) {
	previous := w.leaders[shard]
	next := &leader{settleTime: w.now + bucket.WriteLifetime, tasks: map[string]*task{}}
	next.engine, w.leaders[shard] = w.newEngine(caller{w, shard, next}), next
	w.stateVersion++
	if previous != nil {
		w.logStep("new leader of shard %d", shard)
		w.simulator.Term++
	}
	next.engine.Term, next.engine.TermStart = w.simulator.Term, w.now
	mustCall(w, namespace.SetRaceWindow.Operation, shard, &w.raceWindow)
	next.engine.SkippedDeletes = engine.NewSkippedDeletes(w.bucket.GetTime())
	if previous == nil {
		next.engine.SkippedDeletes = engine.NewSkippedDeletes(w.bucket.GetTime().Add(-time.Minute))
	}
	if w.trustsEvents && !w.lacksDeleteBound {
		next.engine.SkippedDeletes.EnableStorage()
		update := &bucketsync.DeleteBoundUpdate{StoreTime: w.bucket.GetTime().Add(-time.Minute).UnixNano()}
		mustCall(w, bucketsync.RaiseDeleteBound.Operation, shard, update)
	}
	if previous == nil {
		return
	}
	for _, key := range slices.Sorted(maps.Keys(previous.tasks)) {
		w.requeueHints(key, previous.tasks[key].hints)
	}
	for class := range keytable.ClassCount {
		w.loadMarks(shard, class)
	}
}

func (w *world) requeueHints(key string, hints engine.Hints) {
	if !hints.IsEmpty() {
		w.events = append(w.events, engine.KeyHints{Key: key, Hints: hints})
	}
}

func (w *world) loadMarks(shard statemachine.ShardID, class keytable.Class) {
	for _, key := range mustCall(w, keytable.ListMarks.Operation, shard,
		&keytable.MarkQuery{Class: class, Limit: maxStepCount}).Keys {
		w.getTask(key).needsExport = true
	}
}

func (w *world) getTask(key string) *task {
	leader := w.leaders[keytable.GetShard(key, shardCount)]
	if leader.tasks[key] == nil {
		leader.tasks[key] = &task{key: engine.Key{Name: key, SettleTime: leader.settleTime}}
	}
	return leader.tasks[key]
}

func (w *world) startActor(name string, isUser bool, run func()) {
	a := &actor{name: name, blockedVersion: -1, isUser: isUser}
	a.resume, a.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() { // iter.Pull would discard the stack
			if cause := recover(); cause != nil {
				w.reportViolation("%s panicked: %v\n%s", name, cause, debug.Stack())
			}
		}()
		a.yield = yield
		run()
	})
	w.actors = append(w.actors, a)
	w.resumeActor(a)
}

// resumeActor runs one request of a, which then is the default for the next step.
func (w *world) resumeActor(a *actor) {
	w.actors, w.running = slices.DeleteFunc(w.actors, func(other *actor) bool { return other == a }), a
	if _, isAlive := a.resume(); isAlive {
		w.actors = slices.Insert(w.actors, 0, a)
	}
}

func (w *world) startWorker(leader *leader, t *task, isExport bool) {
	var hints engine.Hints
	name := "export "
	if t.isRunning = true; isExport {
		t.needsExport = false
	} else {
		name, hints, t.hints = "import ", t.hints, engine.Hints{}
	}
	t.key.IsAwaited = hints.IsForced || len(hints.Created) > 0
	w.startActor(name+t.key.Name, false, func() {
		w.running.isDeposed = func() bool { return !slices.Contains(w.leaders[:], leader) }
		var err error
		if isExport {
			err = leader.engine.ExportKey(background, &t.key)
		} else {
			err = leader.engine.ImportKey(background, &t.key, hints)
		}
		if t.isRunning = false; err != nil {
			w.logStep("  %s%s failed: %v", name, t.key.Name, err)
			t.needsExport, t.retryTime = t.needsExport || isExport, w.now+1
			w.requeueHints(t.key.Name, hints)
		}
	})
}

// importKeys is the engine.Importer. It waits for the workers of the keys.
func (w *world) importKeys(_ context.Context, keys []engine.KeyHints) error {
	for _, key := range keys {
		var t *task
		err := w.runWhenReady(func() error {
			if t = w.getTask(key.Key); t.isRunning {
				return statemachine.NewPending(0, "the key has a worker")
			}
			return nil
		})
		if err != nil {
			return err
		}
		t.isRunning = true
		err = w.leaders[keytable.GetShard(key.Key, shardCount)].engine.ImportKey(background, &t.key, key.Hints)
		t.isRunning = false
		if w.stateVersion++; err != nil {
			return err
		}
	}
	return nil
}

// listActions returns what can happen next, in the order of the default schedule.
func (w *world) listActions() (actions []func()) {
	isUserRunning, isRetryPending := false, false
	for _, a := range w.actors {
		if isUserRunning = isUserRunning || a.isUser; a.blockedVersion != w.stateVersion {
			actions = append(actions, func() { w.resumeActor(a) })
		}
	}
	canStartUser := len(w.program) > 0 && (!isUserRunning || w.program[0].isObjectSide() && !w.hasSequentialUsers)
	if canStartUser && w.usersFirst && !isUserRunning {
		actions, canStartUser = append(actions, w.startNextOperation), false
	}
	for _, link := range w.simulator.ListLinks() {
		actions = append(actions, func() { w.deliverMessage(link) })
	}
	for _, leader := range w.leaders[1:] {
		for _, key := range slices.Sorted(maps.Keys(leader.tasks)) {
			t := leader.tasks[key]
			for index, hasWork := range []bool{t.needsExport, !t.hints.IsEmpty()} {
				if hasWork && !t.isRunning && t.retryTime <= w.now {
					actions = append(actions, func() { w.startWorker(leader, t, index == 0) })
				}
				isRetryPending = isRetryPending || hasWork && t.retryTime > w.now
			}
		}
	}
	for index := range w.events {
		actions = append(actions, func() { w.deliverEvent(index) })
	}
	actions = appendWriteActions(actions, &w.bucket.delayedWrites)
	w.hasBeenIdle = w.hasBeenIdle || len(actions) == 0 && !isRetryPending && !w.needsScan
	for _, conditional := range []struct {
		isEnabled bool
		action    func()
	}{
		{w.hasWalks, w.advanceWalks},
		{isRetryPending, w.advanceClock},
		{w.needsScan && len(actions) == 0 && !isRetryPending, w.startScan},
		{w.hasEmptyChecks, w.checkEmptyDirectories},
		{canStartUser, w.startNextOperation},
	} {
		if conditional.isEnabled {
			actions = append(actions, conditional.action)
		}
	}
	return appendWriteActions(actions, &w.bucket.lateWrites)
}

func (w *world) deliverMessage(link statemachine.Link) {
	for _, position := range statemachine.ListOutboxes(w.simulator.States[link.Source]) {
		if position.Target == link.Target {
			id := mustCall(w, statemachine.ReadOutbox.Operation, link.Source, &position).Envelopes[0].ID
			w.logStep("deliver message %d from shard %d to shard %d", id, link.Source, link.Target)
			w.oracle.observeCommand(link.Target, id, func() { w.simulator.DeliverNext(link) })
			w.stateVersion++
		}
	}
}

func (w *world) deliverEvent(index int) {
	event := w.events[index]
	fault := w.chooser.chooseFault(3, false)
	isDuplicated, isLost := fault == 1, fault == 2
	w.logStep("event %+v: duplicated %v, lost %v", event, isDuplicated, isLost)
	if !isDuplicated {
		w.events = slices.Delete(w.events, index, index+1)
	}
	if w.needsScan = w.needsScan || isLost; isLost {
		w.oracle.hasLostEvent = true
	} else if w.isHandled(event) {
		w.logStep("  an import has handled it")
	} else if w.trustsEvents && event.Hints.Trusted != nil {
		w.startNewKeyImport(event)
	} else {
		w.getTask(event.Key).hints.Merge(event.Hints)
	}
}

func (w *world) advanceClock() {
	w.now += bucket.WriteLifetime / 2
	w.simulator.Time += int64(bucket.WriteLifetime / 2)
	w.simulator.Uptime += int64(bucket.WriteLifetime / 2)
	w.logStep("clock %v", w.now)
}

// advanceWalks advances one shard, so that a move is interleaved with other work.
func (w *world) advanceWalks() {
	w.stateVersion++
	for shard := range listShards() {
		if w.hasWalks = mustCall(w, bucketsync.AdvanceWalks.Operation, shard,
			&bucketsync.WalkPosition{}).Directory != 0; w.hasWalks {
			w.logStep("walk on shard %d", shard)
			return
		}
	}
}

func (w *world) checkEmptyDirectories() {
	w.logStep("check empty directories")
	w.hasEmptyChecks = false
	w.stateVersion++
	for shard := range listShards() {
		mustCall(w, namespace.CheckEmptyDirectories.Operation, shard,
			mustCall(w, namespace.ListEmptyChecks.Operation, shard, &namespace.DirectoryPage{Limit: maxStepCount}))
	}
}

func (w *world) listDirectories() (directories []namespace.Directory) {
	for shard := range listShards() {
		directories = append(directories, mustCall(w, namespace.ListDirectories.Operation, shard,
			&namespace.DirectoryPage{Limit: maxStepCount}).Directories...)
	}
	return directories
}

func (w *world) startScan() {
	w.needsScan = false
	w.startActor("scan", false, func() {
		repair := engine.Repair{
			Engine: w.newEngine(caller{world: w}), ImportKeys: w.importKeys,
			Throttle:   func(context.Context, int) error { return nil },
			NeedsAudit: func(string, model.VersionID) bool { return true },
		}
		for _, directory := range w.listDirectories() {
			if directory.Listed && repair.ComparePrefix(background, directory.Prefix) != nil {
				w.needsScan = true
			}
		}
		for shard := range listShards() {
			w.needsScan = repair.CompareRemovedPrefixes(background, shard) != nil || w.needsScan
		}
	})
}

func (w *world) receiveEvents() {
	for _, event := range w.simulator.Events {
		switch event := event.(type) {
		case keytable.KeyMarked:
			w.getTask(event.Key).needsExport = true
		case keytable.MoveMarked:
			for _, key := range event.Keys {
				w.getTask(key).needsExport = true
			}
		case bucketsync.WalkStarted:
			w.hasWalks = true
		case namespace.EmptyCheckQueued:
			w.hasEmptyChecks = true
		case namespace.ConflictInfo:
			w.logStep("conflict copy %s: %s", event.Path, event.Conflict.Cause)
			if w.oracle.conflictCount++; event.Conflict.Cause == namespace.CauseUnseenObject {
				w.oracle.checkUnseenObject(event.File)
			}
		}
	}
	w.simulator.Events = nil
}

// runSetup runs program without faults, and lets the rounds pass that order it before any later write.
func (w *world) runSetup(program ...operation) {
	w.runUntilIdle(program...)
	for home := model.RootDirectory.Home(); namespace.IsRoundDue(w.simulator.States[home]); w.simulator.DeliverAll() {
		mustCall(w, namespace.AdvanceRound.Operation, home, &wire.Empty{})
	}
	for shard := range listShards() {
		for _, token := range w.oracle.listFileTokens(shard, false) {
			w.oracle.settledTokens[token] = true
		}
	}
}

// runUntilIdle runs program, and then every action until none remains.
func (w *world) runUntilIdle(program ...operation) {
	w.program = program
	for stepCount := 0; w.violation == nil; stepCount++ {
		actions := w.listActions()
		if len(actions) == 0 {
			break
		}
		if stepCount == maxStepCount {
			w.reportViolation("no convergence after %d steps", stepCount)
		}
		w.simulator.Time++
		w.simulator.Uptime = w.simulator.Time + int64(startUptime)
		w.evictor.runStep(w)
		actorCount := len(w.actors)
		if fault := w.chooser.chooseFault(2*shardCount+1, true); fault > 0 {
			shard := statemachine.ShardID((fault + 1) / 2)
			w.leaders[shard].reportsOutcomes = fault%2 == 0
			w.electLeader(shard)
		} else {
			actions[w.chooser.chooseAction(len(actions))]()
		}
		if len(w.actors) < actorCount {
			w.stateVersion++
		}
		w.receiveEvents()
	}
	for _, w.running = range w.actors {
		w.reportViolation("deadlock of %s", w.running.name)
		w.running.stop()
	}
	w.actors = nil
}
