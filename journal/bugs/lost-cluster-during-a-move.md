# A cluster that is lost during a move left private objects without their marker

A move copied and deleted the marker of a directory independently of its files. With the copy of one file held,
`mv old new` of a `0700` directory deleted `old/` first. After the loss of every gateway, a new cluster showed `old` as
`0755` and `old/doc` as `0644`. With the copy of the marker held, it showed the file below a `0755` directory `new`.

## The rule

One comparison decides: would the permissions that a new cluster derives from the bucket expose the directory?

| Write | Waits | File in `engine/` |
|---|---|---|
| Any key | For the markers above it whose absence would expose their directory. A moved directory without a marker gets one | `pending_markers.go` |
| The delete or the widening of a marker | For the keys below it whose files have been moved or removed | `leaving_keys.go` |
| A marker that has failed or waited for 5 s | For nothing more, and nothing for it: a *directory record* has the narrower permissions | `directory_records.go` |

A directory record is a [permission record](../decisions/permission-records.md) that names a prefix and no version. The
mark of the marker's key stays until the record is removed, so `drain` covers it. A new cluster gives the directory
what neither its marker nor the record exposes, exports that marker and removes the record.

The first rule (af5d7f09) knew only a mode without `r-x` for the group or others, and had no record. It left these, each
of which now has a test in `test/permissions/private_moves_test.go` that fails on it:

- A wider directory takes the old name during the move (`mv old new; mkdir old`).
- A directory without a marker moves below a wider parent.
- A `0755` directory below a `0777` one did not count as private.
- A file with an unexported change preceded the marker.
- A failing marker blocked the copies below it, and a failing key the delete of the markers above it.

| Option | Result |
|---|---|
| The move counts the unfinished keys of each directory | The keys of a subtree are on all shards, so each directory needs a message to its parent. It would miss `rm -r` |
| A new cluster reads the deleted marker | Covers only the old prefix, and would give a directory that was removed and written again its former owner |
| A permission record for each old key | One more PUT for each moved object, and none for the directory itself |
| Keys that state their permissions do not wait | A `0644` file in a `0700` directory is the common case, and only the directory protects it |
| Such a key states narrower permissions while its marker fails | The bucket would keep the wrong mode afterwards |
| The wider marker waits without a record | It lasts as long as the move, and a swap of two names can deadlock |

## What the explorer found

It derives a new cluster's view after each write, and fails if another user could read a secret. The first version of
the rule failed five times within 7,000 seeds:

| Steps | Fix |
|---|---|
| A moved directory relies on the marker or the record that another has left at its new key, which is then removed (three cases) | Only its own marker counts, and a record names the inode that it covers |
| The directory leaves between the read of a key's entry and that of its ancestors | The export starts again. A delete also waits for the marks below it, whose writes can still land |
| The directory returns between the decision to delete its marker and the listing | The entry is read again after the listing |

## Cost

An export reads the cached entries of its ancestors, and makes a query only for those that are more private than their
parent. The delete of a marker costs a HEAD of it and of its ancestors up to the nearest marker. Only a marker that is
more private than that one also lists its prefix and asks each shard for its marks. In a bucket that has any permission
record, the first read of a directory costs one more HEAD.

631 directories with 600 files, until `drain` returns, of which 10 s are its own wait. Two alternating runs of the first
rule and of this one, on 4 cores of a loaded machine:

| | Seconds before | After | HEADs before | After | Listings before | After |
|---|---|---|---|---|---|---|
| `mv`, mode `0700` | 18.8, 19.6 | 17.4, 17.5 | 3,162, 3,142 | 3,681, 3,662 | 1,318, 1,298 | 3, 3 |
| `rm -r`, mode `0700` | 14.0, 14.0 | 11.9, 11.9 | 1,732, 1,528 | 1,880, 1,886 | 1,163, 941 | 19, 41 |
| `mv`, mode `0755` | 18.1, 17.9 | 18.1, 18.2 | 2,496, 2,477 | 4,227, 4,276 | 28, 22 | 26, 26 |
| `rm -r`, mode `0755` | 14.0, 12.0 | 15.9, 14.0 | 1,242, 1,241 | 1,887, 1,880 | 38, 11 | 28, 41 |

So a private tree loses nearly all its listings, and a public one pays up to three more HEADs for each directory.

## Limits

- A `chmod` that opens a directory whose subtree is not imported looks for leaving keys among its first 1,000. That of
  the root looks for none. Either lets a new cluster open the old keys of a move from there that is still running.
- A write that the store delays beyond 25 s, or beyond the term of its leader, has no order.
- If an object client widens a marker and the cluster is lost before it has written the records, no gateway could have
  delayed that PUT. The bucket still has the older marker, but so does one whose objects no host had used, and there
  they inherit the new permissions ([why](owner-depends-on-listing.md)).
