# The handle as a state machine

## Problem

A handle and its draft were about ten booleans, changed next to the calls to the gateways. Programs on real mounts found the gaps: SQLite threads
corrupted a database, a reader saw `AAAABBBB` during one save, and a killed writer left half of each version.

## Structure

`filestate` has no I/O. A handle's state is a phase (what it has changed), a lineage (how its base relates to the file's revisions) and a condition
(whether it may publish). One enumeration of the 8 x 4 x 4 combinations was not built, because most transitions touch only one of the three.
`TestHandlesMatchModel` compares up to four handles with a model of bytes and change logs. Locks, processes and buffers stay in `client`,
and `test/programs/testdata/sharing` tests them with real threads, children and signals.

## One lock for several files

| Option | Outcome |
|---|---|
| A lock covers only its file (0700cb2) | Three hosts that each update their own record end with two conflict copies. |
| A lock advances every handle of the process (0700cb2, `--process-wide-locks`) | It tears another thread's read, costs a request for each open file, and disjoint saves still conflict. |
| **A writable handle advances when the locking thread uses it** | Chosen. One request for each handle that is used, and none for one opened under the lock. |

Cached and mapped accesses do not reach the mount, so a lock drops the pages of the process's writable handles. The first version then failed for mappings: the kernel writes back
whole pages, so records in one page overlapped. Under a lock, a write-back now keeps only the bytes that differ.

FUSE does not tell a POSIX lock from an OFD lock, and only the first may advance the process's other handles. When one of them is behind, the mount reads the command from `/proc/TID/syscall`.

## Unsaved bytes on the writer's host

Showing every extension was wrong, because the same save can later overwrite the start. Showing none breaks `git clone`, and a script that polls the output
of `command > "$(mktemp)" &`. An extension is shown only if no saved byte precedes it, or if it was made with `O_APPEND`.

## Killed writers

FLUSH does not say why a descriptor closes. The kernel sets a thread's exit code before it closes the files, so the mount reads it from `/proc/TID/stat`.
`PF_SIGNALED` would not do: a normal exit sets it on the other threads. That file blocks during `execve`, which also sends FLUSH, so `statm` is read
first to see whether the thread still has memory. Only a close that would overwrite bytes or release a lock pays for that read.

A write-back names no process, but the exit of a process with the mapping waits for it. So the mount looks for an exiting fork of the opener then.
It cannot tell whether that fork stored anything, and keeps both revisions.

## Opens without a lookup

`ESTALE` cannot move an open through a bind-mounted file to a private node. Sharing the handle returned an old revision, and advancing it would tear its reader.
The open now gets a handle of its own with direct I/O. `fstat` gets that handle's size in a reply that the kernel is made to discard. Discarding every
reply failed: `mmap` then raised `SIGBUS` past the first handle's size, and `lseek` uses the kernel's size too. Those replies are kept, and the first handle's
next read restores its size. A cached read that overlapped such a call still saw the other size, so a reader whose open had no lookup now uses direct I/O too.

An `fstat` does not name its descriptor. Guessing it from access modes and older descriptor numbers failed once descriptors were duplicated and closed. If a node has several
handles, the mount now takes a duplicate of the caller's descriptor with `pidfd_getfd` and closes it: the FLUSH of that close names the description.

## Write buffers

Each file could hold 256 KiB outside the budget. Uploading the current writer's segment whenever the mount is over budget would turn each small write
into a chunk while idle files hold the memory, so the oldest segments go first. With 200 KB in each of 1,500 open files, the mount's peak resident set fell from 345 MiB to 103 MiB (one run each).

## Cost

`bench claims --hosts 400 --sparse --load 0.2 --duration 20s` on a 32-core machine, three alternating runs. `03e203c` has the new rules for handles, races, attributes and
fencing, and no speed work. No run had a violation or a failed operation. The machine's host was busy, and more so during the runs of `03e203c`.

| | `0700cb2` | `03e203c` |
|---|---|---|
| Gateway CPU per file operation, µs | 546, 535, 531 | 545, 557, 536 |
| Mount CPU per file operation, µs | 478, 416, 435 | 579, 562, 572 |
| `stat` p50 / p99, ms | 2.3 / 54, 2.0 / 9.1, 2.2 / 12 | 3.1 / 40, 2.8 / 16, 3.0 / 85 |
| Save p50 / p99, ms | 3.6 / 57, 2.9 / 9.5, 3.7 / 16 | 5.6 / 46, 4.9 / 19, 5.3 / 220 |

Mounts cost 31% more. In a profile of a short run, first touches of memory were 14% of their CPU, the runtime's monitor thread 6%, and reads of `/proc` to find a
thread's process 4%. A new thread is now first tried against the last process that was found; that change was not timed alone.
