package sync

import (
	"testing"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

func TestLookupAfterABurstHealsALostPrefixBesideAFile(t *testing.T) {
	f := startClusterWithoutScan(t)
	f.WaitForMeasuredFeed()
	f.PutObject("scan", "old")
	// The first lookup of a name in this directory asks the bucket, and the second queues a check.
	f.Hosts[0].RunScript("for name in other{1..1000} scan; do test -f $name; test -f $name; done")
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	f.PutObject("scan/page", "new")
	f.ApplyToGateways(control.Rule{
		Action: control.Hold, Operations: []string{"ListObjectsV2"}, KeyPrefix: f.Bucket.Prefix + "scan/",
	})
	time.Sleep(40 * time.Second) // The checks are not due earlier, and each further lookup would queue another.
	f.WaitForHeldRequests(true)
	f.SetStoreFaults(control.Faults{})
	f.WaitForOutput(f.Hosts[0], "cat scan/page 2>&1 || true", "new")
}
