package soak

import (
	"io"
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
		{Name: "host-pause", Target: "h1", Start: 400 * time.Second, End: 412 * time.Second},
	}
	for name, testCase := range map[string]struct {
		startSeconds, endSeconds int
		err                      error
		isExplained              bool
	}{
		"timeout during a fault":         {95, 155, syscall.EIO, true},
		"timeout long after a fault":     {140, 200, syscall.EIO, false},
		"early EIO in a gateway fault":   {90, 101, syscall.EIO, false},
		"early EIO after a lease":        {413, 414, syscall.EIO, true},
		"failed request after a fault":   {155, 156, io.EOF, true},
		"failed request without a fault": {170, 171, io.EOF, false},
		"failure long after a fault":     {170, 171, syscall.EIO, false},
		"failure during a feed fault":    {301, 302, syscall.EIO, false},
		"ENOENT during a fault":          {101, 102, syscall.ENOENT, false},
		"late write around a fault":      {50, 200, nil, true},
		"late write before a fault":      {30, 151, nil, false},
		"late write long after a fault":  {101, 220, nil, false},
	} {
		err := incident{
			time.Duration(testCase.startSeconds) * time.Second, time.Duration(testCase.endSeconds) * time.Second, testCase.err,
		}.checkCause(&history.History{Faults: faults, MountTimeout: time.Minute})
		assert.Equal(t, testCase.isExplained, err == nil, name)
	}
}
