package bench

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// MachineCounters tell a stall of the machine from one of the product. Each is 0 where the kernel does not report it.
type MachineCounters struct {
	DiskWrittenBytes int64 `json:"disk_written_bytes"`
	DiskWriteCount   int64 `json:"disk_write_count"`
	// DiskWriteMs is the sum of the durations of the writes, including their time in the disk's queue.
	DiskWriteMs int64 `json:"disk_write_ms"`
	// StolenMs is how long the CPUs of a virtual machine have waited for its host, in all.
	StolenMs int64 `json:"stolen_ms"`
}

// Add adds factor times other.
func (c *MachineCounters) Add(other MachineCounters, factor int64) {
	c.DiskWrittenBytes += factor * other.DiskWrittenBytes
	c.DiskWriteCount += factor * other.DiskWriteCount
	c.DiskWriteMs += factor * other.DiskWriteMs
	c.StolenMs += factor * other.StolenMs
}

// ReadMachineCounters returns the totals since the boot, with those of the disk that holds path.
func ReadMachineCounters(path string) (counters MachineCounters) {
	fields := readDiskFields(path)
	if len(fields) > 7 { // See Documentation/block/stat.rst of Linux.
		const sectorBytes = 512
		counters.DiskWriteCount, counters.DiskWrittenBytes = fields[4], fields[6]*sectorBytes
		counters.DiskWriteMs = fields[7]
	}
	proc, err := procfs.NewDefaultFS()
	if err == nil {
		stat, _ := proc.Stat()
		counters.StolenMs = int64(1000 * stat.CPUTotal.Steal)
	}
	return counters
}

func readDiskFields(path string) (fields []int64) {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return nil
	}
	text, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	for field := range strings.FieldsSeq(string(text)) {
		value, _ := strconv.ParseInt(field, 10, 64)
		fields = append(fields, value)
	}
	return fields
}
