// Package verify checks the promises P1 to P7 from outside. A run records the operations of real
// clients while faults are injected, waits for both sides to converge, and checks the record.
//
// It uses only system calls, SQLite and the AWS SDK. Only the comparison of replicas reads internal state.
//
// # A run
//
//  1. Start the gateways, the store nodes and the mounts in a new directory.
//  2. Apply load and faults for --duration, and then repair every fault.
//  3. Require that every host can take every lock and can save. Read all files on all mounts, and all versions and
//     retained copies in the bucket. A comparison that finds no difference must start within --convergence-timeout.
//  4. Wait for --idle-time, use the handles that have been open since the start, and repeat step 3.
//  5. Check the history.
//  6. Require that the replicas of each shard reach one log index and have the same rows. During the whole run, each
//     gateway but the second also runs the commands of its leaders, and compares their effects.
//
// Unless flags give them, the seed also selects the number of gateways, the idle time, and settings that reach rare
// paths: --eager-import-rate=0, --state-limit=1KiB and a mount timeout of 3 s. The first line of a report shows them.
// Under any seed the first gateway has that state limit, the third that import rate, and a further mount has
// --shared-opens.
//
// With --cluster the checker injects nothing, so faults can come from outside. They must end within --duration. It
// needs the mounts on this machine and credentials that can read .duplexfs/retained/, assumes the default
// --race-window, and leaves its directory verify-SEED-ID in place.
//
// # Workloads
//
// Each file client is its own process. Every write has a unique id from which all its bytes are generated, and every
// read compares all of them. Package workload has the list of workloads.
//
// # Availability
//
// Besides the promises, a run requires that no process panics or exits unless its disk was full or corrupted, that no
// call blocks for 3 minutes, and that service resumes. No fault may cause ENOENT, EEXIST or ESTALE. Any other error
// needs one of these causes, and a takeover of a mount is none:
//
//   - The call has reached the mount's timeout, and the cluster was never healthy for half of it or for 10 s. It is
//     healthy from 10 s after a fault. The share of the time that a process has waited for a processor or the disk,
//     which the checker measures, does not count.
//   - The call overlaps the second after such a timeout on its mount, or after another error by this rule, and the
//     cluster is not yet healthy. The mount cannot tell whether the kernel has queued it behind the failed call.
//   - Since 10 s before the open, the mount was killed, its host was paused or cut off from all gateways for over 5 s,
//     the machine was starved for 9 s of 10, or a call of the same process has timed out.
//   - An NFS host has lost its session after a fault of a gateway.
//
// # What the checker cannot decide
//
//   - If a fault can have ended a lock, it counts as held only until the last successful fsync under it.
//   - A needless retained copy is counted, and is no violation.
//   - A needless conflict copy is counted as undecidable in one case: a temporary file in another directory was created
//     within 12 s after a PUT became visible, on a host that had not read it, while a gateway was failing. Both bodies
//     must survive.
//   - SQLite reports EIO from pread as corruption. That report is a violation unless a pread of the same transaction
//     returned EIO.
//   - The bounds of 60 s on stale reads need a longer --duration.
//
// # Negative controls
//
// In a test build, DUPLEXFS_FAILPOINT removes one safety mechanism, and the checker must then report a violation: P5
// for fencing, P6 for conditional-export and for audit, P1 for fsync, P2 for snapshot-reads, and replicas for
// log-time.
package verify
