# Authors, the audit log and the status page

## Where a change is audited
- As an event of the state machine. Events are dropped at a leader change, so an acknowledged save could have no record. Not built.
- In the mount server, before the reply. Chosen. A retry gets the stored result and is logged again, so a record can repeat but not be absent.
  The stored result carries the directory's prefix, because a lookup afterwards fails once `rm -r` has removed the directory.

The record is one `write` to an open file, without a sync. The log is off unless `--audit-log` is set: at about 150 bytes a record,
15,000 changes a second would write about 190 GB a day. Turn it on wherever changes must be traceable, with rotation and shipping sized for the rate.

## Counting load
A Prometheus label for each host and directory has no bound. Sampling misses quiet clusters. The meter keeps two 5 s windows of Misra-Gries summaries,
keyed by inode, and resolves paths only for the rows that are shown. A repeated call allocates nothing.

## The page
- Charts were summed from each gateway's own history at every request, so a dead gateway took its share of the past with it. Now each gateway with a page
  records cluster totals every 5 s. A point is unknown unless the samples cover every shard. That costs one small call for each pair of gateways.
- A refresh header cannot show lost contact. The script fetches the same server-rendered page and swaps its parts, so names are escaped in one place.

## Restore
A restore copies versions in the bucket and lets the import deliver them, so it needs no namespace command. Two cases needed more than that:
- An object write without attributes keeps the owner of the file that it replaces, which a deleted tree no longer has. The restore takes them from the nearest older version.
- The first version missed a parent directory whose delete was not exported yet, and brought the tree back under default permissions.
