// Package workload runs the clients of the checker on real mounts and on the S3 API, and records
// every operation.
//
// The flag --workloads selects among these:
//
//   - register: Hosts replace files through a temporary name.
//   - listing: A host saves a file just after another has listed its directory or looked up its siblings. That host
//     then opens it.
//   - metadata: Two hosts take turns to create, save, chmod, rename and remove files and directories. The other calls
//     stat and readdir just before and after each change. At the end both create one name.
//   - contended: Hosts edit one file under flock without any delay. Other processes are killed while they wait for that
//     lock.
//   - imported: Only the API writes these files, and hosts read them.
//   - locked: Hosts read and write under flock, fcntl, OFD and sidecar locks: shared and exclusive, blocking and not.
//     Under the sidecar lock they rename files from other directories.
//   - ranges: Hosts update records of one file under byte-range locks.
//   - indexed: Hosts lock a range of an index file, and update a record of a data file that stays open.
//   - sqlite: Four threads on each host, each with its own connection, commit to one SQLite database.
//   - append: Hosts append to common logs.
//   - shared: Both sides read, edit and replace a few files continuously, and the API deletes them.
//   - race: Two mutations on a new file, nested, sequential, concurrent or after a stale read: create, truncate, edit,
//     rename over, unlink, PUT, multipart upload, API delete.
//   - mmap: Hosts save with ftruncate, a shared mapping and msync, under locks and in races.
//   - backup: Races with a save that renames the old file to a backup, puts a new one in its place and unlinks the
//     backup.
//   - slow-put: Races with a PUT whose body pauses halfway.
//   - race-variants: Races with a temporary file that is copied in place or moved by a hard link, with PUTs that keep
//     the metadata, and with multipart exports.
//   - late-rename: A PUT lands 6 s or 13 s after the save of a temporary file, and before its rename.
//   - killed: SIGKILL ends a writer halfway through a rewrite: in place, after O_TRUNC or through a mapping, with and
//     without a lock.
//   - idle: Handles stay open for the whole run while another client renames, replaces or deletes the file. Then they
//     lock or save.
//   - tree: A directory is renamed three times, or back and forth, while API clients write under the old prefix and
//     hosts edit, move and unlink under the new one. Then one of: rm -r against a PUT, two renames that would form a
//     cycle, a rename of an unlisted prefix, a move of a file with unsaved data.
//   - large-tree: The same renames, of one directory with 6,000 files.
//   - nfs: --nfs adds it. Three NFS hosts for each mount read, replace, edit and lock the files of register, shared and
//     locked. They speak the protocol without a kernel, save by close or unlock, and reboot after an error.
//
// A further mount with --shared-opens joins ranges, indexed and append with two processes each. Between their steps,
// one process there takes part in register, shared, locked, mmap and sqlite.
package workload
