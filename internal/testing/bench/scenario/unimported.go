package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"sort"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// These benchmarks use parts of the base layer that no host has used.

// baseYear is the first directory of claims in the base layer.
type baseYear struct {
	simdata.Layer
	directory  string
	claimCount int
}

func findBaseYear(layer simdata.Layer) (baseYear, error) {
	if layer.Count == 0 {
		return baseYear{}, errors.New("the bucket has no base layer; set --seed-objects")
	}
	year := baseYear{Layer: layer, directory: path.Dir(path.Dir(layer.GetKey(0)))}
	year.claimCount = sort.Search(layer.Count/simdata.DocumentsPerClaim, func(claim int) bool {
		return !strings.HasPrefix(layer.GetKey(getFirstDocument(claim)), year.directory+"/")
	})
	return year, nil
}

func getFirstDocument(claim int) int { return claim * simdata.DocumentsPerClaim }

// checkBaseDocument reads the document at index, whose year now has the path directory.
func (s *session) checkBaseDocument(mountIndex int, year *baseYear, directory string, index int) error {
	file := s.getPath(mountIndex, directory+strings.TrimPrefix(year.GetKey(index), year.directory))
	content, err := os.ReadFile(file)
	return errors.Join(err, bench.CheckDocument(file, content, simdata.Header{Sequence: uint64(index)}))
}

// ColdReadReport holds the figures of RunColdReads.
type ColdReadReport struct {
	MedianMs float64 `json:"median_ms"`
	// RequestsPerRead includes the gateways' periodic requests.
	RequestsPerRead map[string]float64 `json:"gateway_bucket_requests_per_read"`
}

// RunColdReads reads one document in each of readCount claims of one year, in sequence.
func RunColdReads(ctx context.Context, info *devcluster.Info, readCount int) (*ColdReadReport, error) {
	year, err := findBaseYear(info.BaseLayer)
	if err == nil && (readCount < 1 || readCount >= year.claimCount) {
		err = fmt.Errorf("the read count is %d, expected 1 to %d", readCount, year.claimCount-1)
	}
	if err != nil {
		return nil, err
	}
	return runSession(ctx, info, "cold", func(s *session) (*ColdReadReport, error) {
		claims := rand.Perm(year.claimCount)
		err := s.checkBaseDocument(0, &year, year.directory, getFirstDocument(claims[readCount]))
		countRequests := bench.StartRequestMeter(ctx, info)
		var durations []float64
		for err == nil && len(durations) < readCount {
			start, index := time.Now(), getFirstDocument(claims[len(durations)])
			err = s.checkBaseDocument(0, &year, year.directory, index)
			durations = append(durations, getMillisecondsSince(start))
		}
		if err != nil {
			return nil, err
		}
		slices.Sort(durations)
		report := &ColdReadReport{MedianMs: durations[readCount/2], RequestsPerRead: map[string]float64{}}
		for operation, count := range countRequests() {
			report.RequestsPerRead[operation] = bench.ComputeRatio(count, readCount)
		}
		return report, nil
	})
}

// LargeDirectoryConfig selects the steps of RunLargeDirectory.
type LargeDirectoryConfig struct {
	// Renames renames the directory before it is listed. KillsGateway needs Cluster.
	Renames, KillsGateway bool
	Cluster               *devcluster.Cluster
}

// LargeDirectoryReport holds the figures of RunLargeDirectory.
type LargeDirectoryReport struct {
	Entries        int     `json:"entries"`
	RenameSeconds  float64 `json:"rename_seconds,omitempty"`
	FirstEntriesMs float64 `json:"first_entries_ms"`
	ListingSeconds float64 `json:"listing_seconds"`
	// LongestWaitSeconds is that of one read of the directory.
	LongestWaitSeconds float64          `json:"longest_wait_seconds"`
	BucketRequests     map[string]int64 `json:"gateway_bucket_requests"`
}

// RunLargeDirectory lists one year of the base layer, and compares each name.
func RunLargeDirectory(
	ctx context.Context, info *devcluster.Info, config LargeDirectoryConfig,
) (*LargeDirectoryReport, error) {
	year, err := findBaseYear(info.BaseLayer)
	if err == nil && config.KillsGateway && config.Cluster == nil {
		err = errors.New("--kill-gateways needs a temporary cluster")
	}
	if err != nil {
		return nil, err
	}
	return runSession(ctx, info, "large", func(s *session) (*LargeDirectoryReport, error) {
		report, countRequests := &LargeDirectoryReport{Entries: year.claimCount}, bench.StartRequestMeter(ctx, info)
		faultErr := make(chan error, 1)
		go func() { faultErr <- config.restartGateways(ctx) }()
		directory := year.directory
		if config.Renames {
			start := time.Now()
			directory += "-" + s.directory
			err = os.Rename(s.getPath(0, year.directory), s.getPath(0, directory))
			report.RenameSeconds = getSecondsSince(start)
		}
		if err == nil {
			err = s.compareClaims(&year, directory, report)
		}
		report.BucketRequests = countRequests()
		for count := 0; err == nil && count < 100; count++ {
			index := getFirstDocument(rand.N(year.claimCount)) + count%simdata.DocumentsPerClaim
			err = s.checkBaseDocument(1, &year, directory, index)
		}
		return report, errors.Join(err, <-faultErr)
	})
}

// restartGateways kills each gateway in turn, and so also the one that does the work.
func (c *LargeDirectoryConfig) restartGateways(ctx context.Context) error {
	const interval = 3 * time.Second
	for index := 0; c.KillsGateway && index < len(c.Cluster.Gateways); index++ {
		gateway := c.Cluster.Gateways[index]
		time.Sleep(interval)
		gateway.Kill()
		time.Sleep(interval)
		err := errors.Join(gateway.Restart(ctx),
			bench.WaitUntil(ctx, time.Now().Add(bulkTimeout), func() error { return gateway.CheckReady(ctx) }))
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *session) compareClaims(year *baseYear, directory string, report *LargeDirectoryReport) error {
	start := time.Now()
	opened, err := os.Open(s.getPath(0, directory))
	if err != nil {
		return err
	}
	defer opened.Close()
	for claim := 0; ; {
		readStart := time.Now()
		names, err := opened.Readdirnames(100)
		report.LongestWaitSeconds = max(report.LongestWaitSeconds, getSecondsSince(readStart))
		report.ListingSeconds = getSecondsSince(start)
		if claim == 0 {
			report.FirstEntriesMs = getMillisecondsSince(start)
		}
		if errors.Is(err, io.EOF) && claim == year.claimCount {
			return nil
		}
		if err != nil {
			return fmt.Errorf("after %d of %d entries: %w", claim, year.claimCount, err)
		}
		for _, name := range names {
			expected := path.Base(path.Dir(year.GetKey(getFirstDocument(claim))))
			if name != expected || claim == year.claimCount {
				return fmt.Errorf("entry %d of %s is %q, expected %d entries and %q",
					claim, directory, name, year.claimCount, expected)
			}
			claim++
		}
	}
}
