package session

import (
	"cmp"
	"fmt"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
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

// BenchmarkAction reports the host's CPU time and allocations for each action of the claims workload.
func BenchmarkAction(b *testing.B) {
	local, content := newFixture(b, startCluster(b)).addHost(), make([]byte, 4096)
	finishSave := func(b *testing.B, opened *File) {
		checkResult(b, opened.WriteAt(parent, content, 0))
		checkResult(b, opened.Sync(parent))
		checkResult(b, opened.Flush(parent, FlushOptions{}))
		opened.Close()
	}
	open := func(b *testing.B, isWriter bool) *File {
		location, intent := local.locate("doc"), &remote.OpenIntent{IsWriter: isWriter, NeedsBytes: true}
		entry, err := local.LookupName(location, remote.LookupOptions{Open: intent})
		checkResult(b, err)
		ref := model.FileRef{Location: location, Inode: entry.Stat.Inode}
		opened, err := local.OpenFile(parent, ref, OpenOptions{Write: isWriter, Entry: &entry})
		checkResult(b, err)
		return opened
	}
	createCount, names := 0, [2]string{"first", "second"}
	local.saveFile("doc", string(content))
	local.saveFile(names[0], "content")
	for _, action := range []struct {
		name string
		run  func(*testing.B)
	}{
		{"stat", func(b *testing.B) {
			_, err := local.LookupName(local.locate("doc"), remote.LookupOptions{})
			checkResult(b, err)
		}},
		{"read", func(b *testing.B) {
			opened := open(b, false)
			_, err := opened.ReadAt(parent, content, 0)
			checkResult(b, cmp.Or(err, opened.Flush(parent, FlushOptions{})))
			opened.Close()
		}},
		{"edit", func(b *testing.B) {
			opened := open(b, true)
			checkResult(b, opened.SetLock(parent, makeFlock(Caller{LockOwner: 9}, model.LockExclusive), blocking))
			_, err := opened.ReadAt(parent, content, 0)
			checkResult(b, err)
			finishSave(b, opened)
		}},
		{"create", func(b *testing.B) {
			createCount++
			location, options := local.locate(strconv.Itoa(createCount)), OpenOptions{Write: true, Exclusive: true}
			created, err := local.CreateFile(parent, location, model.Attributes{}, options)
			checkResult(b, err)
			finishSave(b, created)
		}},
		{"rename", func(b *testing.B) {
			rename := &protocol.RenameRequest{Source: local.locate(names[0]), Target: local.locate(names[1])}
			_, err := local.RenameEntry(parent, rename)
			checkResult(b, err)
			names[0], names[1] = names[1], names[0]
		}},
	} {
		b.Run(action.name, func(b *testing.B) {
			b.ReportAllocs()
			startTime := getCPUTime(b)
			for b.Loop() {
				action.run(b)
			}
			b.ReportMetric(float64((getCPUTime(b)-startTime).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}

// checkResult is require.NoError without its cost.
func checkResult(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}
