# A change of permissions that waited for a save was dropped, or did not wait

**Found by** an independent tester (a model), in six cases.

| Symptom | Cause |
|---|---|
| Root's `chown` returned 0 and never applied, if an editor on its NFS host or shared mount lost a race | The shard discarded the waiting change when another revision came first |
| An NFS takeover dropped an `fchown` | The restored handle lacked the id of its overwrite |
| The conflict copy of a rewrite ignored its `fchown` | The copy took the stored group |
| `chmod` by name over NFS reached only another user's conflict copy | It counted as that writer's `fchmod` |
| `chmod 644` by another process or host exposed the overwritten bytes | Only the caller's own overwrites were considered |

**Rule.** While a change waits, the entry has two sets of permissions. `stat` shows the new one, and an access needs
both, so the restricting part of a `chown` applies at once. Any revision without the old bytes applies the change, unless
a PUT states its own. If the overwrite is abandoned, the changes of other programs apply. The writer's own follow its
content to the copy and only restrict the file, which the audit log records.

A host tells nobody of an overwrite. The leader remembers who has opened a private file for writing or has reported
progress, and asks those hosts before it widens the permissions.

| Option | Why not |
|---|---|
| Show the old mode while the change waits | `chmod g+w; chmod o+r` computes the second mode from `stat`, and loses the first bit |
| Keep the waiting bits across a later `chmod` | That call cannot be told from a restriction |
| Give the file to root until the save | After a kill nobody knows whom to give it back to, and the export would record root |
| Commit each truncation or first overwrite | A round trip on every save of a private file |
| Apply the writer's own change after a kill too | A killed `cp -p` would open the old content |

None of them was built.

**Cost.** Widening a private file costs one call to each other host that has recently opened it for writing. It waits
for up to a lease if such a host is silent, and for up to 2 s after an election. `Stat` has one more field.

**Limits.** The table of writers is in the leader's memory. A handle that was opened under another leader, or while the
file was public, enters it with its first progress report, up to 1.5 s after its overwrite. The same holds for a handle
whose entry 65,536 later ones have displaced. Stores to another host's mapping are unknown until their writeback. A
foreign widening applies to the old bytes if the writer dies.

**Tests:** `pending_permissions_test.go` in `test/permissions` and in `internal/gateway/state/namespace`, and
`TestChmodOfAnotherUserThanTheWriterReachesTheWinnerOfARace`.
