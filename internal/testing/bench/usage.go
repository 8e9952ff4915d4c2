package bench

import (
	"context"
	"iter"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// Usage is the resource usage of the processes of a cluster, by kind of process: "gateway",
// "store", "mount" or "generator".
type Usage struct {
	CPUSeconds map[string]float64 `json:"cpu_seconds"`
	// WrittenMB is what the processes on this machine have written to disks, or to the page cache of a disk.
	WrittenMB map[string]float64 `json:"written_mb"`
	// PrivateMiB is the resident anonymous memory of the largest process of each kind.
	// PeakResidentMiB is its largest resident set so far, which includes the shared executable.
	PrivateMiB      map[string]uint64 `json:"private_mib"`
	PeakResidentMiB map[string]uint64 `json:"peak_resident_mib"`
}

// NewUsage returns an empty Usage.
func NewUsage() Usage {
	return Usage{map[string]float64{}, map[string]float64{}, map[string]uint64{}, map[string]uint64{}}
}

// Merge adds the processes of another machine.
func (u Usage) Merge(other Usage) {
	for kind, seconds := range other.CPUSeconds {
		u.addProcesses(kind, processSample{
			cpuSeconds: seconds, writtenMB: other.WrittenMB[kind],
			privateMiB: other.PrivateMiB[kind], peakResidentMiB: other.PeakResidentMiB[kind],
		})
	}
}

func (u Usage) addProcesses(kind string, sample processSample) {
	u.CPUSeconds[kind] = ComputeRatio(u.CPUSeconds[kind]+sample.cpuSeconds, 1)
	u.WrittenMB[kind] = ComputeRatio(u.WrittenMB[kind]+sample.writtenMB, 1)
	u.PrivateMiB[kind] = max(u.PrivateMiB[kind], sample.privateMiB)
	u.PeakResidentMiB[kind] = max(u.PeakResidentMiB[kind], sample.peakResidentMiB)
}

// UsageMeter measures Usage from the time of its creation.
type UsageMeter struct {
	initialSamples map[meteredProcess]processSample
}

// meteredProcess has a pid on this machine, and otherwise the address of its metrics.
type meteredProcess struct {
	kind         string
	pid          int
	debugAddress string
}

type processSample struct {
	cpuSeconds, writtenMB, startTime float64
	privateMiB, peakResidentMiB      uint64
}

// StartUsageMeter measures this process and those of info. A pid of 0 marks a process on another machine.
func StartUsageMeter(info *devcluster.Info) *UsageMeter {
	processes := []meteredProcess{{kind: "generator", pid: os.Getpid()}}
	for kind, nodes := range map[string][]devcluster.NodeInfo{"gateway": info.Gateways, "store": info.Stores} {
		for _, node := range nodes {
			processes = append(processes, meteredProcess{kind, node.PID, node.DebugAddress})
		}
	}
	for _, mount := range info.Mounts {
		processes = append(processes, meteredProcess{kind: "mount", pid: mount.PID})
	}
	return &UsageMeter{sampleProcesses(slices.Values(processes))}
}

// ReadUsage omits the processes that have exited. One that restarted on another machine counts from its restart.
func (m *UsageMeter) ReadUsage() Usage {
	usage := NewUsage()
	for process, sample := range sampleProcesses(maps.Keys(m.initialSamples)) {
		if initial := m.initialSamples[process]; math.Abs(initial.startTime-sample.startTime) <= 1 {
			sample.cpuSeconds -= initial.cpuSeconds
			sample.writtenMB -= initial.writtenMB
		}
		usage.addProcesses(process.kind, sample)
	}
	return usage
}

func sampleProcesses(processes iter.Seq[meteredProcess]) map[meteredProcess]processSample {
	samples := map[meteredProcess]processSample{}
	var mutex sync.Mutex
	var readers sync.WaitGroup
	for process := range processes {
		readers.Go(func() {
			if sample, exists := process.readSample(); exists {
				mutex.Lock()
				defer mutex.Unlock()
				samples[process] = sample
			}
		})
	}
	readers.Wait()
	return samples
}

func (p meteredProcess) readSample() (sample processSample, exists bool) {
	if p.pid == 0 && p.debugAddress != "" {
		return readRemoteProcess(p.debugAddress)
	}
	process, err := procfs.NewProc(p.pid)
	if err != nil {
		return sample, false
	}
	stat, statErr := process.Stat()
	status, err := process.NewStatus()
	transfers, _ := process.IO() // A kernel can lack this accounting.
	return processSample{
		cpuSeconds: stat.CPUTime(), writtenMB: float64(transfers.WriteBytes) / 1e6,
		privateMiB: status.RssAnon >> 20, peakResidentMiB: status.VmHWM >> 20,
	}, err == nil && statErr == nil
}

// StartRequestMeter returns a function that counts, by operation, the requests that gateways have
// sent to the simulated store since this call. The counts are empty for any other store.
func StartRequestMeter(ctx context.Context, info *devcluster.Info) func() map[string]int64 {
	initial := countGatewayRequests(ctx, info)
	return func() map[string]int64 {
		counts := map[string]int64{}
		for operation, count := range countGatewayRequests(ctx, info) {
			if count > initial[operation] {
				counts[operation] = count - initial[operation]
			}
		}
		return counts
	}
}

func countGatewayRequests(ctx context.Context, info *devcluster.Info) map[string]int64 {
	counts := map[string]int64{}
	for accessKey, operations := range ReadStoreStatistics(ctx, info).Requests {
		for operation, count := range operations {
			if accessKey != info.AccessKey {
				counts[operation] += count
			}
		}
	}
	return counts
}

// ReadStoreStatistics returns empty statistics if the store is not simulated or does not answer.
func ReadStoreStatistics(ctx context.Context, info *devcluster.Info) (statistics control.Statistics) {
	if info.IsStoreSimulated() {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		statistics, _ = info.StoreAdmin().GetStatistics(ctx)
	}
	return statistics
}
