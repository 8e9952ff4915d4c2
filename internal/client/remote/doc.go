// Package remote is a client's connection to the gateways: its lease, the deadlines and retries of its mutations,
// routing, the caches of directories and blocks, chunk holds, and the renewal and handover of locks.
//
// It knows nothing of open files or of callers. What it must know of them, it asks an Observer.
//
// # Lookups
//
// The directories of a path come from a cache, under leases that each shard grants for 1 s. Lookups carry the renewals
// for all shards of their gateway. After an idle period, one parallel round of calls renews them all.
//
// A page is a run of a directory's entries under a read lease of about one round trip. Pages answer the lookups that
// follow a listing. Each has the directory's version, which the leader keeps in memory and ends at any change, so a new
// lease with the same version covers the earlier pages too. The client recognizes scans, and requests further pages,
// subdirectories and the first bytes of files ahead.
//
// If a gateway is far away, the client also spends calls to save round trips. It renews leases in the background,
// requests a directory's first page with its lookup, and starts a writer's check of the bucket with the last lookup.
//
// # Timeouts
//
// A caller that hears nothing from a leader asks its followers who leads, and repeats its calls once they name a
// successor. During an outage, a call that directly follows a timeout in its directory waits only briefly, so that the
// timeouts of one system call do not add up.
//
// Invariant: a mutation takes effect before its deadline or never. The deadline precedes the return of its call and the
// expiry of any lock of its host.
package remote
