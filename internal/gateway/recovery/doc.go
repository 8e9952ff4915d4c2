// Package recovery owns `duplexfs recover`, which returns a cluster to service after shards have lost their majority:
// it writes what the surviving replicas have to the bucket, and starts the shards empty. It also keeps the records in
// the bucket that must outlive a majority, namely revocations and the removals of lost gateways.
//
// # Steps
//
//  1. The lost gateways are removed. One that is only behind a partition learns that from the bucket, and exits.
//  2. Each shard without a majority continues from its most current replica.
//  3. All shards stop serving for one lease period, and then export the saves, renames, moves and deletes that the
//     bucket lacks, including those in drafts and outboxes. If that includes a file, they wait 10 s for object writes
//     that race with it.
//  4. All shards start again from the bucket. Hosts wait until the extended attributes are back.
//
// The cluster keeps the report until it has been printed, so an interrupted run can be repeated.
//
// # Shards from different times
//
// Invariant: an object is deleted or replaced only if a program unlinked its file, or once that file, or the one that
// was renamed over it, is in the bucket. The report lists every other case:
//
//   - The key has a version that is not known to be older than the save, or was exported and deleted after the last
//     surviving change. The save becomes a conflict copy.
//   - The key has an older file whose rename or replacement is missing. If a save needs the key, that file becomes a
//     private conflict copy. Otherwise the object stays.
//   - The rename or replacement of a file is missing, and its old key was reused or deleted. That file becomes a
//     private conflict copy.
//   - An object write raced with an exported save, or the file's writer cannot have seen it. The loser becomes a
//     conflict copy, which is private unless it is an upload that raced.
//   - The store refuses a key, fails on it alone for 15 s or has archived it, or --skip names it. The file stays at the
//     key of its last export. If that lacks its bytes, it becomes a conflict copy in the nearest directory that accepts
//     one. If the store refuses all writes, the run fails and keeps the saves.
//   - A directory and an unknown marker disagree. The directory keeps its owner, and the mode bits that both have.
//   - The bytes of a large save were only on the lost disks. The file keeps its last exported version.
//
// Only its owner can read a private conflict copy.
package recovery
