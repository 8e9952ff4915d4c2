package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLatencyIncludesPauseOfPeerAndExcludesItsIdleTime(t *testing.T) {
	const start, clockOffset, pause, transit = time.Hour, time.Minute, 200 * time.Millisecond, time.Millisecond
	var local, remote latencyMeter
	for _, sendTime := range []time.Duration{start, start + pause - transit} {
		remote.recordFrame(frameHeader{sendTime: sendTime}, start+pause+clockOffset)
	}
	replyTime := start + pause + time.Second
	local.recordFrame(frameHeader{latencyEcho: remote.takeEcho(replyTime + clockOffset)}, replyTime+transit)
	require.Equal(t, pause+transit, local.tickMaximum)
	require.Zero(t, remote.takeEcho(replyTime+clockOffset))
}

func TestLateTickExtendsTimeoutsTemporarily(t *testing.T) {
	var meter stallMeter
	now := time.Hour
	runTicks := func(count int, interval time.Duration) time.Duration {
		for range count {
			now += interval
			meter.recordTick(now)
		}
		return meter.getGracePeriod()
	}
	require.Zero(t, runTicks(10, tickInterval))
	require.Equal(t, maxGracePeriod, runTicks(1, time.Second))
	require.Zero(t, runTicks(int(maxGracePeriod/graceDecay), tickInterval))
}
