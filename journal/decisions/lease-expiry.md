# What the expiry of a lease ends

The first rule was "expiry fails every writable handle of the host". It fenced too much and too little. A daemon without locks
got `EIO` for ever after a 12 s pause, and its new log vanished. Yet an expired holder could still start `cp`, the gateway
itself published the truncation of `flock lock sh -c 'cat > doc'`, and two hosts could each create one `O_EXCL` lock file.

## Time that counts

A leader's timers fired as soon as it ran again after a pause, before any renewal could arrive.

| Option | Result |
|---|---|
| Restart every lease after a stall | A leader that stalls every few seconds never frees a dead host's locks. |
| **Count ticks of 100 ms in which the leader had its quorum, at most 300 ms each** | A stall of any length costs a lease 300 ms. Expiry is up to 400 ms later than before. |

## Handles without locks

A lease points to its successor, and a handle follows that chain unless the lease held a lock. Rewriting each handle at the
expiry would miss one whose open is in flight. A save whose reply was lost is sent again under its old id, whose result
outlives the lease. Only a refusal of that id lets it go under the new lease; otherwise an append could apply twice.

A chunk upload carries writes that have returned, so it is repeated beyond any timeout. A write that times out has changed nothing, but publishing
without it would let an aborted `cp` replace a file with its first half. So the handle refuses saves until a write at that offset succeeds.

A never-saved name cannot stay when its host dies, because it has no object.

| Option | Result |
|---|---|
| Publish it empty | Object clients see a placeholder. |
| Remove it, and let the host create it again | The new inode is not the one that is open. An idle `x.lock` then has two lock holders. |
| **Hide the entry, and let the next create or save resume it** | One inode stays at the name. Hidden entries go after a day. |

An `O_EXCL` name is removed, and its creator counts as a holder that lost a lock, even if nobody took the name: another host may
have acted on its absence. That also fails a paused `cp` to a new file, with an error. Other processes of the host continue.
The first version fenced more than that: a creator whose file was already saved, and so had lost nothing, and the pending truncation of every process on
the host. A name now discards only the truncations of its creator's descendants. The test for that found the opposite error too. A descendant's write
was refused, and its last close published the truncation after the process had ended, when its ancestors could no longer be found.

## Chunks of an absent host

A pin lasts 80 s, so a longer pause lost all uploaded bytes of a lockless writer. A gateway cannot tell a pause from a crash, so some limit remains.

| Option | Result |
|---|---|
| Keep a copy on the host's disk | Not built. It doubles the writes of large files, and a host has no data directory. |
| At an expiry, keep every chunk that exists | Not built. It covers bases too, but each crashed host would keep 80 s of the whole cluster's writes for days. |
| **A stored hold from the upload or the first pin until the host's release** | A crash leaves only the chunks of that host's open files, for 72 hours. |

The hold travels in the command that creates the chunk, and ends with its first reference, so an ordinary large save has no new commit. The 72 hours are
a count of grace periods in the record, so neither a leader change nor a wall clock shortens them.

The base of an edit was held only from the first pin, up to 20 s after the open.

| Option | Result |
|---|---|
| Hold it at the open | Not built. It costs a commit for each edit of a large unexported file. |
| Pin sooner | Not built. The absence can begin with the reply to the open. |
| **The gateway reserves the hold in the leader's memory, and commits it after 40 s unless the host has named the chunk** | One background call, only for a base with chunks. A leader change in those 40 s ends the reservation. |

A base that a handle gets later, from its own `fsync` or an advance, still waits for the next pin. Reserving at each save would keep all that a crashed
host had saved in its last 25 s for 72 hours. If a base is gone, the written bytes alone become the conflict copy.

## A restart of the mount

The service restarts a dead mount within 2 s. A lock holder then went on writing by path, without its lock.

| Option | Result |
|---|---|
| Fence every process with a descriptor of the dead mount | Not built. A supervisor's log would block all its services. |
| List each file that was locked since its open | Built first. It fenced every process with that file open, and the checker's probe stayed fenced for good. |
| **List the handles that hold a lock now, with their opener** | A store to a shared mapping at each grant and unlock, and no system call. The next mount reads `/proc` once. |

## Truncations that were durable and not published

The shell closes a descriptor of `cmd > f` before `cmd` writes, so the truncation must survive a crash. Under a lock it must not.
The host cannot say which at that close, since `flock lock cmd > f` locks afterwards. So each shard reports with its fence
whether the lease held a lock there, and the truncation waits for all of them. A close after which the process has
no descriptor of the file and no child is the last one, and its truncation is published in any case.

## Descendants

The parent chain in `/proc` misses an orphan, and the process connector that reports forks needs root and costs every fork.
An orphan is recognized by its session, and counts if it started after the lock file was opened, in the holder's control group.
This can refuse an unrelated daemon until the holder closes its handle; the opposite error would overwrite a save.

The session was not enough. Under a subreaper, or an init in the holder's own session as in a container, an orphan looks like any other
child of its adopter, and one overwrote the new holder's save. `/proc` does not show which processes are subreapers.

| Option | Result |
|---|---|
| Count each later child of the holder's ancestors as an orphan | Every new job of the same shell or supervisor fails. |
| Use the process connector only while a lock is lost | It misses the forks of the pause itself, and works in no container. |
| **Mark the holder's tree with an inherited value, at its first lock** | A process whose marker is not its parent's was adopted. It costs two `prlimit` calls per lock. |

The marker is the soft `RLIMIT_LOCKS`, which another process can set, survives `execve` and `setsid`, and has no effect. The session rule
remains for an orphan that is older than the first lock, or whose adopter has the same marker.

The first version walked the caller's ancestry once for each process of the host. On a loaded host with 700 processes an unrelated write got `EIO`,
probably from the inspection's timeout of 1 s. The ancestry is now read once, and other processes only for the descendant of an orphan.
