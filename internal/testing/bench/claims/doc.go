// Package claims owns the claims benchmark: hosts work on documents through their mounts while
// services PUT and GET the same documents. The load is open loop, every read is checked, and so is
// the final state of both sides. docs/benchmarks.md defines the workload.
//
// # Figures
//
// The limits in docs/benchmarks.md decide within_limits. Of the other figures:
//
//   - read covers every read, cached or not. cache_hit_rate is the share that did not wait for the bucket.
//   - network_floor is the latency of one, two and three bare TCP round trips to the gateways' machines during the
//     load.
//   - start_delay is the part of a stat's latency that passed before the generator made the call.
//   - actions has the latency of each whole action with its lock waits, and slowest_action_ms the longest on a mount.
//   - worst_import_lag_ms is the longest time until a sampled PUT was visible, with the injected feed delay.
//   - cpu_us_per_file_operation divides all CPU time of each kind of process, including its work for PUTs and GETs, by
//     the number of file operations.
//
// An action that cannot start within 30 s counts as failed. S3 requests are retried as an SDK would, and file
// operations are not. A failed action excuses only the names that it used. With several generators, the reads and
// writes of all are ordered after the load, to within the clock_uncertainty that each generator logs.
package claims
