package session

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

func TestLocks(t *testing.T) {
	runScenarios(t, map[string]func(*fixture){
		"holders count without a lost update":              checkLockedCounter,
		"lock on another file advances and saves":          checkGuardedFile,
		"inherited lock guards the edits of an orphan":     checkOrphanedGuard,
		"any unlock saves the truncation of a shared open": checkSharedUnlock,
		"unlock of another file leaves an older rewrite":   checkRewriteBeforeLock,
		"waiting flock upgrade gives up the shared lock":   checkFlockUpgrade,
		"concurrent calls of one owner leave one state":    checkConcurrentOwner,
		"last close releases a flock":                      checkCloseReleasesFlock,
		"lost lock fences its holder and descendants":      checkFencing,
		"host without a lock survives its lease":           checkExpiryWithoutLock,
	})
}

func checkLockedCounter(f *fixture) {
	const incrementCount = 25
	hosts := []*host{f.addHost(), f.addHostWith(func(config *Config) { config.DirectHandover = true })}
	hosts[0].saveFile("counter", "0000")
	var workers sync.WaitGroup
	for index, caller := range []Caller{parent, stranger, parent, stranger} {
		counter := hosts[index/2].open(caller, "counter", forEditing)
		workers.Go(func() {
			buffer := make([]byte, 4)
			for increment := range incrementCount {
				assert.NoError(f.t, counter.SetLock(caller, makeLock(caller, model.LockExclusive), blocking))
				_, err := counter.ReadAt(caller, buffer, 0)
				assert.NoError(f.t, err)
				value, _ := strconv.Atoi(string(buffer))
				assert.NoError(f.t, counter.WriteAt(caller, fmt.Appendf(nil, "%04d", value+1), 0))
				if increment%2 == 0 {
					assert.NoError(f.t, counter.Sync(caller))
				}
				assert.NoError(f.t, counter.SetLock(caller, makeLock(caller, model.LockNone), LockOptions{}))
			}
		})
	}
	workers.Wait()
	assert.Equal(f.t, "0100", hosts[0].readFile("counter"))
}

func checkGuardedFile(f *fixture) {
	local, other := f.addHost(), f.addHost()
	local.saveFile("index", "i")
	local.saveFile("data", "00")
	index, data := local.open(parent, "index", forEditing), local.open(parent, "data", forEditing)
	otherIndex, reader := other.open(parent, "index", forReading), other.open(parent, "data", forReading)
	local.setLock(parent, index, model.LockExclusive)
	local.write(parent, data, 0, "1")
	local.setLock(parent, index, model.LockNone)
	assert.Equal(f.t, "10", other.readFile("data"))
	assert.Equal(f.t, "00", other.read(parent, reader))

	other.setLock(parent, otherIndex, model.LockShared)
	assert.Equal(f.t, "10", other.read(parent, reader))
	other.setLock(parent, otherIndex, model.LockNone)

	// An edit without the lock could tear a read.
	local.write(parent, data, 1, "2")
	require.NoError(f.t, data.Sync(parent))
	other.setLock(parent, otherIndex, model.LockShared)
	assert.Equal(f.t, "10", other.read(parent, reader))
}

func checkOrphanedGuard(f *fixture) {
	local, other := f.addHost(), f.addHost()
	local.saveFile("index", "i")
	local.saveFile("data", "00")
	reader, index := other.open(parent, "data", forReading), local.open(parent, "index", forReading)
	assert.Equal(f.t, "00", other.read(parent, reader))
	lock := model.Lock{Owner: 100, Flock: true, Mode: model.LockExclusive, End: model.LockEnd}
	require.NoError(f.t, index.SetLock(parent, lock, blocking))
	require.NoError(f.t, index.Flush(parent, FlushOptions{}))
	data := local.open(orphan, "data", forEditing)
	local.write(orphan, data, 0, "1")
	require.NoError(f.t, data.Flush(orphan, FlushOptions{}))
	index.Close()

	require.NoError(f.t, other.open(parent, "index", forReading).SetLock(parent, lock, blocking))
	assert.Equal(f.t, "10", other.read(parent, reader))
}

func checkRewriteBeforeLock(f *fixture) {
	local, other := f.addHost(), f.addHost()
	local.saveFile("progress", "p")
	local.saveFile("doc", "old")
	progress := local.open(parent, "progress", forEditing)
	rewriter := local.open(parent, "doc", forRewriting)
	local.setLock(parent, progress, model.LockExclusive)
	local.write(parent, rewriter, 0, "n")
	local.setLock(parent, progress, model.LockNone)
	assert.Equal(f.t, "old", other.readFile("doc"))
}

func checkSharedUnlock(f *fixture) {
	local, other := f.addHostWith(func(config *Config) { config.SharesOpens = true }), f.addHost()
	local.saveFile("index", "i")
	local.saveFile("queue", "old")
	index := local.open(parent, "index", forEditing)
	local.setLock(parent, index, model.LockExclusive)
	local.open(stranger, "queue", forRewriting)
	local.setLock(parent, index, model.LockNone)
	assert.Empty(f.t, other.readFile("queue"))
}

func checkFlockUpgrade(f *fixture) {
	local, other := f.addHost(), f.addHost()
	local.saveFile("doc", "old")
	waiter, holder := local.open(parent, "doc", forEditing), other.open(parent, "doc", forEditing)
	require.NoError(f.t, waiter.SetLock(parent, makeFlock(parent, model.LockShared), blocking))
	require.NoError(f.t, holder.SetLock(parent, makeFlock(parent, model.LockShared), blocking))
	upgraded := make(chan error, 1)
	go func() { upgraded <- waiter.SetLock(parent, makeFlock(parent, model.LockExclusive), blocking) }()
	f.waitUntil(func() bool { return local.getRecordedMode(waiter, 0) == model.LockNone })

	require.NoError(f.t, holder.SetLock(parent, makeFlock(parent, model.LockExclusive), LockOptions{}))
	other.write(parent, holder, 0, "new")
	require.NoError(f.t, holder.SetLock(parent, makeFlock(parent, model.LockNone), LockOptions{}))
	require.NoError(f.t, <-upgraded)
	assert.Equal(f.t, "new", local.read(parent, waiter))
}

// The tasks of one owner lock, unlock and are interrupted at random, beside another host. Afterwards the gateway must
// have exactly the ranges that the host has recorded.
func checkConcurrentOwner(f *fixture) {
	const byteCount = 4
	seed := rand.Uint64()
	f.t.Log("seed", seed)
	local, other := f.addHost(), f.addHost()
	local.saveFile("doc", "old")
	opened, competitor := local.open(parent, "doc", forEditing), other.open(parent, "doc", forEditing)
	var tasks sync.WaitGroup
	for index, file := range []*File{opened, opened, opened, competitor} {
		random, caller := rand.New(rand.NewPCG(seed, uint64(index))), parent
		caller.Task = TaskID(10 + index)
		tasks.Go(func() {
			for range 100 {
				lock, interrupt := makeLock(caller, model.LockMode(random.IntN(3))), make(chan struct{})
				lock.Start = random.Uint64N(byteCount)
				lock.End = lock.Start + 1 + random.Uint64N(byteCount-lock.Start)
				time.AfterFunc(time.Duration(random.IntN(5000))*time.Microsecond, func() { close(interrupt) })
				err := file.SetLock(caller, lock, LockOptions{Interrupt: interrupt})
				if err != nil {
					assert.ErrorIs(f.t, err, remote.ErrInterrupted)
				}
			}
		})
	}
	tasks.Wait()
	other.setLock(parent, competitor, model.LockNone)
	_, err := opened.TestLock(parent, makeLock(parent, model.LockShared)) // waits for the undo of an abandoned request
	require.NoError(f.t, err)

	for offset := range uint64(byteCount) {
		probe := model.Lock{Owner: 9, Mode: model.LockExclusive, Start: offset, End: offset + 1}
		conflict, err := competitor.TestLock(stranger, probe)
		require.NoError(f.t, err)
		assert.Equal(f.t, local.getRecordedMode(opened, offset), conflict.Mode, "byte %d", offset)
	}
}

func (h *host) getRecordedMode(opened *File, offset uint64) model.LockMode {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, held := range opened.handle.inode.holders {
		for _, part := range held.ranges.ListOverlaps(offset, offset+1) {
			return part.Value.mode
		}
	}
	return model.LockNone
}

func checkCloseReleasesFlock(f *fixture) {
	local := f.addHost()
	local.saveFile("doc", "old")
	first, second := local.open(parent, "doc", forEditing), local.open(stranger, "doc", forEditing)
	require.NoError(f.t, first.SetLock(parent, makeFlock(parent, model.LockExclusive), LockOptions{}))
	local.write(parent, first, 0, "new")
	err := second.SetLock(stranger, makeFlock(stranger, model.LockShared), LockOptions{})
	require.True(f.t, status.Is(err, status.WouldBlock), "%v", err)

	first.Close()
	require.NoError(f.t, second.SetLock(stranger, makeFlock(stranger, model.LockShared), LockOptions{}))
	assert.Equal(f.t, "new", local.read(stranger, second))
}

func checkFencing(f *fixture) {
	local, other := f.addHost(), f.addHost()
	local.saveFile("lock", "l")
	local.saveFile("data", "old")
	lock, data := local.open(parent, "lock", forEditing), local.open(stranger, "data", forEditing)
	local.setLock(parent, lock, model.LockExclusive)
	local.write(stranger, data, 0, "new")
	local.endLease()

	require.ErrorIs(f.t, data.Sync(stranger), remote.ErrFenced)
	removal := protocol.RemoveRequest{Location: local.locate("data")}
	for _, caller := range []Caller{parent, child} {
		_, err := local.RemoveEntry(caller, new(removal))
		require.ErrorIs(f.t, err, remote.ErrLockLost)
	}
	assert.Equal(f.t, "old", other.readFile("data"))
	local.saveFile("unrelated", "u")

	lock.Close()
	_, err := local.RemoveEntry(parent, new(removal))
	require.NoError(f.t, err)
}

func checkExpiryWithoutLock(f *fixture) {
	local, other := f.addHost(), f.addHost()
	writer := local.create(parent, "doc", forEditing)
	local.write(parent, writer, 0, "new")
	local.endLease()

	require.NoError(f.t, writer.Sync(parent))
	assert.Equal(f.t, "new", other.readFile("doc"))
}

func TestTimeoutFailsTheLockedHandlesOfItsActor(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t))
	local := f.addHostWith(func(config *Config) { config.Timeout = 3 * time.Second })
	local.saveFile("database", "old")
	database, unlocked := local.open(parent, "database", forEditing), local.open(stranger, "database", forEditing)
	local.setLock(parent, database, model.LockExclusive)
	local.saveFile("inherited", "old")
	inherited := local.open(parent, "inherited", forEditing)
	require.NoError(t, inherited.SetLock(parent, makeFlock(parent, model.LockExclusive), blocking))

	f.cluster.Gateways[0].Pause()
	_, err := local.CreateFile(child, local.locate("journal"), model.Attributes{}, forEditing)
	f.cluster.Gateways[0].Resume()
	require.True(t, remote.IsOutcomeUnknown(err), "%v", err)
	require.ErrorIs(t, inherited.WriteAt(child, []byte("new"), 0), errLockedCallTimedOut)
	f.waitUntil(func() bool { return database.Refresh(parent) == nil }) // A child does not inherit a POSIX lock.

	local.RecordTimeout(parent)
	require.ErrorIs(t, database.WriteAt(parent, []byte("new"), 0), errLockedCallTimedOut)
	f.waitUntil(func() bool { return database.SetLock(parent, makeLock(parent, model.LockNone), LockOptions{}) == nil })
	local.setLock(stranger, unlocked, model.LockExclusive)
	assert.Equal(t, "old", local.read(stranger, unlocked))
}
