// Package shard owns the assembly of one node: it runs the state machines of package machine on
// Raft groups, moves the messages between them, and follows the cluster's placement. Gateways and
// store nodes are both built on it.
//
// # Impaired and slow nodes
//
// A gateway is impaired while it has a cut link, a blocked or full disk, or no usable contact with the bucket. It hands
// its shards to replicas that are not impaired. Once it leads none, it takes no events and ends the calls of hosts,
// which then use another gateway. It still votes. If all replicas of a shard are impaired, the least impaired one
// leads.
//
// A node is slow if its peers measure a round trip far above the median for 3 s. It too hands over its shards, and
// returns 10 s after it recovers, or later after repeated relapses. At most a fifth of the nodes, or one, are treated
// so.
//
// # Eviction
//
// Each shard has an equal share of --state-limit. From 95% of that share down to 85%, its leader sweeps over the rows
// and evicts those that no operation has used since the previous sweep. Rows are stored exactly as they were, so inode
// numbers and file handles stay valid.
//
// Invariant: a row is either resident or in one page. An operation that misses an evicted row has no effect until it
// runs again with that row.
//
// A page is an object .duplexfs/evicted/ID-SHARD with up to pageBytes of rows. It consists of pageFormat and a
// MessagePack list of keys and values, compressed with Zstandard and sealed with AES-128-GCM under a key in the page
// index. Pages are read by version, so a PUT or a delete marker does no harm. A page is deleted pageDeletionDelay after
// its last use, or up to twice as late.
//
// Rows that no object can restore, or that pending work needs, are never evicted. If they exceed three quarters of the
// limit, the state grows to their size plus a quarter of the limit.
//
// # Read leases
//
// A read lease covers one reply about a directory's entries, lasts about one round trip, and is never recalled. A
// change that meets one waits until it ends, and that directory then gets none for leaseCooldown.
package shard
