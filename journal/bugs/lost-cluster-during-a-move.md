# A cluster that is lost during a move left private objects without their marker

A move copied and deleted the marker of a directory independently of its files. With the copy of one file held, `mv old new` of a `0700` directory deleted `old/` first.
After the loss of every gateway, a new cluster showed `old` as `0755` and `old/doc` as `0644`. With the copy of the marker held, it showed the file below a `0755` directory `new`.

**Rule** (`engine/private_markers.go`): a private marker is written before the unchanged keys below it are copied, and deleted after the keys below it that have lost their entries.
Private means that the group or the others lack `r-x`, or that the mode is unread. No format changes. `TestClusterThatIsLostDuringAMoveLeavesEachObjectPrivate` failed before in both halves.

| Option | Result |
|---|---|
| **The delete lists its prefix, and each batch of copies reads the markers above it** | Waiting markers count against the lead of the walk, but it passes over marks that stall for 2 s. A retry first reads the record of the key that it waited for, which needs no request. |
| The move counts the unfinished keys of each directory | No listing, but the keys of a subtree are on all shards, so each directory needs a message to its parent. It would miss `rm -r`. |
| A new cluster reads the deleted marker | Covers only the old prefix, and would give a directory that was removed and written again its former owner |
| A permission record for each old key | One more PUT for each moved object |

One run each, side by side on an overloaded machine, of 1,261 private directories with 1,200 files, until `drain` returns:

| | Seconds | HEADs | Listings of objects |
|---|---|---|---|
| `mv`, before and after | 18.0, 20.0 | 3,675, 7,846 | 459, 4,240 |
| `rm -r`, before and after | 26.0, 25.9 | 2,970, 4,414 | 1,239, 3,073 |

A public marker costs one HEAD at its delete. A failing private marker now blocks the copies below it, and a failing key the delete of the private markers above it. Both are exceptions to the rule that a key blocks no other.

**Open**, by reading the code:

- A wider directory takes the old name during the move (`mv old new; mkdir old`), and its marker replaces the private one. If that write waited, `sync` of the new directory would last as long as the move, and a swap of two names could deadlock.
- A directory without a marker, which has inherited its permissions, moves below a wider parent.
- A `0755` directory below a `0777` one does not count as private, so its objects can inherit write access.
- A file with an unexported change goes first, with its own permissions, and can precede the marker.

**Impossible:** the other half of that README row. If an object client widens a marker and the cluster is lost before it has written the records, no gateway could have delayed that PUT.
The bucket still has the older marker, but so does one whose objects no host had used, and there they inherit the new permissions ([why](owner-depends-on-listing.md)).
