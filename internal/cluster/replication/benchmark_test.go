package replication

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/kv"
)

const (
	benchmarkGroupCount = 12
	benchmarkKeyBytes   = 32
)

// insertMachine looks up the key at the start of each command and stores the rest, as a file creation does.
type insertMachine struct{ *journalMachine }

func (insertMachine) Apply(txn kv.Txn, _ Position, command []byte) any {
	if key := command[:benchmarkKeyBytes]; txn.Get(key) == nil {
		txn.Set(key, command[benchmarkKeyBytes:])
	}
	return nil
}

func (insertMachine) Reveal(GroupID, any) {}

func (insertMachine) Publish(Position, Priority, any) {}

func dialLoopback(target *runningNode, from NodeID) (net.Conn, error) {
	if target == nil {
		return nil, syscall.ECONNREFUSED
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return nil, err
	}
	server, err := listener.Accept()
	if err == nil {
		go target.ServePeer(from, server)
	}
	return client, err
}

// startBenchmarkCluster runs three runtimes in this process, with default limits, real files and TCP without TLS.
func startBenchmarkCluster(b *testing.B) *testCluster {
	c := newCluster(b, 3, 3, benchmarkGroupCount)
	for id, node := range c.nodes {
		machine := &journalMachine{t: b}
		runtime, err := Open(Config{
			NodeID: id, Directory: b.TempDir(), FS: vfs.Default, StateMachine: insertMachine{machine},
			Dial: func(_ context.Context, to NodeID) (net.Conn, error) { return dialLoopback(c.getRuntime(to), id) },
		})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, runtime.Close()) })
		node.running.Store(&runningNode{runtime, machine})
	}
	require.NoError(b, c.getRuntime(1).Bootstrap(b.Context(), c.layout))
	for group, nodes := range c.layout {
		c.moveLeader(group, nodes[0])
	}
	return c
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureProposals runs b.N proposals on clientCount goroutines, each of which sleeps up to thinkTime between two.
func measureProposals(b *testing.B, commandBytes, clientCount int, thinkTime time.Duration) {
	c := startBenchmarkCluster(b)
	latencies := make([]time.Duration, b.N)
	var startedCount atomic.Int64
	var clients sync.WaitGroup
	cpuBefore := getCPUTime(b)
	b.ResetTimer()
	for range clientCount {
		clients.Go(func() {
			for index := startedCount.Add(1); index <= int64(b.N); index = startedCount.Add(1) {
				time.Sleep(rand.N(thinkTime + 1))
				command, group := make([]byte, commandBytes), GroupID(rand.IntN(benchmarkGroupCount))
				binary.BigEndian.PutUint64(command, rand.Uint64())
				leader, term := c.findLeader(group)
				if !assert.NotZero(b, term) {
					return
				}
				start := time.Now()
				if _, err := leader.Submit(group, term, command, PriorityBackground).Wait(b.Context()); !assert.NoError(b, err) {
					return
				}
				latencies[index-1] = time.Since(start)
			}
		})
	}
	clients.Wait()
	b.StopTimer()
	b.ReportMetric(float64((getCPUTime(b)-cpuBefore).Microseconds())/float64(b.N), "cpu-µs/op")
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commands/s")
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
}

func BenchmarkPropose(b *testing.B) {
	for _, commandBytes := range []int{200, 16 << 10} {
		for _, clientCount := range []int{1, 64, 1000} {
			b.Run(fmt.Sprintf("bytes=%d/clients=%d", commandBytes, clientCount), func(b *testing.B) {
				measureProposals(b, commandBytes, clientCount, 0)
			})
		}
		b.Run(fmt.Sprintf("bytes=%d/think-time", commandBytes), func(b *testing.B) {
			measureProposals(b, commandBytes, 500, 100*time.Millisecond)
		})
	}
}

func BenchmarkRead(b *testing.B) {
	leader, term := startBenchmarkCluster(b).findLeader(0)
	for b.Loop() {
		if err := leader.Read(b.Context(), 0, term, func(reader kv.Reader) { reader.Get(countKey) }); err != nil {
			b.Fatal(err)
		}
	}
}

const keysPerFill = 100

// fillMachine stores keysPerFill adjacent keys under each command, as the import of a directory does.
type fillMachine struct{ insertMachine }

func (fillMachine) Apply(txn kv.Txn, _ Position, command []byte) any {
	for index := range uint64(keysPerFill) {
		if key := kv.MakeKey(tableRecords, binary.BigEndian.Uint64(command), index); txn.Get(key) == nil {
			txn.Set(key, command[:len(command)/keysPerFill])
		}
	}
	return nil
}

// BenchmarkRestart fills one node with b.N keys, and reports its peak memory and the time from a
// restart until every group has replayed its log and leads. Run it with -benchtime 50000000x.
func BenchmarkRestart(b *testing.B) {
	c, directory := newCluster(b, 1, 1, benchmarkGroupCount), b.TempDir()
	openRuntime := func() *Runtime {
		machine := &journalMachine{t: b}
		runtime, err := Open(Config{
			NodeID: 1, Directory: directory, FS: vfs.Default, CacheBytes: 256 << 20,
			StateMachine: fillMachine{insertMachine{machine}},
		})
		require.NoError(b, err)
		c.nodes[1].running.Store(&runningNode{runtime, machine})
		require.NoError(b, runtime.Bootstrap(b.Context(), c.layout))
		for group := range c.layout {
			c.moveLeader(group, 1)
		}
		return runtime
	}
	runtime := openRuntime()
	var clients sync.WaitGroup
	const clientCount = 4 * benchmarkGroupCount
	for client := range clientCount {
		clients.Go(func() {
			group := GroupID(client % benchmarkGroupCount)
			_, term := c.findLeader(group)
			for range b.N / keysPerFill / clientCount {
				command := make([]byte, 64*keysPerFill)
				binary.BigEndian.PutUint64(command, rand.Uint64())
				_, err := runtime.Submit(group, term, command, PriorityBackground).Wait(b.Context())
				assert.NoError(b, err)
			}
		})
	}
	clients.Wait()
	b.StopTimer()
	require.NoError(b, runtime.Close())
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss>>10), "peak-MiB")
	start := time.Now()
	defer openRuntime().Close()
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")
}
