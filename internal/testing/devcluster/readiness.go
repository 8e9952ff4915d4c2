package devcluster

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	startTimeout       = 3 * time.Minute
	probeTimeout       = 5 * time.Second
	bucketProbeTimeout = 20 * time.Second
)

// waitUntilReady polls checkReady. It fails at once, with the end of the log, if one of processes exits.
func waitUntilReady(
	ctx context.Context, subject string, processes []*Process, checkReady func(context.Context) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		probeCtx, cancelProbe := context.WithTimeout(ctx, probeTimeout)
		probeErr := checkReady(probeCtx)
		cancelProbe()
		if probeErr == nil {
			return nil
		}
		for _, process := range processes {
			if !process.IsRunning() {
				return fmt.Errorf("%s exited during startup; %s ends with:\n%s", process.Name, process.LogPath,
					process.ReadLogTail(20))
			}
		}
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("%s is not ready: %w (%w)", subject, probeErr, err)
		}
	}
}

// CheckReady returns nil if a node reports that it is healthy and that every shard has a leader.
func (p *Process) CheckReady(ctx context.Context) error { return p.checkEndpoint(ctx, "/readyz") }

// WaitForBucketProbes returns once each gateway has probed the bucket, or after bucketProbeTimeout. A fault
// of the store that begins earlier keeps that gateway from accepting any change.
func (c *Cluster) WaitForBucketProbes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, bucketProbeTimeout)
	defer cancel()
	for _, gateway := range c.Gateways {
		for {
			err := gateway.checkEndpoint(ctx, "/debug/bucket-probe")
			if err == nil || !strings.Contains(err.Error(), http.StatusText(http.StatusServiceUnavailable)) ||
				clock.Sleep(ctx, pollInterval) != nil {
				break
			}
		}
	}
}

func (p *Process) checkHealthy(ctx context.Context) error { return p.checkEndpoint(ctx, "/healthz") }

func (p *Process) checkEndpoint(ctx context.Context, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.DebugAddress+path, nil)
	if err != nil {
		return err
	}
	request.Close = true // A pooled connection would not survive a restart of the process.
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		cause, _ := io.ReadAll(response.Body)
		return fmt.Errorf("GET %s: %s: %s", request.URL, response.Status, cause)
	}
	return nil
}
