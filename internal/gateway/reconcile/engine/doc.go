// Package engine owns the procedures that reconcile the bucket with the namespace: import, export,
// audit, listing and repair. Each is sequential code over small interfaces, so a test can interleave
// them at every request. Package reconcile decides when they run.
//
// # Protocol
//
// The leader of a shard runs one procedure at a time for each key, on that key's record in package keytable.
//
// Import: an event is only a hint. Unless it names a version that the record knows, the leader sends a HEAD, resolves
// the path and commits the version. The same command turns unexported content at that path into a conflict copy, and an
// exported save within its race window into a retained copy. The event is acknowledged afterwards. Only a key without a
// record is imported from its event alone, so the order of events never matters.
//
// Export: the leader reads the entry, commits an intent, and writes with If-Match on the ETag of the base, or with
// If-None-Match. A failed condition starts an import. The metadata item ExportMetadataName holds a unique id and the
// version that the write replaces. Object clients copy metadata, so only the oldest version with an id is the gateway's
// own.
//
// Unknown outcome: the key waits up to bucket.WriteLifetime for the write to appear in the version history, and then
// records it as abandoned. If it lands later, its id identifies it. It is never imported, and the next export replaces
// or deletes it.
//
// Audit: a condition also passes over a version with the same ETag, and a multipart upload can rank below a later
// write. If an event or the scan names a version directly below a gateway write that did not mean to replace it, that
// version becomes a conflict copy. If a delete shadowed it and the name is free, it gets its name back. MinIO can rank
// a PUT below an earlier write, so on other stores than Amazon S3 the scan also audits versions whose successor is only
// seconds newer.
//
// The record of a deleted key stays for 20 to 30 minutes, and longer while the feed is behind, an upload of the key is
// in progress, or it has abandoned writes. If a file program removed the key, its last PUT is remembered without a time
// limit.
//
// # Directories of an existing bucket
//
// A directory is in one of four states:
//
//   - Unused: only its parent knows it. Events for its keys are discarded.
//   - In use: a host has looked a name up in it. Events are imported, but the lookup of an absent name asks the bucket.
//   - Listed: the gateway answers every lookup. A directory becomes listed by readdir or rmdir, at its first lookup if
//     it has at most discoveredVersionCount versions, or by the scan if it has at most 1,000 entries.
//   - Subtree imported: the same holds below it. A rename needs this state, and mkdir and duplexfs import reach it too.
//
// A first listing returns each page as it arrives, and continues after a failover. A listing of the bucket has no user
// metadata, so the first stat of a listed object costs a HEAD.
//
// A prefix without a marker is an implicit directory. It gets a marker if a file program removes its last entry, and
// disappears if an object client deletes its last key.
//
// # Retained copies
//
// A PUT provably follows an export, and retains nothing, if it has the same bytes, carries the export's
// ExportMetadataName, or is a multipart upload over a small export on a store that ranks uploads by their start. A
// write is outside the race window only if the boot clock of the shard's leader proves that, so the window starts again
// with a new leader. For a PUT the store's timestamps must agree.
//
// Until a retained copy is in the bucket, it is replicated like a save. Afterwards the cluster has no state for it. It
// has the permissions of its source, without the access that its directories denied. If the directory is gone before
// the copy is written, the copy is private. Bytes of an archived or deleted version become holes.
//
// # Permissions that no object states
//
// An object without file attributes keeps the permissions of the file that it replaces, which can be up to
// maxPredecessorCount versions back, or else inherits those of its directory. In a sticky directory only the owner may
// write it. Where the order of a key and a delete or a new marker is unknown, the key is no more open than either.
//
// Those permissions exist only in the cluster. Where their loss would expose a file, the engine stores a permission
// record, which is an empty object that names one version. A directory gets a marker instead. A new cluster, recover
// and restore read the records. They are written at these times:
//
//   - A PUT without permissions replaces a private file: before its import.
//   - A program changes the owner or mode of a directory: before the export of its marker.
//   - An object client changes a marker, or a program moves a directory that has inherited its permissions: directly
//     afterwards.
//   - Only an older version has the permissions: at the first stat, or within --permission-check-interval.
//   - Their loss would expose nothing: by duplexfs drain.
//
// The marker of a private directory is copied before the keys below it and deleted after them, so that a new cluster
// finds those objects private.
//
// # Tests
//
// The tests run the real state machines and procedures against a model of the bucket, and switch between them at every
// request. An oracle checks that each acknowledged body is in a current object, unless the rules permit its
// replacement. For a deeper search:
//
//	go test ./internal/gateway/reconcile/engine -run AllSchedules -timeout 2h -deviation-limit 2
//	go test ./internal/gateway/reconcile/engine -run RandomSchedules -seed-count 1000000
package engine
