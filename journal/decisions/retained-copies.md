# Retained copies, and one function that judges a replacement

## Problem

Two programs can send the same requests and expect different results. A PUT that replaces a fresh export is either a service that read the
object or a slow upload that began before the save. A shell that rewrites a file either has or has not seen the last PUT. Each of 31 mechanisms
guessed, and both wrong answers were bugs:

| Program | Before | Now |
|---|---|---|
| A service processes each of 10 new scans, with `If-Match` | 20 names in the directory | 10 names, 10 retained copies |
| A PUT takes longer than 2 s plus 1 s per MiB | The save is only a noncurrent version | Retained |
| `v=$(cat doc)`, a PUT, `echo "$v" > doc` | The PUT is only a noncurrent version | Retained |
| `rm` on another host within the export delay | The save is nowhere | Retained |
| `mv doc.bak doc` over a PUT that is 12 s newer | Returns 0, and the PUT keeps the name | The backup has the name; the PUT is retained |

## Decision

There is a third answer: keep the bytes where no directory shows them. `judgeReplacement` in `namespace/replacement.go` returns one of the
three for each piece of content that a change can make unreachable.

### Where a pending copy lives

| Option | Why not, or why |
|---|---|
| A hidden entry in the source's directory | It would block `rmdir`, or need to move at each one. Every listing and walk would have to skip it. |
| Entries of a real directory tree below the reserved prefix | A directory record and a key record for each copy, to be deleted again, and a second shard in the command. |
| Export the content before the change proceeds | It leaves only a version, which a lifecycle rule expires, and each `rm` would wait for the bucket. |
| A queue with its own workers | It would repeat the retries, back-pressure, stuck keys and `drain` of the scheduler. |
| **One record, and a mark in the key table of the same shard** | Chosen. The scheduler treats it as any export. No message is in transit that `recover` could lose. |

The unique number in the key is a counter times the shard count, plus the shard. So `keytable.GetShard` finds the record from the key alone. It
has 16 digits, because no directory is there to detect the collision that 4 digits would have once in 65,536 pairs.
The write has no intent: only one content can ever have that key.

### Permissions

The state machine cannot see a directory's ancestors. The exporter therefore walks the original path, and removes the access that a directory
on it denies. If the path no longer ends in the same directory, only the owner keeps access. A `chmod` that opens a directory between the
removal and the export can leave the file's own group and other bits on the copy. `.duplexfs-versions` ignores those bits.

A directory keeps its former prefix until the walk of a move reaches it. An independent test found copies under that former path, where a host with a
certificate for it could read them. Correcting the key at the export fails if the directory is gone by then, and cannot tell a rename before the copy from one after it.
So a request that would retain is reverted once, and repeated after the gateway has refreshed the prefix. Only those requests pay the second commit.
A truncation that is published at the end of a lease has no gateway to ask, and can still use the former prefix.

The same test found that a PUT without attributes took the owner and mode of the file that it beat, although it had replaced another file's version.
An entry now carries that file's permissions until its export.

### Confirming HEADs

Each export was followed by three HEADs and three commits, to prove that it was still current at the end of a short window. A wrong guess
now costs a hidden copy, so they are gone, with their index. A test of the engine shows one request for each export.

What proves that a PUT is late:

| Option | Result |
|---|---|
| The store's timestamps, trusted beyond a margin of 15 minutes | Tried first. The schedule explorer lost a save within 100 seeds, at a step of the store's clock by an hour. The confirmations had hidden that. |
| The write time of the last version with the export's bytes | A `chmod` restarted the window. The outcome of an export now records the store's time. |
| **The timestamps and the leader's boot clock must agree** | Chosen. After an election the window starts again, which makes needless copies for 15 minutes. |

A later PUT can hide an earlier one, so the import needs the key's history. It shares the listing that a PUT without permissions, or a delete,
needs anyway. Only a PUT that states file permissions, and lacks the export's metadata, costs one more listing.

`recover` checked the saves in the confirmation index. A 15-minute window at 3,400 exports a second would be 3 million HEADs, and would still miss a
PUT after the recovery. Instead the key's record keeps its save across the recovery, and the first import that differs from it marks the key.
`drain` cannot wait for 15 minutes, and still waits 10 s.

### What "empties" means

Only a save that leaves no byte retains an unread, unexported save. Counting each rewrite would also cover `cp copy table`, but
a shell loop that rewrites a status file ten times a second would then retain about six objects a second, for ever.

### Temporary files

A file is temporary from its creation until 10 s after its last save. The import's stamp has an upper bound of its delay, from the store's clock, so a
late event does not turn a certain race into a possible one. Across shards the existing comparison of boot clocks decides, with shifted ages.

## What the oracle found

The engine's oracle now derives from the model of the bucket which tokens must be in a current object. Seed 1183 of the hard link test lost a PUT:
an inode left a name, received an import under another, and returned. The name's last object write had that inode's number, so it passed for the inode's
last import. The same confusion had hidden such a PUT from the rule for stale readers. An object write now records its revision.

Seed 3019 of the test with edited objects renamed an object over an unexported save. The object was older than the save, but its event was late, so it
counted as newer. The comparison now subtracts the delay of the import.

Seeds 11084 and 57598 found a path that did not call the function at all: a save whose base an import had moved to a conflict copy goes to that copy, and the base
was a PUT that nobody had read. Seed 36191 renamed an older object over a PUT with the bytes of the previous save.

## Replay of older logs

The former rules stay in `replacement_replay.go`. To check them, the schedule explorer of the previous release logged each command of 6,000 random
runs, with stale reads and hidden writes added: 289,785 commands and 2,015 conflict copies. The new code replayed them as version 3, and the entries, inode counters and message
counts were compared. Two runs differed. A rename's log entry repeats two stamps as the key of a clock comparison, and a new field of the stamp made that key miss.
Older commands now leave the new fields 0, and no run differs.

## What stays

A name still remembers up to three PUTs that programs have moved away, and `keytable.LastImport` still covers directory renames. The contract keeps a
PUT against a temporary file "whatever happens to either name in between", and neither memory can be derived from the other. They no longer decide anything: they list
candidates for the one function. The export of a moved directory classifies its race in the engine, because it needs the clocks of two shards.
