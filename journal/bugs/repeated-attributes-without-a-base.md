# Repeated attributes reverted a `chmod` unless their PUT was imported directly

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A PUT with the metadata that it had read, and at once a plain one, made a `0600` file `0644` | A skipped version was compared only with the current one | The search for kept permissions compares each version with the one that it has read |
| The same PUT alone did so before a `recover`, or in a new cluster | The comparison needed a base | The first import, the first `stat` and the copy of a move make it too |
| An upload below an emptied directory had one owner, and another in a new cluster | The directory's marker stated its inherited permissions, but new keys went on inheriting from its parent | The export of such a marker makes the permissions the directory's own |

**Cost:** the first read of an exported object with older versions makes one listing, in a cluster that has not written
it. A directory that inherits exports its first marker twice, and a later `chown` of its parent no longer reaches its new keys.

**Tests:** `test/permissions/repeated_permissions_test.go`.
