# A rename always moves the inode

## Problem

A rename that lost to a PUT returned 0, but moved its inode to the conflict name, unless that inode had a lock at the time. A descriptor on another host could
then lock the copy while a second program locked the target, and both believed that they held the document. If the target was a never-saved file with a lock, its
holder kept the name too. The mount refused such locks for its own descriptors, which could not cover other hosts.

## Decision

The inode always takes the name, and then receives the winner's content as it would from an import just after the rename.

| Case | Result |
|---|---|
| Two files | The renamed inode has the name and the object's bytes. Its own bytes are the conflict copy. |
| The source has other hard links | The name gets an inode of its own, as at any PUT to one name of a linked file. That happens in a message to the same shard, because the source's former name is still in the link index during the rename. |
| The target was unlinked and created again, and is not saved yet | The renamed file keeps its content, and the object becomes the copy. A program has itself removed the object. |
| Either side is a symlink | The source moves to the conflict name. An inode cannot change its kind, and nobody locks a symlink. |

Making the object the copy whenever the source is linked would have been shorter, but the bucket must win.

The cost is that the winner's open descriptors lose the name, as after any rename.

## The second copy of the winner

The winner's import stamp named its inode, and taking over the content rewrote that number. The key table still had the original stamp, so the next export took the
import for one that nobody had ordered, and copied it again. A stamp now keeps its original inode for that comparison.

## Open: who may read the winner through an older descriptor

The descriptors of the renamed inode were opened under other permissions than the winner's. We tried raising `CreationRevision`, which excludes them from the new content,
if the winner is more private or in another directory. That is too strict: after any losing rename across directories their locks fail with EIO, the renamer's own included.
It is also incomplete: a reader of the temporary file can still read a private winner after `flock` (a 0600 object in the same directory, or a 0700 directory with a late feed).
An access check of the descriptor's user against the current path, at each advance, would probably replace both; nobody has tried it.

## Why a linked source loses its descriptors

After the losing rename the name has the object, and the other links must keep the bytes, so there are two inodes. FUSE names only the inode of a descriptor, and one descriptor cannot be both.
To lock the object through it would leave the other links unlocked; to lock the links would not exclude a program that opens the name. Either breaks P5 for some program, so the lock fails, and a save keeps its bytes as a copy.
