# Two bugs that the kernel's interface keeps open

The second has since been [fixed](../bugs/uncovered-mask.md).

**Found by** the review of the documented limits. The first option for K7 was built, and failed in [an experiment](requests-that-are-equal.md). The others were rejected from reading.

## A flock outlasts its last close (K7)

The kernel sends no unlock at the last close of a `flock`, and does not wait for the RELEASE that stands for it. Only FLUSH delays `close`, and it does not say whether the close is the last.

| Option | Problem |
|---|---|
| Unlock at FLUSH if `/proc` shows no other descriptor | It misses one in a socket, a ring or a process that the mount may not inspect. The lock would then have two holders |
| A refused request asks the holder's host | That covers only a delay, as the retry after 10 ms does. A host that is cut off after `close` cannot answer |
| Mount as `fuseblk`, whose `close` waited for RELEASE | It needs root and a block device, and current kernels no longer wait ("fuse: fix livelock in synchronous file put from fuseblk workers") |
| Have the kernel send the unlock | `locks_remove_flock` does that only for an inode with a local lock, and FUSE records none if the mount handles `flock` |

The effect is a late release, never a second holder. An explicit unlock is exact. Test: `TestKnownFlockOutlastsItsLastClose`.

## A second open detaches a mount on that file (known/03)

Each handle has [its own kernel inode](mount-snapshots.md#which-node-a-handle-gets). A name gets another inode only if its entry is invalidated, and that detaches the mounts on it in every namespace.
Sharing the inode would give two revisions one size and one page cache, which mixes bytes. No request tells the mount that a file is a mount point.
A [minimal server](minimal-fuse-server.md) showed all three. Test: `TestKnownSecondOpenDetachesAMountOnTheFile`.
