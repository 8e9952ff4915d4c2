# chown during an unsaved truncation gave away the old bytes

**Steps.** `exec 3> f; chown 1001 f; sleep 3; echo new >&3`, or `cp -p` over a private file. The truncation is published with the save, but the owner changed at once.
So 1001 could read the old bytes, and the export of the `chown` made them a version of 1001.

| Option | Result |
|---|---|
| Defer the wider part on the host, and send it with the save (4240c12 reverted it) | The save undid later changes of other hosts, and restored setuid after their `chown` |
| The same, if the permissions are still those of the deferral | Misses a later `chmod` to the same mode. Not built |
| Save the truncation first | `open(O_TRUNC); fchmod; write` would publish an empty file, and a kill would no longer keep the previous revision. Not built |
| Apply it, and store the old permissions with the old revision | Opens, exports, copies and the history would each need a second set of permissions. Not built |
| **The shard keeps the wider part until the save** | Chosen. Everything else sees one revision with its own permissions |

The request names the truncation. The shard applies only the narrower mode, and stores the rest in the entry. A later change from any host removes the fields that it sets,
and a `chown` clears setuid and setgid there too. The save that removes the truncated bytes applies what is left, as does the end of the lease for a durable bare truncation.
After a lost race or a kill the file keeps its permissions, and the conflict copy gets the new ones as far as the winner permits.

It covers calls through the descriptor, and calls by name from the truncating process or a descendant. Any other caller is concurrent with the truncation, and counts as first.

Cluster version 5 has replaced these two paragraphs with [another rule](waiting-permissions-were-dropped.md).

**Price.** Until the save, `stat` by name shows the old owner, like the old size.
Below cluster version 4 the change applies at once.

`test/permissions/pending_permissions_test.go` has the tests. Ten of its first twelve cases fail on 78e0edf.

## Overwrites in place

`pwrite` over a secret and then `fchown` had the same leak. It was left open at first, because such handles stay dirty for long, but a late `chown` is the safe error.
The request now names the first replaced offset. The handle's own save applies the change, also as a merge. Another save applies it only if it keeps nothing
from that offset on. Two more routes had the leak with truncations too, or had no write to see: `fchown` through a second descriptor, and stores to a mapping,
which the mount now has written back first.
