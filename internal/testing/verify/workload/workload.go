package workload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/database"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

const (
	documentsPerWorkload = 3
	recordsPerLog        = 60
	// subdirectoryCount makes it likely that a rename between subdirectories involves two gateways.
	subdirectoryCount = 4
	// lockReleaseDelay covers the asynchronous release of a lock that ends by close.
	lockReleaseDelay = time.Second
)

// Config describes the clients of a run.
type Config struct {
	Seed   uint64
	Mounts []devcluster.MountInfo
	// SharedOpensMount, if set, is a further mount with --shared-opens. Its host index follows those of Mounts.
	SharedOpensMount *devcluster.MountInfo
	// NFSAddresses has the servers of the workload NFSName.
	NFSAddresses []string
	// Names is a subset of ListNames.
	Names []string
	// RootDirectory is an existing, empty directory on the mounts. Bucket is limited to its prefix.
	RootDirectory string
	Bucket        *s3client.Client
	Recorder      *history.Recorder
	// ThinkTime is the mean delay of a client between its actions.
	ThinkTime time.Duration
}

// Workload is the set of all clients.
type Workload struct {
	config      Config
	lifetime    context.Context
	endLifetime context.CancelFunc
	clientCount uint64
	agents      []*fileagent.Agent
	startErr    error
	loops       []clientLoop
	// probes has one client per host that belongs to no loop.
	probes        []*fileClient
	idleScenarios []idleScenario
	// lockUsers is indexed by host.
	lockUsers []sync.RWMutex
	// sharedOpensUsers is locked, or read-locked, during each step on Config.SharedOpensMount.
	sharedOpensUsers sync.RWMutex

	appendCount atomic.Int64
	currentLog  atomic.Int64
}

type clientLoop struct {
	client  *client
	runStep func()
}

// loopsByName has, for each selectable workload, the function that adds its clients of one host.
var loopsByName = map[string]func(w *Workload, host int, name string){
	"register": func(w *Workload, host int, name string) { w.addFileLoop(host, name, runRegisterStep) },
	"locked": func(w *Workload, host int, name string) {
		w.addFileLoop(host, name+"-0", runLockedStep)
		w.addFileLoop(host, name+"-1", runLockedStep)
	},
	"ranges": func(w *Workload, host int, name string) { w.addFileLoop(host, name, runRangesStep) },
	"append": func(w *Workload, host int, name string) { w.addFileLoop(host, name, w.runAppendStep) },
	"shared": func(w *Workload, host int, name string) {
		if w.addFileLoop(host, name, runSharedFileStep); host == 0 {
			w.addObjectLoop(name, runSharedObjectStep)
		}
	},
	"race": func(w *Workload, host int, name string) {
		w.addGroupLoop(host, name, (*clientGroup).runNextRace)
		w.addGroupLoop(host, name, (*clientGroup).runNextRace)
	},
	"tree": func(w *Workload, host int, name string) { w.addGroupLoop(host, name, (*clientGroup).runTree) },
	raceVariantsName: func(w *Workload, host int, name string) {
		w.addGroupLoop(host, name, (*clientGroup).runRaceVariant)
	},

	lateRenameName: (*Workload).addLateRenames,
	NFSName:        (*Workload).addNFSHosts,

	largeTreeName: (*Workload).addLargeTree,
	"idle":        (*Workload).addIdleHandles,
	"listing":     func(w *Workload, host int, name string) { w.addGroupLoop(host, name, (*clientGroup).runListing) },
	"indexed":     func(w *Workload, host int, name string) { w.addFileLoop(host, name, newIndexedStep()) },
	"killed":      func(w *Workload, host int, name string) { w.addGroupLoop(host, name, w.runKilledWriter) },
	"metadata":    func(w *Workload, host int, name string) { w.addGroupLoop(host, name, (*clientGroup).runMetadata) },
	"contended": func(w *Workload, host int, name string) {
		w.addFileLoop(host, name+"-0", runContendedStep)
		w.addFileLoop(host, name+"-1", func(c *fileClient) {
			runContendedStep(c)
			w.runKilledLocker(host, c)
		})
	},
	"imported": func(w *Workload, host int, name string) {
		target := newTarget(fmt.Sprintf("%s/imported-%d.dat", history.Shared, host))
		w.addFileLoop(host, name, func(c *fileClient) {
			c.readDocument(target)
			c.sleepUpTo(500 * time.Millisecond)
		})
		w.addObjectLoop(fmt.Sprint(name, "-", host), func(c *objectClient) {
			c.writeDocument(target, history.Put, func() { c.sleepUpTo(time.Second) })
		})
	},
	"sqlite": func(w *Workload, host int, name string) {
		w.addFileLoop(host, name, func(c *fileClient) { _ = c.insertRows(databaseThreadCount) })
	},
	"mmap": func(w *Workload, host int, name string) {
		w.addFileLoop(host, name, runLockedMapStep)
		w.addGroupLoop(host, name, newRaceStep(history.File, history.Map))
	},
	"backup": func(w *Workload, host int, name string) {
		w.addGroupLoop(host, name, newRaceStep(history.File, history.BackupReplace, history.BackupCreate))
	},
	"slow-put": func(w *Workload, host int, name string) {
		w.addGroupLoop(host, name, newRaceStep(history.Object, history.SlowPut))
	},
}

// ListNames returns the name of every workload of this executable, sorted.
func ListNames() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(loopsByName)), func(name string) bool {
		return name == string(history.Database) && database.LinkedDriver == nil
	})
}

// ListDefaultNames omits the workloads that multiply the time or the disk use of a run, or need an NFS export.
func ListDefaultNames() []string {
	return slices.DeleteFunc(ListNames(), func(name string) bool {
		return name == largeTreeName || name == raceVariantsName || name == lateRenameName || name == NFSName
	})
}

// Start starts the client processes and creates the initial files.
func Start(config Config) (*Workload, error) {
	w := &Workload{config: config, lockUsers: make([]sync.RWMutex, len(config.Mounts)+1)}
	w.lifetime, w.endLifetime = context.WithCancel(context.Background())
	for host := range config.Mounts {
		w.addProbe(host)
		w.addFileLoop(host, "reader", func(c *fileClient) { c.readDocument(w.drawReadTarget(c.random)) })
		for _, name := range config.Names {
			loopsByName[name](w, host, name)
		}
		w.addObjectLoop(fmt.Sprint("reader-", host), func(c *objectClient) { c.readDocument(w.drawReadTarget(c.random)) })
	}
	if config.SharedOpensMount != nil {
		w.addSharedOpensHost()
	}
	if w.startErr == nil {
		w.startErr = w.createInitialFiles()
	}
	if w.startErr != nil {
		w.Stop()
		return nil, w.startErr
	}
	w.openIdleHandles()
	return w, nil
}

func (w *Workload) addProbe(host int) {
	w.probes = append(w.probes, w.startFileClient(host, "probe"))
	w.probes[host].hasOldHandles = true // Its database connection stays open.
}

func (w *Workload) newClient(name string, side history.Side) client {
	w.clientCount++
	return client{
		name: name, side: side, recorder: w.config.Recorder, random: rand.New(rand.NewPCG(w.config.Seed, w.clientCount)),
	}
}

func (w *Workload) getMount(host int) devcluster.MountInfo {
	if w.hasSharedOpens(host) {
		return *w.config.SharedOpensMount
	}
	return w.config.Mounts[host]
}

func (w *Workload) startAgent(host int, clientName string) (*fileagent.Agent, error) {
	return fileagent.StartObserved(filepath.Join(w.getMount(host).Path, w.config.RootDirectory),
		func(duration time.Duration, isIOError bool) {
			w.config.Recorder.RecordSystemCall(clientName, duration, isIOError)
		})
}

func (w *Workload) startFileClient(host int, name string) *fileClient {
	clientName := w.getMount(host).Host + "/" + name
	agent, err := w.startAgent(host, clientName)
	if err != nil {
		w.startErr = err
	} else {
		w.agents = append(w.agents, agent)
	}
	return &fileClient{
		client: w.newClient(clientName, history.File), agent: agent,
		lockUsers: &w.lockUsers[host], hasSharedOpens: w.hasSharedOpens(host),
	}
}

func (w *Workload) newObjectClient(name string) *objectClient {
	return &objectClient{w.newClient("api/"+name, history.Object), w.config.Bucket}
}

func (w *Workload) addFileLoop(host int, name string, runStep func(*fileClient)) {
	c := w.startFileClient(host, name)
	w.loops = append(w.loops, clientLoop{&c.client, func() { runStep(c) }})
}

func (w *Workload) addObjectLoop(name string, runStep func(*objectClient)) {
	c := w.newObjectClient(name)
	w.loops = append(w.loops, clientLoop{&c.client, func() { runStep(c) }})
}

func (w *Workload) startGroup(host int, name string) *clientGroup {
	group := &clientGroup{name: fmt.Sprint("g", w.clientCount), host: host}
	for index := range group.files {
		clientName := fmt.Sprintf("%s-%s-%d", name, group.name, index)
		group.files[index] = w.startFileClient((host+index)%len(w.config.Mounts), clientName)
		group.objects[index] = w.newObjectClient(clientName)
	}
	return group
}

func (w *Workload) addGroupLoop(host int, name string, runScenario func(*clientGroup)) {
	group := w.startGroup(host, name)
	w.loops = append(w.loops, clientLoop{&group.files[0].client, func() { runScenario(group) }})
}

func (w *Workload) createInitialFiles() error {
	creator := w.probes[0]
	directories := []string{"register", "locked", "ranges", "append", "shared", "race", "tree", "sqlite"}
	for index := range subdirectoryCount {
		directories = append(directories, fmt.Sprint("race/d", index), fmt.Sprint("locked/d", index))
	}
	targets := []target{newTarget(sidecarLockPath), newTarget(indexPath), contendedFile.target, getLogTarget(0)}
	for _, document := range lockedFiles {
		targets = append(targets, document.target)
	}
	for index := range documentsPerWorkload {
		targets = append(targets, getDocumentTarget(history.Register, index), getDocumentTarget(history.Shared, index))
	}
	for _, directory := range directories {
		if operation := creator.createDirectory(directory); !operation.IsAcknowledged() {
			return errors.New(operation.Error)
		}
	}
	writes := []*history.Operation{
		creator.createRangesFile(smallRangesPath, recordSize), creator.createRangesFile(largeRangesPath, 6<<20),
		creator.createRangesFile(indexedDataPath, recordSize),
	}
	for _, target := range targets {
		writes = append(writes, creator.writeDocument(target, history.Create, func() {}))
	}
	for _, write := range writes {
		if !isSuccessful(write) {
			return fmt.Errorf("create initial file: %v", write)
		}
	}
	return w.probeDatabase(creator)
}

// Run repeats the actions of all clients until ctx ends, and waits for those in progress.
func (w *Workload) Run(ctx context.Context) {
	var group sync.WaitGroup
	for _, loop := range w.loops {
		group.Go(func() {
			for ctx.Err() == nil {
				loop.runStep()
				loop.client.sleepUpTo(2 * w.config.ThinkTime)
			}
		})
	}
	group.Wait()
}

// Stop ends the client processes. File operations in progress fail.
func (w *Workload) Stop() {
	for _, agent := range w.agents {
		agent.Stop()
	}
	w.endLifetime()
}

// RunWithLockedWrite calls action while a process on host holds an exclusive lock and unsaved
// data, and then lets the process save. It does not call action if the lock or the write fails.
func (w *Workload) RunWithLockedWrite(host int, action func()) {
	defer w.reserveHost(host)()
	probe := w.probes[host]
	_ = probe.agent.AttachMount() // The host may have been remounted. The open below records a failure.
	probe.runCriticalSection(chooseElement(probe.random, append([]guardedDocument{contendedFile}, lockedFiles...)...),
		sync.OnceFunc(action))
}

// RunWithLocklessWrite is RunWithLockedWrite for a host on which no process holds a lock.
func (w *Workload) RunWithLocklessWrite(host int, action func()) {
	defer w.reserveHost(host)()
	probe := w.probes[host]
	probe.lockUsers.Lock()
	defer probe.lockUsers.Unlock()
	time.Sleep(lockReleaseDelay)
	_ = probe.agent.AttachMount() // The host may have been remounted. The write below records a failure.
	target := newTarget(fmt.Sprintf("%s/lockless-%d.dat", history.Race, probe.recorder.AllocateWriteID()))
	if !isSuccessful(probe.writeDocument(target, history.Create, func() {})) {
		return
	}
	if write := probe.writeDocument(target,
		chooseElement(probe.random, history.Edit, history.Truncate, history.BackupCreate), action); write != nil {
		write.IsHostLockless = true
	}
}

// ProbeService checks that every host can take each exclusive lock, and can save.
func (w *Workload) ProbeService() error {
	for _, probe := range w.probes {
		if err := probe.agent.AttachMount(); err != nil {
			return fmt.Errorf("%s: %w", probe.name, err)
		}
		for _, document := range append([]guardedDocument{
			{lockPath: smallRangesPath, lock: fileagent.Lock{Kind: fileagent.POSIX}}, contendedFile,
		}, lockedFiles...) {
			file, err := probe.agent.Open(document.lockPath, os.O_RDWR)
			if err == nil {
				document.lock.IsNonBlocking = true
				err = errors.Join(file.Lock(document.lock), file.Unlock(document.lock), file.Close())
			}
			if err != nil {
				return fmt.Errorf("%s: %w", probe.name, err)
			}
		}
		if write := probe.writeDocument(getDocumentTarget(history.Register, 0), history.Replace,
			func() {}); !write.IsAcknowledged() {
			return fmt.Errorf("%s: %s", probe.name, write.Error)
		}
		// This also rolls back a transaction that a fault has interrupted.
		if err := w.probeDatabase(probe); err != nil {
			return fmt.Errorf("%s: %s: %w", probe.name, databasePath, err)
		}
	}
	return nil
}

func getDocumentTarget(workload history.Workload, index int) target {
	return newTarget(fmt.Sprintf("%s/f%d.dat", workload, index))
}

func drawDocumentTarget(random *rand.Rand, workload history.Workload) target {
	return getDocumentTarget(workload, random.IntN(documentsPerWorkload))
}

func drawSubdirectory(random *rand.Rand, workload history.Workload) string {
	return fmt.Sprintf("%s/d%d", workload, random.IntN(subdirectoryCount))
}

func getLogTarget(number int64) target {
	log := getDocumentTarget(history.Append, int(number))
	log.size = 700
	return log
}

func (w *Workload) drawReadTarget(random *rand.Rand) target {
	return chooseElement(random, drawDocumentTarget(random, history.Register), drawDocumentTarget(random, history.Shared),
		chooseElement(random, lockedFiles...).target, contendedFile.target, getLogTarget(w.currentLog.Load()))
}

func runRegisterStep(c *fileClient) {
	if target := drawDocumentTarget(c.random, history.Register); c.random.IntN(2) == 0 {
		c.writeDocument(target, history.Replace, c.delaySave)
	} else {
		c.readDocument(target)
	}
}

func (w *Workload) runAppendStep(c *fileClient) {
	if count := w.appendCount.Add(1); count%recordsPerLog != 0 {
		c.writeDocument(getLogTarget(w.currentLog.Load()), history.AppendRecord, c.delaySave)
	} else if isSuccessful(c.writeDocument(getLogTarget(count), history.Create, func() {})) {
		w.currentLog.Store(count)
	}
}

// runSharedFileStep uses only writes whose base is known. With any other, some later write could
// always explain a lost one.
func runSharedFileStep(c *fileClient) {
	target := drawDocumentTarget(c.random, history.Shared)
	if c.random.IntN(5) > 0 {
		c.readDocument(target)
	} else if c.writeDocument(target, history.Edit, c.delaySave) == nil {
		c.writeDocument(target, history.Create, c.delaySave)
	}
}

func runSharedObjectStep(c *objectClient) {
	switch target := drawDocumentTarget(c.random, history.Shared); c.random.IntN(40) {
	case 0:
		c.deleteDocument(target)
	case 1:
		c.writeDocument(target, history.Multipart, func() { c.sleepUpTo(time.Second) })
	case 2, 3, 4, 5, 6:
		c.writeDocument(target, history.Put, func() {})
	default:
		c.readDocument(target)
	}
}
