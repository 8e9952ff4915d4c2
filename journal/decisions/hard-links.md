# Hard links within one directory

Programs written for NFS lock by linking a unique file to the lock's name. liblockfile ignores the result of `link` and compares the
inode numbers of the two names; others test for a link count of 2. An entry embeds its inode, so `link` was refused and they could not lock.

| Option | Cost | Problem |
|---|---|---|
| An exclusive copy that reports the source's inode number | One command | The names diverge silently, and `tar` then stores only one content |
| An inode table apart from the names | A second read in every lookup, and a second shard for some | Every file pays for a rare feature |
| A copy of the inode in each name, all in one directory (chosen) | One command; a save writes one entry and exports one key per name | `EXDEV` across directories, as on AFS |

Only the chosen design was built. Locks and forwarding records are keyed by inode on the shard, so the names share them unchanged.
An object client addresses one key, so its write gives that name an inode of its own.
