# Replacing the process of a running mount

**Problem.** A restart of a mount gave its programs `ENOTCONN` for good, so each release needed 400 hosts unmounted.
The state that a program or the kernel can observe is about 90 structs with 600 fields, in five packages that change in every release.

## Design

The old process stops reading `/dev/fuse`, lets the running requests finish, locks everything, and sends its objects, the device and its
other descriptors over a Unix socket. The lease continues with its request slots, so the gateways notice nothing.

| Question | Chosen | Rejected |
|---|---|---|
| How the objects are copied | By reflection, with fields by name. One text file declares each field as kept, dropped, idle or retired, and a unit test compares it with the types | A transfer struct and two functions for each type: an estimated 1,800 lines against 600, and a forgotten field is silent. Struct tags: no single place would define the format |
| Requests that arrive meanwhile | They stay in the kernel. One batch is read only while running work can depend on one: a notification, a walk or a split append | Reading and queueing all of them needs a second ordering of `RELEASE` and `FORGET`. `FUSE_NOTIFY_RESEND` needs Linux 6.9 |
| Running requests | They finish within 0.6 s, or the attempt is repeated | Repeating them in the new process is unsafe for anything that has half happened |
| Blocked lock requests | The new process repeats the request's bytes, and waits under the same waiter id | A withdrawal and a new request lose the position in the queue |
| The commit | The new process seals the memory file with the state against shrinking, and the old one empties it before it resumes. The kernel lets only one succeed | A message can fail to be sent, or reach a process that has died. A check that the old process is dead accepts a stale state if it resumed and died later |
| The address | An abstract socket with the device number and a random suffix, found in `/proc/net/unix` | A fixed name can be taken by another user. A file in the runtime directory depends on the environment |
| Who may take over | Only the mount's own user | Root over another user's mount would trust that user's state, which names paths and descriptors |
| What a process has read | Kept, up to 2^18 entries. The hash became XXH64, whose seed can be passed on | Dropping it turns certain races into retained copies, and makes needless ones for every running editor |
| systemd | `PIDFile`, written by the new process before the old one exits | `MAINPID=` notifications need a further socket and setting |

A request pays nothing: the loop is interrupted by a read deadline. A blocking notification pays two atomic additions, and a lock request that must wait one map entry.

## The pause

The longest `statfs` of a program that polls each millisecond, in three takeovers on three cores of a loaded machine, in ms:

| State | First version | Long byte slices by reference (profiled) | Also no garbage collection |
|---|---|---|---|
| Empty | 67, 85, 76 | 79, 72, 81 | 12, 14, 19 |
| 10,000 open files (6 MB) | 591, 416, 810 | 434, 559, 462 | 531, 431, 396 |
| Those, 30 MB of unsaved writes and 60 MB of mapped pages | 1,929, 1,554, 1,367 | 935, 1,119, 1,058 | 657, 840, 815 |

The first two columns include about 60 ms for the lock registries of 3,000 killed test mounts in `/run`, which the third lacks. So the collector's
absence gains nothing measurable for many small objects, although it had a third of the profile. Each open file costs 40 µs, so a host with over 20,000 misses one second.

## Checks

- The differential test, with `-takeover-interval 100ms`: 300 programs and 30,657 calls had their expected results across 1,552 takeovers.
- `systemctl reload`, a refused reload and a restart after a kill were run from the Debian package under systemd 252, as a user manager in a private mount namespace.

## Wrong guesses

- That run found a deadlock. `mount -o takeover` had inherited a shell's descriptor of the mount. The fork for the watchdog closed it, which is a `FLUSH`, before the new process served.
  It would also have kept the shell's `flock`. A successor now closes such descriptors, and refuses to have its working directory, output or files on the mount.
- A recall of a directory goes to the old process's connection, so a rename or removal of one waits out its lease, up to 1 s. Under takeovers every 30 ms,
  130 of 3,184 attempts were repeated for a waiting `rmdir`.

## Signals to the new process

At first the old process committed by a message, and the new one then started its watchdog and opened its registry and
its socket. Now it does all that before it commits. SIGTERM stops the takeover until the commit, and is then ignored
until the new process has announced itself. A harness sent a signal at a random time before that announcement, on an
idle mount and four cores of a loaded machine. The builds alternated.

| Mounts that ended | Commit by a message | Commit by the seal |
|---|---|---|
| SIGKILL | 15 and 13 of 150 | 1 and 0 of 150 |
| SIGTERM | 14 and 13 of 150 | 2 and 2 of 150 |
| SIGTERM, if Go's queue of signals is emptied before they count again | | 0 and 1 of 250 |

In that last case the announcement had appeared by the time that `kill` returned. A kill after the commit is the crash
of the process that serves: the old one cannot continue, because the new one may have changed something.

`TestMountOfAnotherUserThanRootIsTakenOver` takes a mount of `fusermount3` over three times. It found no bug.

## Open

The race detector's reports in the encoder [are fixed](../bugs/takeover-read-without-a-lock.md).

The pending walk after a directory's move, and the host's
second report of a queued check, are dropped. Nothing yet decodes a state that a released build has written, because there is none.
