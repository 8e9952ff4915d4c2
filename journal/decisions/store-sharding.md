# Sharding the simulated store

The gateway lists each small directory on first use and again in every repair scan, while one flat intake directory
takes a tenth of all new keys. Listings must be strongly consistent. Shards are fixed Raft groups.

| Option | Small listing | Flat directory | Cost |
|---|---|---|---|
| Hash of the key | every shard | spread | A listing's cost grows with the cluster. |
| Key ranges that split | one shard | ascending names all reach the last range | Data must move between groups. |
| Hash of the directory, with an index of subdirectories | one shard | one shard | The first and last key of each directory need a transaction across shards. |
| Hash of the directory, with two irreversible marks | one shard | spread | A directory with subdirectories is listed by every shard. |

Only the last was built; the others were rejected on these grounds without measurement. The marks are "has a
subdirectory" and "is split" (`internal/s3sim/objects/routing.go`). Neither is ever cleared, so nodes cache them without
invalidation. A split records the hashes of the keys that the directory already has, about 4 KB, and those keys stay. So
nothing moves, and a key's conditions, versions and uploads are always on one shard.

A property test compares reads and paged listings with a model, including delete markers over the base layer, with every
command applied twice. It passed 3,000 cases.

## Limits

- Permanent deletes and delete markers leave tombstones that a listing steps over until a compaction.
- To decide whether a prefix of the base layer is empty, a shard counts the deleted keys under it. After a move of millions
  of generated objects, a listing of their parent scans all of them.
- One hot key is on one shard.
