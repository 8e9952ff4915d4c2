package soak

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

func TestIncidentNeedsAFaultThatExplainsIt(t *testing.T) {
	faults := []history.Fault{
		{Name: "gateway-kill", Start: 100 * time.Second, End: 150 * time.Second},
		{Name: "store-kill", Start: 110 * time.Second, End: 120 * time.Second},
		{Name: "feed-duplication", Start: 300 * time.Second, End: 310 * time.Second},
	}
	for name, testCase := range map[string]struct {
		startSeconds, endSeconds int
		err                      error
		isExplained              bool
	}{
		"failure during a fault":        {90, 101, syscall.EIO, true},
		"failure just after a fault":    {155, 156, syscall.EIO, true},
		"failure long after a fault":    {170, 171, syscall.EIO, false},
		"failure during a feed fault":   {301, 302, syscall.EIO, false},
		"ENOENT during a fault":         {101, 102, syscall.ENOENT, false},
		"late write around a fault":     {50, 200, nil, true},
		"late write before a fault":     {30, 151, nil, false},
		"late write long after a fault": {101, 220, nil, false},
	} {
		err := incident{
			time.Duration(testCase.startSeconds) * time.Second, time.Duration(testCase.endSeconds) * time.Second, testCase.err,
		}.checkCause(faults)
		assert.Equal(t, testCase.isExplained, err == nil, name)
	}
}
