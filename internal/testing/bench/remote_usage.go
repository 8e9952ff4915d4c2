package bench

import (
	"bufio"
	"fmt"
	"log/slog"
	"net/http"
	"time"
)

const metricsTimeout = 2 * time.Second

// readRemoteProcess reads the metrics of the process whose --debug-listen is address.
func readRemoteProcess(address string) (sample processSample, exists bool) {
	client := http.Client{Timeout: metricsTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + address + "/metrics")
	if err != nil {
		slog.Warn("the CPU figures omit a process", "error", err)
		return sample, false
	}
	defer response.Body.Close()
	var residentBytes float64
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		_, err := fmt.Sscanf(lines.Text(), "process_cpu_seconds_total %g", &sample.cpuSeconds)
		exists = exists || err == nil
		_, _ = fmt.Sscanf(lines.Text(), "process_resident_memory_bytes %g", &residentBytes)
		_, _ = fmt.Sscanf(lines.Text(), "process_start_time_seconds %g", &sample.startTime)
	}
	sample.peakResidentMiB = uint64(residentBytes) >> 20
	return sample, exists
}
