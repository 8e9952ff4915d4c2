package e2e

import (
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slotMutex lets only one test of this process poll for a slot.
var slotMutex sync.Mutex

// RunInParallel is t.Parallel with one limit for all packages of a `go test` command. That command applies -parallel to
// each package by itself, so it would start that many clusters for each. The caller must not have parallel subtests
// that call RunInParallel too.
func RunInParallel(t *testing.T) {
	t.Parallel()
	slotMutex.Lock()
	defer slotMutex.Unlock()
	for !tryAcquireSlot(t) {
		time.Sleep(PollInterval)
	}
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
