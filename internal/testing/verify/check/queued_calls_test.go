package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

func newSystemCall(client string, callSeconds, returnSeconds float64, isIOError bool) *history.Operation {
	return &history.Operation{
		Client: client, IsIOError: isIOError,
		Call: time.Duration(callSeconds * float64(time.Second)), Return: time.Duration(returnSeconds * float64(time.Second)),
	}
}

// In each case h0/a fails from 20 s to 21 s, with a timeout of 3 s.
func TestEarlyErrorMustDirectlyFollowATimeoutOnItsMount(t *testing.T) {
	type calls = []*history.Operation
	ownError, timeout := newSystemCall("h0/a", 20, 21, true), newSystemCall("h0/b", 16, 19.5, true)
	oldTimeout := newSystemCall("h0/b", 14, 17.5, true)
	for _, test := range []struct {
		name            string
		isExplained     bool
		faultEndSeconds int
		calls           calls
	}{
		{"after a timeout", true, 30, calls{timeout, ownError}},
		{"after a timeout that the kernel has retried", true, 30, calls{newSystemCall("h0/b", 16, 19.5, false), ownError}},
		{"queued during a timeout", true, 30, calls{newSystemCall("h0/b", 17.5, 20.9, true), ownError}},
		{"after a series of errors", true, 30, calls{oldTimeout, newSystemCall("h0/c", 18, 19.2, true), ownError}},
		{"after a gap in the series", false, 30, calls{oldTimeout, newSystemCall("h0/c", 18.6, 19.2, true), ownError}},
		{"after a success in the series", false, 30, calls{oldTimeout, newSystemCall("h0/c", 18, 19.2, false), ownError}},
		{"long after a timeout", false, 30, calls{oldTimeout, ownError}},
		{"before a timeout", false, 30, calls{newSystemCall("h0/b", 19, 22.5, true), ownError}},
		{"after another early error", false, 30, calls{newSystemCall("h0/b", 19, 19.5, true), ownError}},
		{"after a timeout on another host", false, 30, calls{newSystemCall("h1/b", 16, 19.5, true), ownError}},
		{"after the recovery", false, 10, calls{timeout, ownError}},
		{"with another errno", false, 30, calls{timeout, newSystemCall("h0/a", 20, 21, false)}},
	} {
		t.Run(test.name, func(t *testing.T) {
			b := newBuilder("race/f.dat")
			b.MountTimeout, b.SystemCalls = 3*time.Second, test.calls
			b.Faults = []history.Fault{newFault("gateway-power-loss", "", 5, test.faultEndSeconds)}
			b.addError("h0/a", 20, 21)
			violations := b.findViolations()
			if test.isExplained {
				require.Empty(t, violations)
			} else {
				require.Len(t, violations, 1)
				require.Equal(t, Availability, violations[0].Promise)
			}
		})
	}
}
