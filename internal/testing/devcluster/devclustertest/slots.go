package devclustertest

import (
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"path"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const slotPollInterval = 100 * time.Millisecond

var (
	// slotMutex lets only one test of this process poll for a slot.
	slotMutex sync.Mutex
	// slotHolders has the name of each test that holds a slot.
	slotHolders sync.Map
)

// AcquireSlot waits until fewer than -parallel tests of all packages of this `go test` command hold a slot. The command
// applies that limit to each package by itself, so it would start that many clusters for each.
// A test that holds a slot, or whose ancestor does, does not wait.
func AcquireSlot(t *testing.T) {
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if _, isHeld := slotHolders.Load(name); isHeld {
			return
		}
	}
	slotMutex.Lock()
	defer slotMutex.Unlock()
	for !tryAcquireSlot(t) {
		time.Sleep(slotPollInterval)
	}
	slotHolders.Store(t.Name(), true)
	t.Cleanup(func() { slotHolders.Delete(t.Name()) })
}

// tryAcquireSlot holds a slot until the end of t. A slot is an abstract socket name, which the kernel releases
// even if the process is killed.
func tryAcquireSlot(t *testing.T) bool {
	slotCount := flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int)
	for index := range slotCount {
		listener, err := net.Listen("unix", fmt.Sprintf("@duplexfs-test-slot-%d-%d", os.Getppid(), index))
		if errors.Is(err, syscall.EADDRINUSE) {
			continue
		}
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		return true
	}
	return false
}
