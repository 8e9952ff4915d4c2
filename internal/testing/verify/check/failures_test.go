package check

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
)

func toDuration(seconds int) time.Duration { return time.Duration(seconds) * time.Second }

func newFault(name, target string, startSeconds, endSeconds int) history.Fault {
	return history.Fault{Name: name, Target: target, Start: toDuration(startSeconds), End: toDuration(endSeconds)}
}

// addError adds a read by client that fails with EIO.
func (b *builder) addError(client string, callSeconds, returnSeconds int) *history.Operation {
	read := b.addRead(history.File, 0)
	read.Client, read.Error, read.Call, read.Return = client, "EIO", toDuration(callSeconds), toDuration(returnSeconds)
	return read
}

func (b *builder) addStarvation(endSeconds int, share float64) {
	b.Starvation = []history.Starvation{{Interval: history.Interval{End: toDuration(endSeconds)}, Share: share}}
}

func TestErrorNeedsACauseThatTheContractNames(t *testing.T) {
	for _, test := range []struct {
		name        string
		isExplained bool
		fault       history.Fault
		build       func(*builder)
	}{
		{"early error in a gateway fault", false, newFault("gateway-kill", "gateway-1", 0, 20), func(b *builder) {
			b.addError("h0/a", 5, 6)
		}},
		{"early error on a full disk", false, newFault("gateway-full-disk", "gateway-1", 0, 20), func(b *builder) {
			b.addError("h0/a", 5, 6)
		}},
		{"old handle after a gateway fault", false, newFault("gateway-pause", "gateway-1", 0, 20), func(b *builder) {
			b.addError("h0/a", 100, 101).HasOldHandles = true
		}},
		{"old handle after its lease", true, newFault("host-pause", "h0", 0, 12), func(b *builder) {
			b.addError("h0/a", 100, 101).HasOldHandles = true
		}},
		{"pause far shorter than a lease", false, newFault("host-pause", "h0", 4, 6), func(b *builder) {
			b.addError("h0/a", 5, 7)
		}},
		{"host that reaches most gateways", false, newFault("host-partial-partition", "h0", 0, 14), func(b *builder) {
			b.addError("h0/a", 12, 13)
		}},
		{"error before the pause", false, newFault("host-pause", "h0", 7, 20), func(b *builder) {
			b.addError("h0/a", 5, 6)
		}},
		{"timeout without a fault", false, history.Fault{}, func(b *builder) { b.addError("h0/a", 20, 80) }},
		{"timeout in an outage", true, newFault("gateway-power-loss", "", 22, 75), func(b *builder) {
			b.addError("h0/a", 20, 80)
		}},
		{"timeout that outlasts a short fault", false, newFault("gateway-kill", "", 20, 25), func(b *builder) {
			b.addError("h0/a", 20, 80)
		}},
		{"timeout on a starved machine", true, history.Fault{}, func(b *builder) {
			b.addError("h0/a", 20, 80)
			b.addStarvation(80, 0.9)
		}},
		{"timeout on a busy machine", false, history.Fault{}, func(b *builder) {
			b.addError("h0/a", 20, 80)
			b.addStarvation(80, 0.7)
		}},
		{"timeout after starvation", false, history.Fault{}, func(b *builder) {
			b.addError("h0/a", 20, 80)
			b.addStarvation(75, 0.87)
		}},
		{"early error after a lease of starvation", true, history.Fault{}, func(b *builder) {
			b.addError("h0/a", 20, 21)
			b.addStarvation(20, 0.95)
		}},
		{"early error after a timeout of its process", true, newFault("bucket-outage", "", 0, 70), func(b *builder) {
			b.addError("h0/a", 5, 65)
			b.addError("h0/a", 66, 67)
		}},
		{"early error after a timeout on another host", false, newFault("bucket-outage", "", 0, 70), func(b *builder) {
			b.addError("h1/a", 5, 65)
			b.addError("h0/a", 66, 67)
		}},
		{"NFS session ends with its gateway", true, newFault("gateway-kill", "gateway-1", 0, 5), func(b *builder) {
			b.addError("nfs0/a", 40, 41).IsSessionLost = true
		}},
		{"NFS session ends without a gateway fault", false, newFault("store-kill", "", 0, 50), func(b *builder) {
			b.addError("nfs0/a", 40, 41).IsSessionLost = true
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			b := newBuilder("race/f.dat")
			b.MountTimeout, b.Faults = time.Minute, []history.Fault{test.fault}
			test.build(b)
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

func TestLockWithoutASaveIsHeldUnlessItsLeaseCanHaveExpired(t *testing.T) {
	for _, test := range []struct {
		fault         history.Fault
		expectedCount int
	}{
		{history.Fault{}, 1}, {newFault("gateway-kill", "gateway-1", 0, 20), 1},
		{newFault("host-pause", "h1", 0, 20), 1}, {newFault("host-pause", "h0", 0, 20), 0},
	} {
		b := newBuilder("locked/f.dat")
		first := b.addOperation(history.File, history.Lock, history.ExclusiveLock)
		second := b.addOperation(history.File, history.Lock, history.ExclusiveLock)
		first.Client, first.SaveCall, first.ReleaseCall, first.Return = "h0/a", 0, b.now+1, b.now+2
		second.Client, b.Faults = "h1/a", []history.Fault{test.fault}
		violations := b.findViolations()
		require.Len(t, violations, test.expectedCount, "%v", test.fault)
		for _, violation := range violations {
			require.Equal(t, MutualExclusion, violation.Promise)
		}
	}
}

func TestNothingIsGrantedFiveSecondsIntoABucketOutage(t *testing.T) {
	for _, kind := range []history.Kind{history.Lock, history.Write} {
		for now, expectedCount := range map[time.Duration]int{4900 * time.Millisecond: 0, 5100 * time.Millisecond: 1} {
			b := newBuilder("locked/f.dat")
			b.now, b.Faults = now, []history.Fault{newFault(history.BucketOutage, "", 0, 14)}
			if kind == history.Lock {
				b.addOperation(history.File, history.Lock, history.SharedLock)
			} else {
				b.addSave(history.Create, 1, 0)
				b.addVersion(b.path, 1)
			}
			require.Len(t, b.findViolations(), expectedCount, "%s at %s", kind, now)
		}
	}
}

func TestSetupIsRepeatedOnlyAfterTimeoutsThatStarvationExplains(t *testing.T) {
	for _, test := range []struct {
		name       string
		isRepeated bool
		change     func(*builder)
	}{
		{"starved timeout", true, func(*builder) {}},
		{"starvation that ends before the timeout", true, func(b *builder) { b.addStarvation(8, 0.8) }},
		{"timeout without starvation", false, func(b *builder) { b.Starvation = nil }},
		{"starvation only before the call", false, func(b *builder) { b.addStarvation(5, 0.8) }},
		{"early error", false, func(b *builder) { b.SystemCalls[0].Call = 8 * time.Second }},
		{"slow call without an error", false, func(b *builder) { b.SystemCalls[0].IsIOError = false }},
		{"wrong errno beside it", false, func(b *builder) { b.addError("h0/a", 9, 10).IsErrorDefinite = true }},
		{"early error on another host", false, func(b *builder) { b.addError("h1/a", 9, 10) }},
	} {
		b := newBuilder("race/f.dat")
		b.MountTimeout, b.SystemCalls = 3*time.Second, []*history.Operation{newSystemCall("h0/a", 5, 8.5, true)}
		b.addStarvation(10, 0.8)
		test.change(b)
		require.Equal(t, test.isRepeated, HasOnlyExplainedTimeouts(&b.History), test.name)
	}
}
