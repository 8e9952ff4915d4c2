// Package soak runs the claims workload for a long time under random faults. It checks every answer,
// that the resources of gateways and mounts do not grow, and that both sides end equal.
//
// An operation may fail only during a fault or in the 10 s after it, and never with ENOENT, EEXIST or ESTALE. A write
// has 60 s without a fault, and 3 minutes in all, to reach the other side. On an existing cluster the times of the
// faults are unknown, so failed operations are only counted and only the 3 minutes apply.
//
// Growth is the smallest sample of the last quarter less that of the second, or for goroutines less that of the start.
// It may be 25% plus a fixed allowance for each resource. A restart hides a leak, so only processes that have run since
// the first quarter count, and the default faults restart only a fixed minority.
package soak
