# A HEAD for every event, or trusting the event

[decisions/imports-from-events.md](imports-from-events.md) replaces this decision.

An event carries the version, ETag and size. It has no user metadata, and it does not say whether the version is still current. One HEAD
per event at 15,000 PUT/s costs about $520 a day on Amazon S3.

## Where trust is safe

Both designs skip the HEAD for an event that names a version which the key table knows, or a key below an unused directory.
`--trust-events` also skips it if all of these hold:

- The key has no record and its directory is listed, so every version of the key has an event of its own.
- The event is less than 5 minutes old, so the tombstone of any later delete still exists. Both times are the store's.
- The object is not a multipart upload, which can rank below an existing version.

The first attempt lacked the conditions on listing and multipart uploads, and the simulation left a noncurrent version on the mount
within 5,000 programs. Overwrites are never trusted: that needs the `sequencer`, and a HEAD does not return one for the base.

A trusted entry has no owner, mode or symlink flag, so its first `stat` or `readdir` sends the HEAD and one more command.

## Measurement

3 gateways and 3 store nodes on tmpfs, on a 32-core machine that other jobs overloaded. Three alternating runs each.

| | HEAD for every event | `--trust-events` |
|---|---|---|
| `bench import-backlog --files 60000 --hosts 4`, which lists every file: keys/s | 39,000 to 58,300 | 32,400 to 43,300 |
| Gateway CPU per key, all replicas (µs) | 149 to 172 | 196 to 204 |
| HEADs | 60,000 | 60,000 |
| `bench claims --hosts 4 --sparse --load 0.03 --duration 12s --store-profile s3`: HEADs | 6,200 to 6,314 | 3,014 to 3,068 |
| Directory listing, p99 by seed (ms) | 81, 22, 11 | 86, 30, 24 |

## Recording only that a directory has changed

The next lookup in such a directory would list it. This was computed from the claims workload at 1x with 100,000 directories, and not built:

- 24% of the lookups would find their directory changed, and wait for a listing of 15 ms and a commit. The limit is 10 ms at p99.
- They would send 6,700 listings a second, for $2,900 a day instead of $520, because a listing costs 12.5 HEADs and would find about two changes.
- A listing has no attributes, and hosts list 97% of the directories within an hour, so the HEADs would be postponed and not saved.

The last point also bounds `--trust-events`. In a later 10 s run at 0.05x it cut the HEADs from 8,310 to 3,752, and gateway CPU was
555 µs per file operation against 521 (one run each, on a shared machine).

## Decision

The HEAD stays the default. Trust halves the HEADs of a short claims run, whose hosts read few of the new keys, but saved no measurable
CPU there. When hosts do use the keys it costs a quarter more gateway CPU, and it moves a request of about 15 ms into a `stat` whose limit
is 10 ms. The switch suits a bucket whose new keys are mostly never used through a mount.
