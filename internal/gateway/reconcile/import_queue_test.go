package reconcile

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

func TestBusyDirectoryLeavesWorkersAndAloneHasABacklog(t *testing.T) {
	const busyCount = 2 * importConcurrency
	var queue importQueue
	release, finished := make(chan struct{}), make(chan string, busyCount)
	pool := workqueue.NewPool(importConcurrency, 0, func(j job) {
		prefix := getKeyPrefix(j.task.key.Name)
		if prefix == "busy/" {
			<-release
		}
		queue.finishJob(prefix)
		finished <- j.task.key.Name
	})
	submitKey := func(key string) { queue.submitJob(job{task: &task{key: engine.Key{Name: key}}, pool: pool}) }
	for index := range busyCount {
		submitKey(fmt.Sprint("busy/", index))
	}
	submitKey("other/0")
	require.Equal(t, "other/0", <-finished)
	require.Eventually(t, func() bool { return queue.hasBacklog("busy/new") }, time.Minute, 10*time.Millisecond)
	require.False(t, queue.hasBacklog("other/new"))
	require.False(t, queue.hasBacklog("busy/below/new"))

	close(release)
	for range busyCount {
		<-finished
	}
	require.False(t, queue.hasWaitingJob())
	require.Empty(t, queue.directories)
}
