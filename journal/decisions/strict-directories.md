# A strict mount and the bucket disagreed about directories

- **Case:** core/07. **Found by** the independent test of the core.

| Symptom | Cause | Fix |
|---|---|---|
| A listing omitted a prefix that was emptied and refilled | The gateway's resolver still had the pruned directory, since a prune recalls no lease | The comparison first renews the lease of that shard |
| `stat` found a directory without keys | The mount answered from its directory lease | A strict lookup always asks the gateway |
| `rmdir`, or a rename over a directory, ignored a new key in it | Only the name was checked | The mount first lists the directory |
| The prefix of an implicit directory was absent for 2 s after a program removed its last entry | The marker waited for the periodic empty check | The call runs that check and waits for the marker |

- **Cost:** on a strict mount, each directory of a path costs bucket requests in each system call, and each removal or rename one more listing. Not measured.
- **Limit, from reading:** if the periodic prune commits between the renewal and the end of a listing, and the new key's event is late, that one listing omits the prefix.
- **Tests:** `TestStrictListingShowsRefilledPrefix`, `TestStrictLookupShowsEmptiedAndRefilledPrefix`, `TestStrictRemovalOfDirectoryChecksTheBucket`, `TestStrictDirectoryChangesAreInBucketOnReturn`.
