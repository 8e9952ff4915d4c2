package bench

import (
	"strings"
	"time"
)

// The periods for which reports state prices.
const (
	Day   = 24 * time.Hour
	Month = 30 * Day
)

// getRequestPrice returns the class of an operation, and the dollars that a million cost on Amazon S3
// Standard or SQS in us-east-1.
func getRequestPrice(operation string) (class string, dollars float64) {
	switch {
	case strings.Contains(operation, "Message"):
		return "queue", 0.4
	case strings.HasPrefix(operation, "Head"):
		return "head", 0.4
	case strings.HasPrefix(operation, "Get"):
		return "get", 0.4
	case strings.HasPrefix(operation, "List"):
		return "list", 5
	case strings.HasPrefix(operation, "Delete"), strings.HasPrefix(operation, "Abort"):
		return "write", 0
	}
	return "write", 5
}

// PriceRequests returns the dollars per period, by class and in total, of counts requests in elapsed.
func PriceRequests(counts map[string]int64, elapsed, period time.Duration) map[string]float64 {
	prices := map[string]float64{}
	for operation, count := range counts {
		class, dollars := getRequestPrice(operation)
		prices[class] += dollars * float64(count)
		prices["total"] += dollars * float64(count)
	}
	for class, microdollars := range prices {
		prices[class] = ComputeRatio(microdollars*period.Seconds(), 1e6*elapsed.Seconds())
	}
	return prices
}
