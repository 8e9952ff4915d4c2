package sync

import (
	"fmt"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// A gateway caches a pruned directory for less than a second, and only on some paths, so the test uses many.
func TestPrunedDirectoriesCanBeCreatedAgainWithoutAFeed(t *testing.T) {
	const directoryCount = 40
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Hosts: 1, Stores: 1, GatewayArgs: append([]string{"--queue-url="}, e2e.LongLease...),
	})
	for index := range directoryCount {
		f.Hosts[0].RunScript(fmt.Sprintf("mkdir %d", index))
		f.PutObject(fmt.Sprintf("%d/job/stage/input/scan", index), "body")
	}
	f.WaitForOutput(f.Hosts[0], "cat */job/stage/input/scan | wc -c", fmt.Sprint(directoryCount*len("body")))
	for index := range directoryCount {
		f.DeleteObject(fmt.Sprintf("%d/job/stage/input/scan", index))
	}
	f.Hosts[0].RunScript(`ls | xargs -P 0 -n 1 sh -ec '
		while [ -e $0/job ]; do sleep 0.1; done
		mkdir $0/job $0/job/stage $0/job/stage/input
		printf text > $0/job/stage/input/result'`)
}
