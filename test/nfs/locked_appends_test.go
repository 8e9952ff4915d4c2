package nfs

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var lockedAppendCount = flag.Int("locked-appends", 150, "the records of TestLockedAppendsOfThreeHostsLoseNoRecord")

// defineLockedAppends numbers each record after the last one, which the holder reads at the size of its descriptor.
const defineLockedAppends = `
		def append_records(host_name, record_count):
			for index in range(record_count):
				fcntl.flock(ledger, fcntl.LOCK_EX)
				size = os.fstat(ledger).st_size
				last = os.pread(ledger, 32, size - 16)
				assert len(last) == 16 and int(last[2:]) == size // 16 - 1, (size, last)
				os.write(ledger, b"%s %013d\n" % (host_name, size // 16))
				os.fsync(ledger)
				fcntl.flock(ledger, fcntl.LOCK_UN)
		ledger = os.open("ledger", os.O_RDWR | os.O_APPEND)`

// observeLedger opens, stats and reads the ledger until the file "done" exists. A read-write open shares the pages of
// the holder, and P2 does not cover its unlocked reads: during a grant it can get the zeros that pad the last page.
const observeLedger = `
		seen_size, padding_count = 16, 0
		while not os.path.exists("done"):
			descriptor = os.open("ledger", flags)
			os.stat("ledger")
			size = os.fstat(descriptor).st_size
			last = os.pread(descriptor, 16, size - 16)
			assert size >= seen_size and len(last) == 16, (flags, seen_size, size, last)
			is_padding = flags == os.O_RDWR and last == bytes(16)
			assert is_padding or last[2:] == b"%013d\n" % (size // 16 - 1), (flags, size, last)
			padding_count += is_padding
			seen_size = size
			os.close(descriptor)
			time.sleep(0.02)
		print(padding_count)`

// Two NFS hosts and a FUSE host append under flock, while two other processes of each NFS host open the file.
func TestLockedAppendsOfThreeHostsLoseNoRecord(t *testing.T) {
	const maxBatchSize = 100
	f := newFixture(t)
	f.writeFile("ledger", "- 0000000000000\n")
	hosts := []*host{f.mountHost(0), f.mountHost(1)}
	var observers []*process
	for _, h := range hosts {
		h.runSource(`set_user(1000)`)
		h.runSource(defineLockedAppends)
		for _, setup := range []string{"set_user(1000); flags = os.O_RDWR", "set_user(1001); flags = os.O_RDONLY"} {
			observers = append(observers, h.startProcess())
			observers[len(observers)-1].runSource(setup)
		}
	}
	countPerHost := (*lockedAppendCount + 2) / 3
	for remainingCount := countPerHost; remainingCount > 0; remainingCount -= maxBatchSize {
		batchSize := min(remainingCount, maxBatchSize)
		var awaitObservers, awaitAppenders []func() string
		for _, observer := range observers {
			awaitObservers = append(awaitObservers, observer.startSource(observeLedger))
		}
		for index, h := range hosts {
			awaitAppenders = append(awaitAppenders,
				h.startSource(fmt.Sprintf(`append_records(b"%d", %d)`, index, batchSize)))
		}
		f.runLocalSource("import fcntl", fmt.Sprintf("%s\n\t\tappend_records(b'F', %d)", defineLockedAppends, batchSize))
		for _, await := range awaitAppenders {
			await()
		}
		f.writeFile("done", "")
		var paddingCounts []string
		for _, await := range awaitObservers {
			paddingCounts = append(paddingCounts, await())
		}
		require.NoError(t, os.Remove(f.getPath("done")))
		t.Logf("%d records, reads of padding: %s", 3*(countPerHost-remainingCount+batchSize), paddingCounts)
	}
	content, err := os.ReadFile(f.getPath("ledger"))
	require.NoError(t, err)
	countByHost := map[string]int{}
	for index, record := range strings.Split(strings.TrimSuffix(string(content), "\n"), "\n") {
		require.Equal(t, fmt.Sprintf("%.1s %013d", record, index), record)
		countByHost[record[:1]]++
	}
	require.Equal(t, map[string]int{"-": 1, "0": countPerHost, "1": countPerHost, "F": countPerHost}, countByHost)
	f.waitForObject("ledger", string(content))
	require.Empty(t, f.listConflictCopies())
}
