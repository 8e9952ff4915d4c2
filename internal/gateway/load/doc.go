// Package load owns the recent counts of mount calls by host, directory and locked file, the
// throttle of hosts that would starve the others, and the gates at which new work waits for CPU.
//
// When work waits over foregroundTarget for a core, the gates admit new work only as fast as the gateway finishes it.
// Raft, leases, lock waiters, exports and calls in progress are never delayed. The rest of the CPU time is shared in
// this ratio, and a share that is not used goes to the others:
//
//   - 4 for the reads, saves and unlocks of lock holders.
//   - 2 for imports, and 2 for the receipt of events. Beyond maxWaitingImportCount imports, events stay in the queue.
//   - 1 for the other calls of hosts, divided equally among the hosts. Beyond maxWaiterCount calls, the hosts with the
//     most must repeat theirs.
//
// Directory moves, scans and checks for lost events yield first, at backgroundTarget. Object clients cannot be slowed,
// so a flood of PUTs can leave hosts about a fifth of the CPU.
//
// While a gateway is short of CPU or its exports queue, the throttle slows the parallel changes of a host that is
// peerFactor times as busy as the others, to no less than minRate a second.
package load
