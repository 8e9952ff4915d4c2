package health

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

func TestLateDirectoriesOfACrashMakeNoShardStale(t *testing.T) {
	var consumer, sender DirectoryLags
	for index := range 1024 { // That many exports of one gateway can have an unknown outcome.
		require.True(t, consumer.RecordEvent(1, fmt.Sprint(index, "/"), maxFeedLag+time.Second))
	}
	report := &canaryReport{LateDirectories: consumer.takeUnreported()}
	require.Len(t, sender.addReport(report), 1024)
	require.Empty(t, report.LateShards)
}

// See journal/bugs/late-directories-made-shards-stale.md.
func TestKnownBugLateDirectoriesBeyondTheLimitMakeTheirShardStale(t *testing.T) {
	const age = maxFeedLag + time.Second
	var consumer, sender DirectoryLags
	require.False(t, consumer.RecordEvent(1, "current/", maxFeedLag))
	for index := range maxLateDirectoryCount {
		require.True(t, consumer.RecordEvent(1, fmt.Sprint(index, "/"), age))
	}
	require.True(t, consumer.RecordEvent(1, "0/", age))
	require.False(t, consumer.RecordEvent(2, "further/", age))
	report := &canaryReport{LateDirectories: consumer.takeUnreported()}
	require.False(t, consumer.IsAnyStale())
	consumer.mergeTable(sender.addReport(report), clock.Now())
	require.Empty(t, report.LateShards)
	require.True(t, consumer.IsAnyStale())
	require.Len(t, consumer.ListStalePrefixes(), maxLateDirectoryCount)

	require.True(t, consumer.RecordEvent(2, "further/", age))
	report = &canaryReport{LateDirectories: consumer.takeUnreported()}
	require.NotContains(t, sender.addReport(report), "further/")
	require.Equal(t, []lateShard{{2, age}}, report.LateShards)
}
