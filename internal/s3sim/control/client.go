package control

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// The paths of the admin API on the S3 endpoint. No bucket name starts with an underscore.
const (
	PathPrefix     = "/_admin/"
	FaultsPath     = PathPrefix + "faults"
	StatisticsPath = PathPrefix + "statistics"
	ReadyPath      = PathPrefix + "ready"
)

// Statistics is the sum of the counters of all reachable nodes. A node's counters restart with it.
type Statistics struct {
	// Requests counts authenticated requests by access key and then by operation.
	Requests map[string]map[string]int64 `json:"requests"`
	// HeldRequests is the number of requests that a Hold or Delay rule is holding now.
	HeldRequests int64 `json:"held_requests"`
	// QueuedEvents is the number of committed events that no consumer has deleted.
	QueuedEvents int64 `json:"queued_events"`
}

// AddRequests adds count to a counter of Requests.
func (s *Statistics) AddRequests(accessKey, operation string, count int64) {
	if s.Requests == nil {
		s.Requests = map[string]map[string]int64{}
	}
	if s.Requests[accessKey] == nil {
		s.Requests[accessKey] = map[string]int64{}
	}
	s.Requests[accessKey][operation] += count
}

// Client calls the admin API. It makes one attempt per call.
type Client struct {
	// Endpoint is the store's S3 endpoint, such as http://127.0.0.1:9000.
	Endpoint string
	Region   string
	Root     Credentials
}

// CheckReady returns nil if the bucket exists and every shard has a leader.
func (c *Client) CheckReady(ctx context.Context) error {
	return c.call(ctx, http.MethodGet, ReadyPath, nil, &struct{}{})
}

// SetFaults replaces the fault configuration, including the one that --profile selected. It
// returns once every reachable node uses it. It needs a quorum, and outlasts restarts.
func (c *Client) SetFaults(ctx context.Context, faults Faults) error {
	body, err := json.Marshal(faults)
	if err != nil {
		return fmt.Errorf("encode faults: %w", err)
	}
	return c.call(ctx, http.MethodPut, FaultsPath, body, &Faults{})
}

// ResetFaults returns to the configuration that --profile selected.
func (c *Client) ResetFaults(ctx context.Context) error {
	return c.call(ctx, http.MethodDelete, FaultsPath, nil, &Faults{})
}

// GetFaults returns the fault configuration in use.
func (c *Client) GetFaults(ctx context.Context) (faults Faults, err error) {
	err = c.call(ctx, http.MethodGet, FaultsPath, nil, &faults)
	return faults, err
}

// GetStatistics returns the counters of the cluster.
func (c *Client) GetStatistics(ctx context.Context) (statistics Statistics, err error) {
	err = c.call(ctx, http.MethodGet, StatisticsPath, nil, &statistics)
	return statistics, err
}

func (c *Client) call(ctx context.Context, method, path string, body []byte, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, c.Endpoint+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	// Nodes share the port, so a retry on a new connection can avoid a paused node.
	request.Close = true
	digest := sha256.Sum256(body)
	payloadHash := hex.EncodeToString(digest[:])
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	credentials := aws.Credentials{AccessKeyID: c.Root.AccessKey, SecretAccessKey: c.Root.SecretKey}
	if err := v4.NewSigner().SignHTTP(ctx, credentials, request, payloadHash, string(S3), c.Region,
		time.Now()); err != nil {
		return fmt.Errorf("sign %s %s: %w", method, path, err)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err != nil {
		return fmt.Errorf("read the reply to %s %s: %w", method, path, err)
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s: %s: %s", method, path, response.Status, reply)
	}
	return json.Unmarshal(reply, result)
}
