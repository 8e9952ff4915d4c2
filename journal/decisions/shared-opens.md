# Shared opens

**Problem.** Each open has its own draft and kernel inode. Processes that exclude each other through shared memory split their files into conflict copies.
On af914e5 PostgreSQL lost acknowledged rows in 3 of 3 crashes (once the whole table, once 21,696 of 50,000), and LMDB 50 of 100 commits without any fault.
With only the test of this change, LMDB lost 161 of 300 and 163 of 301. overlayfs failed with `ESTALE`.

## Options

The first four rows are from an earlier prototype.

| Option | PostgreSQL | LMDB | Two unlocked rewriters, read on another host |
|---|---|---|---|
| `EIO` for an edit that loses | No loss, then PANIC | See [separate mappings](../bugs/separate-mappings.md) | Whole |
| Only `O_RDWR` opens share | Works | Aborts: it writes its meta page through an `O_WRONLY` descriptor | `BBAA` |
| All writers without `O_TRUNC` or `O_APPEND` share | Not run | 100 of 100, but a read-only reader is stale | `BBAA` |
| All opens share | Works | Works | `BBAA` |
| Share only if the file is mapped | Cannot be built: the inode is fixed at `open`, and `mmap` sends no request | | |

Cooperating and racing processes send the same requests, so each form of sharing can publish a mix. The default is therefore the error, and sharing an option.

## Design

- A file has one current node with one handle. The node is retired when its handle cannot show the newest revision; it follows appends first.
- The handle's state is writable from the start, since a writer can join at any time. The prototype opened every handle for writing, which would fence readers
  with a lost lease and refuse a read-only host. Here the handle depends on the lease only once it has had a writer.
- Each lock advances all shared handles at once, with one request each. A lazy advance cannot work: a resident page and `sendfile` at the old end send no request.
- Each advance counts as made under an earlier lock, which is the existing rule that refuses to cross an import.
- The close of a reader publishes nothing. The release of the last writer does, although readers stay.
- A kill diverts the draft only if no second open has joined since the last save. Otherwise a survivor's next `fsync` would go to a conflict copy.

## What failed

- The content that a retried lookup keeps for its open was stored in the node, where other lookups overwrote it. An open during a rename over the file failed with `ENOENT`.
- A retired handle is writable, so it followed the saves of its own process through a newer handle, and its reader saw another revision.
- The test opened LMDB on a second host right after the kill of the first mount, and missed one commit of 601. The dead host's lock was still in force, so LMDB kept
  the lock file's saved transaction number. The commit was in the data file. The test now waits for that lock, and the manual says so.

## Result

After an immediate stop and after a killed mount, another host had all of about 1,500 rows and 600 LMDB commits. The four sums of `pgbench` were equal, and `pg_amcheck` passed.
Throughput was not measured. A lock costs one request for each open file, and each unlock drops the cached pages of the files that have had a writer.

## An open between a rewrite and a lock

Such an open gets a second node, and the lock then advances the first to the same revision. The kernel cannot join two
inodes, so two unlocked writers there conflict, and one gets `EIO` and a conflict copy. The open could instead advance the
first handle and join it, as it does across an edit in place. Then a `cat` would let an editor overwrite a rewrite that it
has never read, without a copy. The error is the safe answer, so that was not built.
