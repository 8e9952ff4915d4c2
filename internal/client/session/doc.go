// Package session owns one host's opens, saves, names and locks, for any front end. It decides when a handle is saved
// or advanced, and does the I/O for that through package remote. Callers are opaque ids.
//
// One mutex guards all state. Each exported method takes it once, and every other function requires it. Only
// runUnlocked and the waits release it, so any call that takes a context can see the state change. A turn keeps the
// other calls of one handle or one lock owner out meanwhile.
//
// docs/mount.md has the rules that programs rely on. These are their special cases.
//
// # Advances
//
//   - A handle advances across an object write that has changed the file's name or permissions only if its opener could
//     open the file now. Otherwise a new lock through it fails with EIO.
//   - A writable handle also advances when its own process truncates its unsaved bytes away through another handle and
//     saves that. If it writes again before that save, its own save is a conflict copy.
//   - If a file is rewritten under an O_APPEND handle that has read it, the appends go to the new revision, and the
//     handle keeps its own until its program syncs, locks or unlocks. After about 512 KiB of such appends its reads can
//     fail until then.
//   - A truncation stays with its handle through an advance. Unless a write follows, it does not remove what others
//     have saved since.
//   - A handle that has created or emptied the file, and then overwrites saved bytes that it has not read, makes a
//     conflict copy. So does one that overwrites appends that its process has not read, unless it has taken a lock
//     since. If the process may have read them through the page cache, the replaced revision becomes a retained copy
//     instead.
//
// # A lock on another file
//
// A read-only handle advances at its process's lock, across appends and across edits in place by processes that held or
// had inherited an exclusive lock on the same file. A writable handle advances at its first use by the locking thread.
// It crosses anything if it has never read, and otherwise neither an object write nor a rewrite that was not saved
// under that lock. A handle in a rewrite never advances. Each save records the files that its process and their
// ancestors have locked exclusively, by inode and by name, so that readers can decide this.
//
// Threads that hold exclusive locks on parts of one file count as one for the save at an unlock. Holders of different
// locks may update disjoint bytes of one file, and their saves merge. A lock advances and saves only the handles of its
// own mount.
//
// # Saves
//
//   - After a truncation, appends are saved within 10 s instead of 250 ms, so that a refill is usually published whole.
//   - A change of attributes applies at once, with two exceptions. After an unsaved truncation or overwrite, a new
//     owner, group or added mode bit takes effect with the save, so that it never covers the old content. Just after a
//     create, a change by which no user loses access travels with the first save.
//   - A draft holds the writes that an fsync through another handle has made durable. The next save of its handle
//     replaces it.
//   - All files together buffer 32 MiB of unsaved bytes. The rest waits in chunks on the gateways.
//   - After a failed write or truncation the handle cannot be saved, because its content is incomplete. If the call
//     only timed out, a repetition from the same offset ends that.
//   - After a save that timed out, the next call on the handle settles the outcome. If the save that follows a last
//     close fails for good, the next fsync of each other handle of the file reports that.
//   - A save to a file that the same process has removed is discarded, as on a local file system.
//
// # Locks
//
//   - A request passes the queue if its thread or an ancestor of its process holds another lock on the file.
//   - After a timeout, a lock or an upgrade is undone, and an unlock continues in the background. A partial unlock or a
//     downgrade then succeeds if its changes are saved, so that SQLite releases its other locks too.
//   - A call that times out fails its process's locked handles, because a program can take that error for an answer.
//     Their locks stay, and an unlock still works.
//   - A descriptor's first exclusive F_SETLK waits while it conflicts with the shared lock of a host that does not
//     answer. LMDB would otherwise take a dead host for a live user.
//   - A locked file keeps its inode after an object delete, so that the lock still excludes those who open the name.
//     When an object write separates a hard link, descriptors stay with the other names, and the file's locks cover the
//     separated name until none is left.
//   - A read under a lock that may have expired waits, and fails if the lock has expired.
//
// # Fencing
//
// A never-saved file that was created with O_EXCL counts as a lock: it loses its name when the lease expires, and its
// process is fenced. On a fenced handle only an unlock succeeds, in the thread that last got the error, so that Java
// can close the file. Fencing covers all mounts that one user or root runs under the host's name, and outlasts a
// restart of the mount.
//
// # Shared opens
//
// The opens of one revision share one handle. A save through any of them publishes the writes of all. After another
// host's rewrite, older opens keep their revision until the next lock. After a PUT they keep it for good, and their
// saves become conflict copies. The writes of a killed process stay, unless the file has had no other open since its
// last save. Fencing, the last close of a truncation, the save before a rename and the reads go by process.
package session
