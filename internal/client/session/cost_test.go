package session

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

func getCPUTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkFileLifeBesideOpenFiles reports the host's CPU time for a create, a locked write, a rename and an unlink.
// It must not depend on how many other files the same actor has open.
func BenchmarkFileLifeBesideOpenFiles(b *testing.B) {
	cluster := startCluster(b)
	for _, openCount := range []int{0, 5000} {
		b.Run(fmt.Sprint(openCount), func(b *testing.B) {
			local := newFixture(b, cluster).addHost()
			for index := range openCount {
				local.saveFile(fmt.Sprint(index), "content")
				local.open(parent, fmt.Sprint(index), forReading)
			}
			startTime := getCPUTime(b)
			for b.Loop() {
				created := local.create(parent, "temporary", forEditing)
				local.setLock(parent, created, model.LockExclusive)
				local.write(parent, created, 0, "content")
				require.NoError(b, created.Flush(parent, FlushOptions{}))
				created.Close()
				rename := &protocol.RenameRequest{Source: local.locate("temporary"), Target: local.locate("doc")}
				_, err := local.RenameEntry(parent, rename)
				require.NoError(b, err)
				_, err = local.RemoveEntry(parent, &protocol.RemoveRequest{Location: local.locate("doc")})
				require.NoError(b, err)
			}
			b.ReportMetric(float64((getCPUTime(b)-startTime).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}
