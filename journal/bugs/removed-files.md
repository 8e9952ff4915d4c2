# Files that another host takes for finished

Unsaved bytes are invisible to other hosts. So a poller copied and removed an empty document that was still being written, and
logrotate lost 1,050 of the 1,800 lines of `TestLogrotateLosesNoLine`, because a save to an unlinked file was discarded.

## The save

A removal records its lease. Only that host's saves are discarded, as temporary files need. Host names would not do: mounts can share a certificate.

The conflict copy of an append holds only the appended bytes. With its base, each archived line would exist twice.
Lines that are saved between the end of the compression and the unlink are in neither place. A host therefore remembers how far it has
read a file that it renamed, and its unlink keeps the rest. Without the condition of the rename,
`cat log` and a later `rm log` would leave a copy.

The first version skipped that copy if the removing host had saved last, which lost lines whenever it also appended. Now its own saves advance
its read position, unless they come from an appender that is unrelated to the renaming process. Such an appender is treated like another host.

A truncation alone is discarded too, whoever removed the file. The mount took that reply for its own removal, and silently dropped the handle's later writes. It now asks who removed it.

## Handles of a removed file

They no longer advanced, so two lock holders of an unlinked file did not see each other's writes. Keeping the inode on the gateways would need a record of each open
file, and a commit for each save of a temporary file. The host that removed the file now makes its revisions in memory, through the same state machine, and only while
it has two handles. Before a removal it fetches a revision that it knows of and lacks. What another host saved and this one has not seen is gone with the name.

## The modification time

| Option | Result |
|---|---|
| Report the current time for each never-saved file | No request, but it ends at the first `fsync` and misses a rewrite. |
| Commit a new time for each unsaved file | A commit per file and second, and a stored time that the object lacks. |
| **Report to the leader's memory** | One call per shard and 750 ms, only for files unsaved that long, and no commit. A new leader has the times after one interval. |
