// Package reconcile owns the gateway's synchronization with the bucket. It consumes the change feed,
// schedules the procedures of package engine for each shard that the node leads, and answers the
// mount server's requests to check the bucket.
//
// # Imports
//
// An import needs a HEAD for the object's attributes. If the object states no permissions it also needs a listing,
// because a version that was overwritten before its import can be private.
//
// Beyond --eager-import-rate, the events of a shard wait up to deferredEventDelay for one batch. A new key in a listed
// directory is then imported from its event alone, unless a host has recently looked its name up. Its entry is
// unverified: a listing shows it, but any other use first sends the omitted requests, so nothing uses its bytes or
// permissions before they are known. A multipart upload, a marker and the first key of a new prefix are always
// imported with requests, and so is an event that can precede a delete for which the shard has no tombstone.
//
// An import has the effect of the events of all versions that it skips. The leader remembers those and the ones that it
// was asked for, and acknowledges their events without any work. So an event that has timed out costs nothing when it
// returns, however long the imports of its key take.
//
// One directory uses at most directoryImportConcurrency workers. Its further events return to the queue, so that those
// of other directories pass. Amazon SQS delivers nothing while 120,000 messages wait like that.
//
// # Lost events
//
// Each name that a host looks up, and each directory that it lists, is checked against the bucket after usedNameDelay,
// unless an export or import has done so meanwhile. No call waits for that. The queue of names is stored, so that a new
// leader continues it. Beyond --check-rate the checks take longer, and beyond maxUsedNameCount a name gets its check
// with a later use. The rarer cases (a prefix beside a file, a key beside a directory, a version below an export) are
// covered for fullCheckRate names a second. Up to maxPostponedCheckCount others follow once the gateway is quiet.
//
// Each shard also scans its listed directories within --scan-rate. It scans at the full rate only if it has a reason,
// such as a stale feed, an export, a difference or a new leader, and otherwise at idleScanRate. While the feed is
// stale, a lookup or listing that has no recent check (see checkLifetime) checks the bucket, and fails if it cannot.
//
// # Exports
//
// A file is exported --export-delay after its first unexported save. Later exports are spaced by the file's size, and
// ever further for a file that only grows, up to maxExportInterval. Deletes, duplexfs sync and strict mounts do not
// wait. A new file that is saved empty waits placeholderDelay for content or a rename.
//
// A multipart upload is aborted when its file is removed, renamed or cut to half its size. So that a file which is
// rotated faster than it uploads still reaches the bucket, a repeated case continues the upload.
//
// A key that has failed for stuckDuration is reported as stuck, and retried every stuckRetryDelay. A leader that hands
// its shard over has exportGracePeriod to finish its writes, so that their outcome is not unknown.
//
// # Directory moves
//
// A rename changes one entry. A walk then marks the new key of every file below it, at most walkMarkLimit keys ahead of
// the copies. Each file is copied by version id, and its old key is deleted afterwards. A file that is saved inside the
// tree is exported without waiting for the walk. All keys of one directory are on one shard, so a shard with many
// queued moves has the other gateways send its copies.
//
// The concurrency of moves halves after SlowDown, falls when their latency rises, and otherwise grows to
// maxMoveConcurrency. Moves yield the CPU to all other work.
//
// Before a rename, the gateway checks the bucket for deletes that it has not imported, for up to renameCheckTimeout. If
// that fails, or the directory is large, the move checks each old key instead.
package reconcile
