# A copied ACL mask opens the file

With a POSIX ACL, the group bits of the mode are the mask. `rsync -aX` copies a `0600` file that one more user may write as `0660`, and its dry run
then finds no difference.

| Option | Verdict |
|---|---|
| `rsync -A` | It reports an error, but has already made the open copy |
| `getfacl -Rs` before the copy | It sees no NFSv4 ACL, and the source is an NFS mount |
| Store ACLs | A feature, and object clients could not express them |
| **`duplexfs check-source`, chained before each `rsync` of the guide** | Chosen. The test runs the guide's own commands |

An NFSv4 server returns an ACL for every file, so one counts only if it names a user or group, or grants the group or others less than the mode does.
That part is tested on encoded lists from RFC 7530, not against an NFS server.
