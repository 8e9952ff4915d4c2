// Package bench owns what all benchmarks share: latency histograms, file and object access with
// little overhead, resource usage of a cluster's processes, and the record of wrong answers.
package bench

import (
	"encoding/json"
	"math"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const maxRecordedLatency = time.Hour

// Histogram records latencies with an error below 1%. The zero value is empty, and it is safe for
// concurrent use. Its JSON form keeps every bucket, so that histograms of several machines merge.
type Histogram struct {
	mutex        sync.Mutex
	microseconds *hdrhistogram.Histogram
}

// Latency summarizes a Histogram.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	Max   float64 `json:"max_ms"`
}

// lockBuckets returns the buckets with h.mutex held.
func (h *Histogram) lockBuckets() *hdrhistogram.Histogram {
	h.mutex.Lock()
	if h.microseconds == nil {
		h.microseconds = hdrhistogram.New(1, maxRecordedLatency.Microseconds(), 2)
	}
	return h.microseconds
}

// Record adds one sample.
func (h *Histogram) Record(latency time.Duration) {
	defer h.mutex.Unlock()
	_ = h.lockBuckets().RecordValue(min(max(latency, 0), maxRecordedLatency).Microseconds()) // The value is in range.
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other *Histogram) {
	defer h.mutex.Unlock()
	defer other.mutex.Unlock()
	h.lockBuckets().Merge(other.lockBuckets())
}

// Summarize returns the count and the quantiles.
func (h *Histogram) Summarize() Latency {
	buckets := h.lockBuckets()
	defer h.mutex.Unlock()
	return Latency{
		Count: buckets.TotalCount(),
		P50:   float64(buckets.ValueAtQuantile(50)) / 1000,
		P99:   float64(buckets.ValueAtQuantile(99)) / 1000,
		Max:   float64(buckets.Max()) / 1000,
	}
}

// MarshalJSON implements json.Marshaler.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	defer h.mutex.Unlock()
	encoded, err := h.lockBuckets().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(string(encoded))
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var encoded string
	err := json.Unmarshal(data, &encoded)
	if err == nil {
		h.microseconds, err = hdrhistogram.Decode([]byte(encoded))
	}
	return err
}

// ComputeRatio returns numerator / denominator with three decimals, or 0 if denominator is 0.
func ComputeRatio[N, D ~int | ~int64 | ~uint64 | ~float64](numerator N, denominator D) float64 {
	if denominator == 0 {
		return 0
	}
	return math.Round(1000*float64(numerator)/float64(denominator)) / 1000
}
