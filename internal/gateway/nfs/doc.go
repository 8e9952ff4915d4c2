// Package nfs owns the gateway's NFSv4.1 server (RFC 8881), a front end of the client core. Each NFS client is one
// session.Session with its own lease, and connects to the gateways as a host with the limits of its export.
//
// A client caches the pages of a file by its file handle, so each content that the host has open, a view, has a
// handle of its own: see views.go.
//
// The mutexes are taken in this order: that of an openFile, which is held during I/O, then that of the Server or of a
// client, which are not.
//
// # Publication
//
// Linux sends CLOSE only when a user has closed all its writable descriptors of a file, and close can return just
// before that. So after a COMMIT, other opens of an unlocked file wait for its publication, or until the host answers a
// later callback, and fail if it stays silent. The unlock of another file publishes the changes that the same user has
// begun under that lock and made durable, unless their file has an exclusive lock of its own.
//
// The server cannot see O_APPEND. A write-only open without O_TRUNC therefore joins the host's other writers if they
// are or can be appenders. writers.go and siblings.go say what happens to writers that do and do not share a view.
//
// # Takeover
//
// Another gateway adopts the lease of a client, after which the earlier one can neither use that lease nor get another.
// The adoption needs every shard. A client with a share reservation, an unclosed exclusive create, or a lock that
// another host requests must be adopted within three times --lease, and at least 15 s, after its last renewal. Any
// other has an hour.
//
//   - Locks and share reservations were never free. A blocked request leaves the queue, and Linux repeats it within
//     30 s.
//   - Unpublished writes continue, and an interrupted close or unlock is finished.
//   - An interrupted change of names happens once and reports that result. After a late takeover it can happen twice,
//     or report EEXIST or ENOENT.
//   - A view whose content has not changed for 4 s keeps its snapshot, even if it was replaced or removed. A
//     client has up to 4,096 such snapshots, with 8 MiB of metadata.
//   - Another open file works if it has since only grown or has only its own published edits. Otherwise it fails with
//     EIO, and a read-write descriptor works again from its next lock.
//
// # Limits
//
// A gateway serves 4,096 clients on 8,192 connections. Their requests and replies in progress share 512 MiB, beyond two
// small requests for each connection. A client also has up to 16 MiB of read cache and 32 MiB of write buffers. A
// connection is closed if a request exceeds 1 MiB plus 8 KiB, or takes 30 s to arrive.
package nfs
