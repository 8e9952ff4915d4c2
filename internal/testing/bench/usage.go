package bench

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// Usage is the resource usage of the local processes of a cluster, by kind of process: "gateway",
// "store", "mount" or "generator".
type Usage struct {
	CPUSeconds map[string]float64 `json:"cpu_seconds"`
	// PrivateMiB is the resident anonymous memory of the largest process of each kind.
	// PeakResidentMiB is its largest resident set so far, which includes the shared executable.
	PrivateMiB      map[string]uint64 `json:"private_mib"`
	PeakResidentMiB map[string]uint64 `json:"peak_resident_mib"`
}

// NewUsage returns an empty Usage.
func NewUsage() Usage { return Usage{map[string]float64{}, map[string]uint64{}, map[string]uint64{}} }

// Merge adds the processes of another machine.
func (u Usage) Merge(other Usage) {
	for kind, seconds := range other.CPUSeconds {
		u.addProcesses(kind, seconds, other.PrivateMiB[kind], other.PeakResidentMiB[kind])
	}
}

func (u Usage) addProcesses(kind string, cpuSeconds float64, privateMiB, peakResidentMiB uint64) {
	u.CPUSeconds[kind] = ComputeRatio(u.CPUSeconds[kind]+cpuSeconds, 1)
	u.PrivateMiB[kind] = max(u.PrivateMiB[kind], privateMiB)
	u.PeakResidentMiB[kind] = max(u.PeakResidentMiB[kind], peakResidentMiB)
}

// UsageMeter measures Usage from the time of its creation.
type UsageMeter struct {
	kindByPID         map[int]string
	initialCPUSeconds map[int]float64
}

// StartUsageMeter measures this process and those of info. A pid of 0 marks a process on another machine.
func StartUsageMeter(info *devcluster.Info) *UsageMeter {
	meter := &UsageMeter{kindByPID: map[int]string{os.Getpid(): "generator"}, initialCPUSeconds: map[int]float64{}}
	for kind, nodes := range map[string][]devcluster.NodeInfo{"gateway": info.Gateways, "store": info.Stores} {
		for _, node := range nodes {
			meter.kindByPID[node.PID] = kind
		}
	}
	for _, mount := range info.Mounts {
		meter.kindByPID[mount.PID] = "mount"
	}
	meter.visitProcesses(func(pid int, cpuSeconds float64, _ procfs.ProcStatus) { meter.initialCPUSeconds[pid] = cpuSeconds })
	return meter
}

// ReadUsage omits the processes that have exited.
func (m *UsageMeter) ReadUsage() Usage {
	usage := NewUsage()
	m.visitProcesses(func(pid int, cpuSeconds float64, status procfs.ProcStatus) {
		usage.addProcesses(m.kindByPID[pid], cpuSeconds-m.initialCPUSeconds[pid], status.RssAnon>>20, status.VmHWM>>20)
	})
	return usage
}

func (m *UsageMeter) visitProcesses(visit func(pid int, cpuSeconds float64, status procfs.ProcStatus)) {
	for pid := range m.kindByPID {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		stat, statErr := process.Stat()
		if status, err := process.NewStatus(); err == nil && statErr == nil {
			visit(pid, stat.CPUTime(), status)
		}
	}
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
