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
