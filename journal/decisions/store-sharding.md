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

## Outside clients and test suites

| Client | Result |
|---|---|
| AWS CLI 2.36.47 | 12 of 12 checks: `sync`, `cp` of files and pipes, `mv`, `rm`, `ls`, `presign`, `mb`, `rb`, versions, SQS |
| rclone 1.73.3 | 9 of 9 checks: `sync`, `check`, `move`, `copy`, `touch`, `rcat`, versions, `purge` |
| ceph/s3-tests at 5b39871, on boto3 1.43.107 | Of the 886 tests in `test_s3.py` and `test_headers.py`, 331 pass, 95 skip themselves and 460 fail |

| Failed tests | Cause |
|---|---|
| 407 | The store answers 501: ACLs, policies, lifecycle, object lock, customer keys, bucket encryption, CORS, POST uploads, GetObjectAttributes and Ceph's extensions. Also `If-None-Match` with an ETag on a write, and deletes conditional on size or time, which Amazon does not offer on general purpose buckets. |
| 25 | Signature V2. |
| 7 | They need a second account, anonymous access, ACLs, IAM, or a store without buckets. |
| 7 | The suite marks them as failing on Ceph too. Five cannot remove the header that they test. |
| 4 | They expect 204 or 412 for `If-Match` on a deleted key, and are marked as failing on Amazon. |
| 10 | They expect Ceph's behaviour where this store follows reports of Amazon's: `%20` in listings (2), 400 instead of 416 for an absent part number (3), a part listed twice, a part listed without its checksum, a PUT without a length, a KMS key id being required, and `x-amz-delete-marker: false`. |

No test was run against Amazon S3 itself.
