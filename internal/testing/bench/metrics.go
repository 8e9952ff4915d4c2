package bench

import (
	"bufio"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// busyMetricsTimeout suits a node that is overloaded.
const busyMetricsTimeout = 30 * time.Second

// SumMetrics returns the sum over nodes of each series, by its name and labels.
func SumMetrics(nodes []devcluster.NodeInfo) (map[string]float64, error) {
	sums := map[string]float64{}
	for _, node := range nodes {
		err := addMetrics(sums, node.DebugAddress)
		if err != nil {
			return nil, fmt.Errorf("read the metrics of node %d: %w", node.ID, err)
		}
	}
	return sums, nil
}

func addMetrics(sums map[string]float64, address string) error {
	client := http.Client{Timeout: busyMetricsTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + address + "/metrics")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		series, text, _ := strings.Cut(lines.Text(), " ")
		value, err := strconv.ParseFloat(text, 64)
		if err == nil {
			sums[series] += value
		}
	}
	return lines.Err()
}

// CacheCounts are the gateways' reads of objects, and those among them that have waited for the bucket.
type CacheCounts struct {
	ReadCount, MissCount float64
}

// StartCacheMeter returns a function that counts the reads of gateways since this call. It returns zeros if the metrics
// of a gateway are unavailable, or if a restart has made them implausible.
func StartCacheMeter(gateways []devcluster.NodeInfo) func() CacheCounts {
	const reads, misses = "duplexfs_content_object_reads_total", "duplexfs_content_cache_misses_total"
	before, beforeErr := SumMetrics(gateways)
	return func() CacheCounts {
		after, err := SumMetrics(gateways)
		counts := CacheCounts{after[reads] - before[reads], after[misses] - before[misses]}
		if beforeErr != nil || err != nil || counts.MissCount < 0 || counts.MissCount > counts.ReadCount {
			return CacheCounts{}
		}
		return counts
	}
}
