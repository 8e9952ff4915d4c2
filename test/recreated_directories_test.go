package test

import (
	"fmt"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// A gateway caches a pruned directory for less than a second, and only on some paths, so the test uses many.
func TestPrunedDirectoriesCanBeCreatedAgainWithoutAFeed(t *testing.T) {
	const directoryCount = 40
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1, GatewayArgs: append([]string{"--queue-url="}, longLease...)})
	for index := range directoryCount {
		f.hosts[0].runScript(fmt.Sprintf("mkdir %d", index))
		f.putObject(fmt.Sprintf("%d/job/stage/input/scan", index), "body")
	}
	f.waitForOutput(f.hosts[0], "cat */job/stage/input/scan | wc -c", fmt.Sprint(directoryCount*len("body")))
	for index := range directoryCount {
		f.deleteObject(fmt.Sprintf("%d/job/stage/input/scan", index))
	}
	f.hosts[0].runScript(`ls | xargs -P 0 -n 1 sh -ec '
		while [ -e $0/job ]; do sleep 0.1; done
		mkdir $0/job $0/job/stage $0/job/stage/input
		printf text > $0/job/stage/input/result'`)
}
