# One table of reads replaces the mount's guesses

## Problem

The mount tried to tell which removals would destroy writes that a reader had not seen, because each answer was either a lost write or a
needless sibling. It kept two tables of 4,096 records with grandparents and a clock that skipped pauses, made a round trip at each first write, and
tested for a program named `tar`. hosts/02 and last-fixes/01 still lost a save, and retest-mount/10 made a needless copy. The history of reads took up to 57 MiB
for each process with no total bound, and appended to a log in `/run` under a mount-wide mutex.

## Decision

With retained copies, a needless copy is cheap and hidden. So the mount only reports what a process certainly knows, and the gateway retains the rest.
`internal/client/reads` holds that for both client cores. The files `hidden_writes`, `incomplete_reads`, `own_reads`, `related_reads`, `rotation`,
`archive_positions`, `active_clock`, `read_log`, `read_runs`, `former_name_reads`, `stale_source` and `program_name` are gone.
The entries of the journal that describe them are history.

### Eviction

| Option | Result |
|---|---|
| One map of two generations for all processes | Not built. `find . -exec cat` would push the open document of an editor out. |
| A bound for each process, as before | No total bound. |
| **Segments for each process, and the largest process loses its oldest** | Chosen. 2^21 entries, four for each file, stay below 80 MiB in a unit test. |

The Bloom filter and the log are gone, because a forgotten read now costs a retained copy and no data. A process that is older than the mount counts as having forgotten.

### What counts as knowledge

| Event | Known | Why |
|---|---|---|
| The first open for reading | Yes | The page cache hides reads. To await a real read, each new reader of a popular file would drop its pages. |
| An open after a read of an earlier revision | Only at a real read | `open(f).close()` must not excuse the earlier copy. |
| Appended revisions | Only after a direct read of the end | An archiver reads as many bytes as its `stat` reported. |
| An own save | If the file had no other open, and the bytes below it were known | An append to another process's save does not read that. |
| A lock | While it is held, unless the process has read an earlier revision | A copy, then a lock, then an unlink is last-fixes/01. |
| An inherited descriptor | No, but it makes the process a stale reader of later PUTs | See below. |

**A wrong first attempt** counted an inherited descriptor as a read, as the old history did. A test in which Python held a file open and ran `rm` lost the save:
the child closes its inherited descriptors at `execve`, which the mount sees as a close after a possible read.

**A second mistake** was to drop the rule that a replaced backup needs no second copy, on the assumption that the last lookup of the name shows its import.
`verify` found a PUT kept twice within minutes: the import had landed between the kernel's lookup and the rename. The table now takes the revision from the rename's reply.

The strict checker also made one false report. A writer that had moved a file to its backup opened the name with `O_TRUNC`, after another host had renamed a file there.
That is a rewrite, which the rule permits. The checker now accepts it only if the two operations overlap.

### Saves of a file that another process has removed

| Option | Result |
|---|---|
| Send them to the gateway as ordinary saves, as for a rotated log | The handle leaves the local file, so `exec 3>t 4<t; rm t; echo >&3; cat <&4` reads nothing. |
| Stage a draft at each save, and retain it at the last close | One copy for each handle, but none after an `fsync`, and a sibling if the host dies. Not built. |
| **Save locally, and send a stateless copy too** | Chosen. An append or a further extension sends only its new bytes. |

The cost is one object for each save. A removed log makes up to four a second, and a removed database a whole copy at each commit.
