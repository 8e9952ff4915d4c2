# The directory of versions

## Problem

A retained copy or a noncurrent version helps only someone who can find it. Users have no credentials for the bucket, and `duplexfs restore`
needs an operator. A view on the mount is also a new way to read content, which outlives the permissions of its file.

## Decision

`mount/versionsfs` wraps any FUSE file system, and `gateway/versions` answers from the bucket with no state.

| Question | Options | Choice |
|---|---|---|
| Who reads a version | Its mode bits; its owner | Its recorded owner, if the mode lets the owner read. Group and other bits say nothing about the directories that protected the file at that time. |
| A version without attributes | The owner of the current file; root | Root. A user could otherwise create a file under a reused name, and inherit the uploads of another. |
| Kernel caches | A node for each user; no caching | No caching. Two users with different nodes for one name invalidate each other's working directory. |
| A name without history | `ENOENT`; an empty directory | Empty. `ENOENT` would reveal the deleted files of other users, or cost a HEAD of every version at each lookup. |
| The name of a version | A counter; its id | Its time and id, so that a lookup is one HEAD. A counter would also shift when versions expire. |
| Authorization of a read | A token from the open; a HEAD for each call | A HEAD for each block of 2 MiB. It needs no secret, and an erased version is not served from the gateway's cache. The host never learns an object reference for a retained copy. |
| A real key of that name | Escape it; it wins | It wins. The view appears only after the ordinary lookup has failed, so `mkdir .duplexfs-versions` gives `EEXIST`. |

A page has 256 versions, each with a HEAD, because a listing has no owner. Amazon S3 resumes at a version marker. MinIO and SeaweedFS rescan the key for each page.

## Cost of retained copies

`bench claims --load 0.02 --duration 30s --sparse` on 4 busy cores, alternating with af914e5:

| Seed | Saves | Retained copies | Their bytes | Dollars a day, before and after | Of those for HEADs |
|---|---|---|---|---|---|
| 11 | 2,073 | 35 | 441 KB | 193.7, 191.1 | 18.3, 14.6 |
| 12 | 2,003 | 23 | 228 KB | 190.2, 187.7 | 18.0, 14.6 |
| 13 | 1,975 | 39 | 308 KB | 220.6, 202.4 | 20.3, 15.7 |

That is 1.1% to 2.0% of the saves. The workload unlinks and replaces files through random hosts, and in a short run many of them are under 250 ms old,
so a long run should retain fewer. I did not measure one. The HEADs that confirmed each export cost more than the copies do.
The study's upper bound was $1,470 a day at load 1, if a PUT followed every save.

A pipeline saved 200 scans of 100 KB on a mount. A boto3 client then read each and put a processed version. Three runs of each variant gave the same counts:

| The PUT | Retained copies | Siblings |
|---|---|---|
| To the same key | 200 | 0 |
| To the same key, with the metadata that it has read | 0 | 0 |
| To another key | 0 | 0 |

Each copy took one `CopyObject`. The first runs, which no repair checks of earlier runs disturbed, show one more HEAD (413 against 228).
At the assumed prices that is $5.40 per million documents, and $15 a month to store a million of 700 KB.

## Two leaks that an independent tester found

| Case | Cause | Fix |
|---|---|---|
| Root writes a user's file in a private directory after `rm -r` | The copy kept its owner, whom the lost directory had excluded | Without its directories a copy stays with its owner only if that user wrote it |
| Root calls `fchown` on a removed file, and writes | The gateway's last owner replaced the host's | If the two disagree, root owns the copy |

A third: `cp -p` over a private file gave the retained copy of the replaced bytes to the source's owner, because `fchown` reaches the saved revision
while the truncation is unpublished. I first deferred such grants to the save (d469501). A tester showed within minutes that this undid a later `chmod`
from another host, kept setuid across a `chown`, and refused the new owner an open by name, so I reverted it. Now the gateway gives the copy to root
if the replacing save follows an unexported `chown`. That does not cover a handle that stays open: until its save the new owner can read the old bytes
by name, and after the export delay they become a version with that owner.
