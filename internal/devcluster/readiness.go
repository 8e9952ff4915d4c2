package devcluster

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"time"

	"duplexfs.dev/duplexfs/internal/clock"
)

const (
	startTimeout = 3 * time.Minute
	probeTimeout = 5 * time.Second
)

// waitUntilReady polls checkReady. It fails at once, with the end of the log, if one of processes exits.
func waitUntilReady(ctx context.Context, subject string, processes []*Process, checkReady func(context.Context) error) error {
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
				return fmt.Errorf("%s exited during startup; %s ends with:\n%s", process.Name, process.LogPath, process.ReadLogTail(20))
			}
		}
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("%s is not ready: %w (%w)", subject, probeErr, err)
		}
	}
}

// callHTTP returns an error unless the response has a 2xx status.
func callHTTP(ctx context.Context, method, url string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Close = true // A pooled connection would not survive a restart of the process.
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("%s %s: %s", method, url, response.Status)
	}
	return nil
}
