# PostgreSQL loses committed rows on the mount

- **Case:** hosts/15, open. **Found by** the independent test of hosts.
- **Symptom:** two sessions committed 20 rows, and 3 remained after an immediate stop. One backend's log was in a conflict copy. Without a crash, bulk inserts failed with "unexpected data beyond EOF".
- **Cause:** each backend opens the files itself, and they exclude each other through shared memory. To the mount these are two saves from one base without locks, so the second becomes a conflict copy.
- **Why it stays:** the same calls come from two programs that race, and merging those would mix two writes (P2, P6). A merge of disjoint ranges would not suffice either: the backends rewrite one log page, and read each other's unsaved writes.
- **Docs:** [compatibility](../../docs/compatibility.md) now names the mechanism and PostgreSQL.
- **Test:** `TestKnownBugProcessesThatTakeTurnsWithoutLocksSplitAFile` makes those calls without PostgreSQL.
