# Three leads on `recover`

Independent testers (models) had noted them on c57fb860, without scripts.

| Lead | Result |
|---|---|
| No procedure applies to one gateway from a backup and one lost | The manual now says to empty the restored disk. In one run that procedure kept all 12 unexported saves and all 12 unexported removals |
| A directory rename was split after eviction objects were lost | Not rerun. The names in a lost page are unknown, so the report names the directory, and the exit status is 1 (`TestReportNamesTheTopmostDirectoriesOfUnfinishedMoves`) |
| 12 removed names came back | Not reproduced. A likely cause is a removal whose pending delete only the lost gateways had. The report lists such shards, and with the audit logs each removal. No random tree of [the same model](recovery-changed-inherited-permissions.md) got a file back, and one got a directory back, which is now reported |
