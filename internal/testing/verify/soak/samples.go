package soak

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// A run is divided into periodCount equal periods.
	periodCount      = 8
	samplesPerPeriod = 25
	scrapeTimeout    = 5 * time.Second
	bytesPerMiB      = 1 << 20
)

// The names of the resources in the report.
const (
	memoryResource     = "resident_mib"
	heapResource       = "heap_mib"
	diskResource       = "disk_mib"
	goroutineResource  = "goroutines"
	descriptorResource = "file_descriptors"
)

// process holds the samples of one gateway or mount since its last start.
type process struct {
	kind, name, debugAddress string
	// dataDirectory is empty for a mount, and for a gateway of an existing cluster.
	dataDirectory string

	startTime, initialFreeBytes float64
	samplesByResource           map[string]*[periodCount][]float64
}

func listProcesses(config Config) (processes []*process, err error) {
	for index, gateway := range config.Claims.Cluster.Gateways {
		processes = append(processes, &process{kind: "gateway", name: gateway.Address, debugAddress: gateway.DebugAddress})
		if config.Cluster != nil {
			processes[index].name = config.Cluster.Gateways[index].Name
			processes[index].dataDirectory = config.Cluster.Gateways[index].DataDirectory
		}
	}
	for _, mount := range config.Claims.Cluster.Mounts {
		processes = append(processes, &process{kind: "mount", name: mount.Host, debugAddress: mount.DebugAddress})
	}
	for _, process := range processes {
		if process.debugAddress == "" {
			return nil, fmt.Errorf("%s %s has no debug_address in the cluster description, so its resources cannot be measured",
				process.kind, process.name)
		}
	}
	return processes, nil
}

// collectSamples returns when ctx ends. It skips the times at which the process does not answer.
func (p *process) collectSamples(ctx context.Context, duration time.Duration) {
	for start := time.Now(); clock.Sleep(ctx, duration/(periodCount*samplesPerPeriod)) == nil; {
		period := min(int(time.Since(start)*periodCount/duration), periodCount-1)
		if metrics, err := scrapeMetrics(ctx, p.debugAddress); err == nil {
			p.addSample(period, metrics)
		}
	}
}

func (p *process) addSample(period int, metrics map[string]float64) {
	freeBytes := metrics["duplexfs_disk_free_bytes"]
	if startTime := metrics["process_start_time_seconds"]; p.samplesByResource == nil || startTime != p.startTime {
		p.startTime, p.initialFreeBytes, p.samplesByResource = startTime, freeBytes, map[string]*[periodCount][]float64{}
	}
	values := map[string]float64{
		memoryResource:    metrics["process_resident_memory_bytes"] / bytesPerMiB,
		heapResource:      metrics["go_memstats_heap_alloc_bytes"] / bytesPerMiB,
		goroutineResource: metrics["go_goroutines"], descriptorResource: metrics["process_open_fds"],
	}
	// The disk cache has its own limit, and is not counted.
	if p.dataDirectory != "" {
		values[diskResource] = measureDirectory(p.dataDirectory) / bytesPerMiB
	} else if freeBytes > 0 {
		values[diskResource] = (p.initialFreeBytes - freeBytes - metrics["duplexfs_content_disk_cache_bytes"]) / bytesPerMiB
	}
	for resource, value := range values {
		if p.samplesByResource[resource] == nil {
			p.samplesByResource[resource] = &[periodCount][]float64{}
		}
		p.samplesByResource[resource][period] = append(p.samplesByResource[resource][period], value)
	}
}

// scrapeMetrics returns the values of the Prometheus metrics without labels.
func scrapeMetrics(ctx context.Context, debugAddress string) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+debugAddress+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	body, err := io.ReadAll(response.Body)
	metrics := map[string]float64{}
	for line := range strings.Lines(string(body)) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			metrics[name] = value
		}
	}
	return metrics, err
}

// measureDirectory skips the files that are deleted meanwhile.
func measureDirectory(directory string) (byteCount float64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			byteCount += float64(info.Size())
		}
		return nil
	})
	return byteCount
}
