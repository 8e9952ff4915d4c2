package admin

import (
	"cmp"
	"fmt"
	"slices"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile"
)

// Assessment answers the first questions of an operator.
type Assessment struct {
	// Condition is "healthy", "degraded", "partial outage" or "outage".
	Condition string `json:"condition"`
	Serving   Answer `json:"serving"`
	InSync    Answer `json:"in_sync"`
	// Actions says what to do, the most urgent first.
	Actions []string `json:"actions"`
}

// Answer has the value "yes", "partly", "no" or "unknown".
type Answer struct {
	Value  string `json:"value"`
	Reason string `json:"reason"`
}

// assessService counts the shards that answer reads, and those that also accept saves.
func assessService(
	topology *membership.Topology, replies []membership.Reply[nodeStatus],
) (answer Answer, unavailableCount int) {
	hasSpace := map[membership.NodeID]bool{}
	for _, reply := range replies {
		hasSpace[reply.Node] = !reply.Response.IsDiskFull
	}
	readable, writable := map[statemachine.ShardID]bool{}, map[statemachine.ShardID]bool{}
	hasFailingDownloads, hasFailingListings := false, false
	var failingReads reconcile.FailingReads
	for _, reply := range replies {
		failingReads = cmp.Or(failingReads, reply.Response.Sync.FailingDownloads, reply.Response.Sync.FailingListings)
		for _, shard := range reply.Response.Sync.Shards {
			hasFailingDownloads = hasFailingDownloads || reply.Response.Sync.AreDownloadsFailing
			hasFailingListings = hasFailingListings || reply.Response.Sync.AreListingsFailing
			voters := topology.Shards[shard.Shard].Voters
			usable := slices.DeleteFunc(slices.Clone(voters), func(node membership.NodeID) bool { return !hasSpace[node] })
			isContested := bucket.OwnershipState(reply.Response.OwnershipState) == bucket.OwnershipContested
			readable[shard.Shard] = true
			if reply.Response.Sync.IsBucketReachable && !isContested && len(usable) > len(voters)/2 {
				writable[shard.Shard] = true
			}
		}
	}
	total := topology.ShardCount()
	switch unavailableCount = total - len(readable); {
	case len(writable) == total && hasFailingDownloads:
		return Answer{"partly", "Reads fail for files whose content is only in the bucket."}, 0
	case len(writable) == total && hasFailingListings:
		return Answer{"partly", "Listings fail for directories that are not imported yet."}, 0
	case len(writable) == total && failingReads.Count > 0:
		return Answer{"partly", fmt.Sprintf("Reads from the bucket fail below %q.", "/"+failingReads.Prefix)}, 0
	case len(writable) == total:
		return Answer{"yes", "Hosts can read, save and lock files."}, 0
	case unavailableCount > 0:
		answer = Answer{"partly", fmt.Sprintf("File operations fail on %d of %d data shards.", unavailableCount, total)}
	default:
		answer = Answer{"partly", fmt.Sprintf("Saves fail on %d of %d data shards.", total-len(writable), total)}
	}
	if len(writable) == 0 {
		answer.Value = "no"
	}
	return answer, unavailableCount
}

// findBucketFault describes the first gateway that leads shards and cannot keep them synchronized, or returns "".
func findBucketFault(replies []membership.Reply[nodeStatus]) string {
	for _, reply := range replies {
		switch report := &reply.Response.Sync; {
		case len(report.Shards) == 0:
		case !report.IsBucketReachable:
			return fmt.Sprintf("Gateway %d has no contact with the bucket.", reply.Node)
		case report.AreUploadsFailing:
			return fmt.Sprintf("Gateway %d cannot upload to the bucket.", reply.Node)
		case report.AreListingsFailing || report.AreMostRequestsFailing:
			return fmt.Sprintf("Requests of gateway %d to the bucket fail.", reply.Node)
		}
	}
	return ""
}

func (s *Status) assessSynchronization(replies []membership.Reply[nodeStatus]) Answer {
	bucketFault := findBucketFault(replies)
	switch {
	case s.StuckCount > 0:
		return Answer{"no", fmt.Sprintf("Keys that cannot be imported or exported: %d.", s.StuckCount)}
	case s.refusedKey.Key != "":
		return Answer{"no", fmt.Sprintf("The store refuses requests for %q.", s.refusedKey.Key)}
	case s.exportOverdue > maxHealthyLag:
		return Answer{"no", fmt.Sprintf("The bucket is %.0f s behind the mounts.", s.ExportLagSeconds)}
	case bucketFault != "" && s.ExportBacklog+s.ImportBacklog > 0:
		return Answer{"no", bucketFault}
	case !s.IsBacklogKnown:
		return Answer{"unknown", "Not every shard reports its backlog."}
	case s.isFeedLate():
		return Answer{"no", fmt.Sprintf("The change feed is %.0f s behind the bucket.", s.FeedLagSeconds)}
	case s.importOverdue > maxHealthyLag:
		return Answer{"no", fmt.Sprintf("The mounts are %.0f s behind the bucket.", s.importOverdue.Seconds())}
	case bucketFault != "":
		return Answer{"unknown", bucketFault}
	case s.hasFailingCanary:
		return Answer{"unknown", "The lag of the change feed cannot be measured."}
	case s.hasUnmeasuredFeed:
		return Answer{"unknown", "The lag of the change feed has not been measured yet."}
	case s.failingKey.Key != "":
		return Answer{"unknown", fmt.Sprintf("The synchronization of %q has failed, and is retried.", s.failingKey.Key)}
	case s.State.LostPage != "":
		return Answer{"unknown", "Part of the evicted state is lost."}
	case s.hasSkippedMessages:
		return Answer{"unknown", "A message between shards has failed."}
	case len(s.drafts) > 0 && s.drafts[0].Seconds > maxHealthyLag.Seconds():
		return Answer{"partly", fmt.Sprintf("The bucket lacks durable writes that are not published, such as those to %q.",
			s.drafts[0].Path)}
	case s.MoveBacklog > 0 || len(s.Moves) > 0:
		return Answer{"partly", "The bucket is still following a directory rename."}
	}
	return Answer{
		"yes",
		fmt.Sprintf("The lag between the mounts and the bucket is %.1f s.", max(s.ImportLagSeconds, s.ExportLagSeconds)),
	}
}

func (s *Status) isFeedLate() bool {
	return s.FeedLagSeconds > maxHealthyLag.Seconds() && !s.hasFailingCanary
}

func (s *Status) addAction(isNeeded bool, format string, arguments ...any) {
	if isNeeded {
		s.Actions = append(s.Actions, fmt.Sprintf(format, arguments...))
	}
}

// addTransferProblems covers the faults that leave the contact with the bucket and its feed intact.
func (s *Status) addTransferProblems(replies []membership.Reply[nodeStatus]) {
	for _, reply := range replies {
		report := &reply.Response.Sync
		s.AddProblem(report.IsBucketReachable &&
			report.AreDownloadsFailing, "gateway %d cannot download from the bucket", reply.Node)
		s.AddProblem(report.IsBucketReachable &&
			report.AreUploadsFailing, "gateway %d cannot upload to the bucket", reply.Node)
		s.AddProblem(report.IsBucketReachable && report.AreListingsFailing, "gateway %d cannot list the bucket", reply.Node)
		s.AddProblem(report.IsBucketReachable &&
			report.AreMostRequestsFailing, "most bucket requests of gateway %d fail", reply.Node)
		if report.IsBucketReachable {
			s.addFailingReads(reply.Node, "downloads", report.FailingDownloads, report.AreDownloadsFailing)
			s.addFailingReads(reply.Node, "listings", report.FailingListings, report.AreListingsFailing)
			s.AddProblem(report.CanaryWriteFailure != "", "gateway %d cannot measure the lag of the change feed: %s",
				reply.Node, QuoteText(report.CanaryWriteFailure))
		}
	}
	s.AddProblem(s.importOverdue > maxHealthyLag, "imports are %.0f s behind", s.importOverdue.Seconds())
}

// addFailingReads omits reads if they all fail, which is a problem of its own.
func (s *Status) addFailingReads(
	node membership.NodeID, kind string, reads reconcile.FailingReads, areAllFailing bool,
) {
	s.AddProblem(reads.Count > 0 && !areAllFailing, "%d recent %s of gateway %d below %q failed: %s",
		reads.Count, kind, node, "/"+reads.Prefix, QuoteText(reads.Cause))
}

// addAdvice adds the actions that a healthy cluster can need too.
func (s *Status) addAdvice(replies []membership.Reply[nodeStatus]) {
	s.addUnpublishedAdvice()
	s.addEvictionAdvice()
	for _, reply := range replies {
		report := &reply.Response.Sync
		s.addAction(report.CanaryRemovalFailure != "", "Delete markers accumulate below .duplexfs/canary/. Permit "+
			"s3:DeleteObjectVersion there, or expire them with a lifecycle rule: %s",
			QuoteText(report.CanaryRemovalFailure))
		s.addAction(report.ThrottledRate > 0, "The bucket throttles writes below %q, so gateway %d slows "+
			"saves there to %.0f a second.", "/"+report.ThrottledPrefix, reply.Node, report.ThrottledRate)
		s.addAction(report.AreChecksLate(), "The checks of gateway %d for lost events are %.0f s late, so one "+
			"can take more than 60 s to heal. Raise --check-rate, which is %d, or add gateways.",
			reply.Node, report.CheckDelay.Seconds(), report.CheckRate)
	}
}

// isToleranceDrained reports whether the shards would survive the loss of a gateway, but for the drained ones.
func isToleranceDrained(topology *membership.Topology) bool {
	const minTolerantCount = 3
	drainedCount := 0
	for _, member := range topology.Members {
		if member.IsDrained && member.State != membership.StateRemoved {
			drainedCount++
		}
	}
	activeCount := topology.CountActiveNodes()
	return activeCount < minTolerantCount && min(activeCount+drainedCount, topology.ReplicaCount) >= minTolerantCount
}

// assessCluster sets s.Assessment from the other fields and the replies of the gateways that answered.
func (s *Status) assessCluster(topology *membership.Topology, replies []membership.Reply[nodeStatus]) {
	s.addTransferProblems(replies)
	isOverloaded := s.addOverloadProblems(replies)
	s.AddProblem(s.hasSkippedMessages, "a message between shards has failed, and is stored until its bug is fixed")
	s.AddProblem(s.refusedKey.Key != "", "the store refuses a request: %s", QuoteText(s.refusedKey.Cause))
	lacksTolerance := isToleranceDrained(topology)
	s.AddProblem(lacksTolerance, "a gateway is drained, so no other may fail")
	isExplained := !s.IsHealthy
	for _, node := range s.Nodes {
		s.AddProblem(!isExplained &&
			node.Health == "impaired", "gateway %d is impaired: it is stopping, or has just recovered from a fault", node.ID)
	}
	serving, unavailableCount := assessService(topology, replies)
	if serving.Value == "yes" && s.State.LostPage != "" {
		serving = Answer{"partly", "File operations fail where they need the evicted state that is lost."}
	}
	s.Assessment = Assessment{Serving: serving, InSync: s.assessSynchronization(replies), Actions: []string{}}
	refusal, action := assessOwnership(replies)
	if action != "" {
		s.AddProblem(s.IsHealthy, "the cluster does not own its prefix")
		s.Assessment = Assessment{"outage", refusal, Answer{"no", refusal.Reason}, []string{action}}
		return
	}
	defer s.addAdvice(replies)
	if s.Condition = "healthy"; s.IsHealthy {
		zones := topology.FindCriticalZones()
		s.addAction(zones != nil,
			"The loss of the zones %q would stop shards. Add gateways to the other zones, or change the replica count.", zones)
		return
	}
	s.Condition = map[string]string{"yes": "degraded", "partly": "partial outage", "no": "outage"}[serving.Value]
	s.addAction(s.State.LostPage != "", "Operations on some files fail. Put that object back below .duplexfs/evicted/, "+
		"or run duplexfs recover.")
	s.addAction(s.UnrecoveredCount > 0, "Unless duplexfs recover is running, run it again.")
	s.addAction(s.hasSkippedMessages, "Report the stack in the gateway's log. Its fix will apply the message.")
	hasAbsentNode := false
	for _, node := range s.Nodes {
		s.addAction(node.Health == "incompatible", "Install the same release on gateway %d as on the others.", node.ID)
		s.addAction(node.IsStorageStalled,
			"Check the disk of gateway %d, and restart the gateway if it stays blocked.", node.ID)
		if node.Health == "down" || node.Health == "lost" {
			hasAbsentNode = true
			s.addAction(!node.HasExpiredCertificate, "Start gateway %d (%s), or restore its network.", node.ID, node.Address)
			s.addAction(node.HasExpiredCertificate,
				"Check the clock and the certificate of gateway %d (%s). If the certificate has expired, "+
					"replace it with duplexfs certificate issue, or remove the gateway and join again.", node.ID, node.Address)
		}
	}
	if unavailableCount > s.suspendedCount {
		s.addAction(hasAbsentNode,
			"If those gateways run, check their status too: only this side of a partition may be down.")
		s.addAction(true,
			"If gateways or their disks are gone for good, duplexfs recover --dry-run shows what can be recovered.")
	} else {
		s.addAction(hasAbsentNode,
			"Until then, restart no other gateway. Use duplexfs node remove for one that is gone for good.")
	}
	s.addAction(lacksTolerance, "Run duplexfs node undrain, or add a gateway.")
	s.addAction(isOverloaded, "Add gateways or cores, or lower the load. duplexfs top names the busiest hosts.")
	s.addAction(s.HasCutLink, "Restore the network between the gateways that cannot connect.")
	for _, reply := range replies {
		report := &reply.Response.Sync
		s.addAction(report.IsBucketReachable && (report.AreDownloadsFailing || report.AreUploadsFailing ||
			report.AreListingsFailing || report.AreMostRequestsFailing),
			"Check the bucket permissions and the network of gateway %d. Its log has the store's error.", reply.Node)
		s.addAction(report.IsBucketReachable && report.FailingDownloads.Count+report.FailingListings.Count > 0,
			"Check the bucket policy and the encryption keys for the reads that fail on gateway %d.", reply.Node)
		s.addAction(report.IsBucketReachable && report.CanaryWriteFailure != "",
			"Check that gateway %d may use s3:DeleteObject below .duplexfs/canary/.", reply.Node)
		s.addAction(reply.Response.IsDiskFull, "Free disk space on gateway %d.", reply.Node)
		s.addAction(!reply.Response.Sync.IsBucketReachable,
			"Check the network and the bucket credentials of gateway %d, and that versioning is enabled.", reply.Node)
	}
	s.addAction(s.StuckCount > 0, "Remove the cause that is listed for each stuck key. The keys are then retried.")
	isRefused := s.refusedKey.Key != ""
	s.addAction(isRefused, "Check the bucket policy and the encryption key for %q.", s.refusedKey.Key)
	s.addAction(s.exportOverdue > maxHealthyLag && !isRefused,
		"Check whether the bucket is slow or throttles writes. Saves are slowed until exports catch up.")
	s.addAction(s.importOverdue > maxHealthyLag && !isRefused, "Check whether the bucket is slow or throttles reads.")
	s.addAction(s.isFeedLate() &&
		unavailableCount == 0, "Check the event notifications of the bucket, and the queue or the webhook.")
	s.addAction(len(s.Actions) == 0,
		"The cluster is repairing itself. Restart no gateway until duplexfs node wait returns.")
}
