# An NFS close returned before its publication

**Symptom.** In a guest with three processors, a process wrote a file, closed it and read it again. It got the previous content in 15 of 1,169 rounds, and a mount did in 10 of 600.
A guest with one processor, which the tests use, never showed it in about 4,000 rounds.

**Cause.** I had assumed that `close` waits for CLOSE. It waits only for the commit of its writes. From my knowledge of the client's source, not from a trace: the kernel thread that completes the last write
still refers to the open, and if it drops that reference after the process has, CLOSE is sent in the background. An ordinary server does not care, since the committed bytes are already the file.

| Option | Verdict |
|---|---|
| Publish at COMMIT | Exposes half a rewrite. |
| Show the host's new opens its committed draft | The same on that host, and does nothing for others. |
| Delay the user's next unlock, open and change of a name | Misses a program that tells another host by other means, and costs each `fsync` a wait. |
| **The shard's leader delays lookups of that file until the host's next save, or for 200 ms** | Covers every host. Only other users of a file that has just been committed wait. |

With the last, 0 of 1,100 and 0 of 600 rounds were stale. Lock holders are exempt, because their unlock publishes and the program does wait for that.

**What remains.** A client whose kernel thread is delayed for more than 200 ms, a change of the shard's leader in that time, a lookup by another name of a hard link, and a lookup that a page of a listing answers.
All but the first were closed later: see [nfs-known-issues.md](../decisions/nfs-known-issues.md).
