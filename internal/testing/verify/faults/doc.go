// Package faults injects a seeded schedule of faults into a development cluster.
//
// Each domain (gateways, store nodes, hosts, bucket requests, the feed) has its own sequence of
// faults. The sequences run concurrently, so faults occur alone and combined. Disks are damaged only
// within a fixed minority of each tier, which is the limit of P1, or after the cluster reports that it is healthy.
//
// duplexfs verify --help lists the faults. These need more than their names:
//
//   - kill also loses unsynced writes. power-loss kills all nodes of a tier, and power-loss-all every process.
//   - pause stops a minority for up to 14 s, and stutter stops one process repeatedly for up to 1.5 s.
//   - partial-partition and cut-link separate one pair of nodes. clock-jump moves one wall clock by up to 48 hours.
//   - old-majority lets a node with an old disk form a majority with the peers that missed the same writes.
//   - rolling-wipe empties each gateway's disk in turn, as soon as duplexfs node wait succeeds, while exports are
//     throttled.
//   - pause-lock-holder and pause-lockless-writer pause a host with unsaved data for longer than its lease.
//   - takeover-kill kills the old or the new process during the takeover of a mount.
//   - destroy removes a minority for good. long-cut-link and long-full-disk last about 2 minutes, and excuse nothing
//     after the first 20 s. These three run only if they are named exactly.
package faults
