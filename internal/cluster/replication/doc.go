// Package replication owns the Raft groups of a node: their shared log, applied state, elections,
// leader leases, snapshots and membership. It does not interpret commands.
//
// One goroutine at a time, the loop, owns all Raft state and never waits for a sync or for the network. A
// writer goroutine syncs the log, each replica has an applier goroutine, and each connection has
// its own goroutines.
//
// # The path of a command
//
//  1. Submit queues the command. The loop packs the queued commands of a group into one entry.
//  2. The messages of all groups for one peer leave in one frame. The entries of all groups go into one log batch, with
//     one sync, which the leader runs in parallel with its followers. Followers that the quorum does not need get their
//     entries later in batches, or after commitTimeout if the entry has not committed by then.
//  3. Once a majority and the leader itself have synced the entry, the group's applier runs the state machine and
//     completes the proposal. Reads continue on the previous state, and wait only while the writes are published.
//  4. Followers learn the commit index from the next append or heartbeat, and apply in batches. Those messages also
//     carry the leader's writes, so a follower runs the commands only if it lacks the writes.
//
// A busy node paces its rounds, so that more commands share a sync. A round starts when fullRoundCount commands wait or
// the first is due. A command that a lock waiter needs is due at once, other mutations of hosts after
// ForegroundInterval, and synchronization after backgroundInterval.
//
// A command has at most MaxCommandBytes. A proposal is refused as overloaded above maxUncommittedBytes in its group, or
// maxOpenBatchBytes of unwritten log on its node. A command that panics is rolled back on every replica. A message
// between shards that panics is stored, and each new leader retries it, so that a build with the fix applies it.
//
// # Leases and idle groups
//
// A follower promises not to vote for another candidate until the leader's node has been silent for supportDuration, or
// up to maxGracePeriod longer if the follower was recently short of CPU. Any frame from that node renews the promises
// of all its groups, so an idle group sends nothing and writes nothing. Each frame echoes the send time of the last
// frame in the other direction. A leader holds its lease for leaderLeaseDuration from the echo of a quorum, and reads
// its own state without a message.
//
//   - After a longer gap a follower moves to a new support epoch. Its earlier promises are void, and the leader asks
//     for them again.
//   - A restarted node does not vote for supportDuration, because it has forgotten its promises.
//   - A leader that starts a transfer gives up its lease for the rest of the term.
//   - A leader that can send but not receive steps down and releases its followers.
//
// Reads are linearizable if the clock rates of two nodes differ by less than 10%. Writes do not depend on clocks.
// Leases use CLOCK_BOOTTIME, which counts suspension. If a hypervisor hides a pause from a node, the clock of a caller
// reveals it, and the node then renews its leases with one round trip.
//
// # Membership
//
// SetReplicas commits a target list of nodes. The leader then makes one change at a time: it adds a learner, streams a
// snapshot to it, promotes it once it has caught up, and removes a voter that is not in the target. If one voter
// replaces another among an odd number, both steps are one joint configuration, so that the loss of their common zone
// leaves a quorum. A removed replica deletes its data when a current member tells it to. If every member that it knew
// has left meanwhile, its data stays until the node is wiped or receives that group again.
//
// A replica's Raft id is never reused, and is bound to the random id of one disk. So a node with an empty disk neither
// votes nor answers until each leader has replaced the lost replica. A cluster is founded by its lowest node id, after
// every initial node has answered that it is empty. Nodes of different clusters refuse each other. A group never
// continues from a minority by itself, because that could lack acknowledged writes.
//
// # Detecting an old disk
//
// Log batches are numbered, and each start of the process records a random incarnation with its first batch number.
// Every frame reports the sender's last durable batch. Each peer stores that report as a witness, and returns it when a
// connection opens. A node whose own history lacks a witnessed batch has lost writes, and takes a new disk id as if it
// were empty. That also reveals a damaged last batch, which looks like a torn write.
//
// A restarted replica takes no part until it has the log position of every other member, or of a leader whose lease is
// valid. No timeout replaces these answers, but an operator can vouch for the disk. The replica then votes only for a
// log that reaches those positions, so lost writes need no witness to be safe.
//
// A copy from a time when a shard had one replica names no member to ask. A node therefore keeps its topology in the
// TLS directory too. If that one is newer and has other nodes, an empty data directory founds no cluster, and a sole
// replica waits until each of those nodes has connected. A snapshot that includes the TLS directory from before a
// second gateway joined looks like a cluster of one, unless --join is set.
//
// # Storage
//
// Package wal stores the log in raft/log, and package state the applied state in raft/state. A checkpoint makes the
// state durable and drops old segments, which bounds the replay at a restart. The log keeps liveFollowerSegments for a
// lagging follower, or offlineFollowerSegments if that is offline or its disk is slow, but no more than a quarter of
// the space that it has or could take. Beyond that the follower gets a snapshot, which is streamed in constant memory.
//
// A node that finds corruption exits. Its next start moves raft to raft.corrupted and begins empty. A leader whose disk
// is slow or full hands its groups over.
//
// # Tests
//
// The tests' disks lose unsynced data at every stop. This runs more seeds of mixed faults under load:
//
//	go test ./internal/cluster/replication -run RandomFaults -first-seed 100 -seed-count 200
//
// With DUPLEXFS_CHECK_WRITES=exact in its environment, a follower runs every command and logs each write that differs
// from the leader's. The value upgrade tolerates the encodings of two cluster versions.
//
// With --fault-injection a real node holds unsynced writes in its own memory, so SIGKILL loses them. It also follows
// faults.json in its data directory, such as {"full": true} or {"delay_ns": 500000000}.
package replication
