# The NFS differences that stay, and their traces

- **Found by** independent testers (models).
- **Method:** `go test ./test/nfs -run EqualRequests -equal-requests -v` runs both programs of each pair on Linux 6.1, and compares their requests. It omits those that only read names or attributes, and numbers handles, stateids and owners. All pairs were equal.

| One program | The other | Requests of both | Answer |
|---|---|---|---|
| A holder edits another file | Another process of its user does | LOCK, OPEN, READ, WRITE, LOCKU | The unlock publishes |
| A reader locks after the first reader's close | It locks beside that reader | OPEN, READ, OPEN, LOCK | The view advances |
| An empty file is renamed | One with cached writes is | OPEN, RENAME | Opens fail until the flush; the object is empty |
| Two appenders of an empty file | Two writers from offset 0 | OPEN, OPEN, WRITE `bbbbaaaa` | They share |
| `truncate -s 0`, then the logger appends | A job truncates and writes half | OPEN, SETATTR, WRITE | Published |
| A holder locks through a second open | Another process does | LOCK and LOCK with two owners | They exclude each other |
| A holder writes `99\n` after `: >pid` | It writes `99\n4\n` | WRITE `99\n4\n` | `EIO` and a copy |
| A fenced holder closes beside an idle open | It stays | None | The user stays fenced |
| A holder writes after `setuid` | Another user writes | LOCK, OPEN, WRITE, CLOSE | A lock of root [fences every user](nfs-holder-changed-its-user.md), and any other its own |
| A child closes the temporary file that it has filled | It calls `fsync` after half | OPEN, OPEN, WRITE | Published at the creator's close |
| A job closes a truncation beside an idle open | It has cached writes | OPEN, OPEN | The next holder gets `EIO` until the idle close |
| A holder opens an output | A job that will lock later does | LOCK, OPEN | That job's opens get `EIO` under its lock |
| `ftruncate` to the cached size | `futimens` of the modification time | SETATTR without a size | `EIO` if [that size is outdated](nfs-holder-used-its-cached-size.md) |
| `ftruncate` to the end of a cached write | One to the real size after `fsync` | LOCK, WRITE, SETATTR without a size | `EIO` and a copy |
| A holder writes beside a record that it has not read | It writes zeros over it | LOCK, WRITE, WRITE | `EIO` |
| A holder appends at an outdated end | It leaves a hole | LOCK, WRITE, WRITE | The hole stays |
| A writer closes | It is killed | OPEN, WRITE, CLOSE | Published |

| Attempt | Result |
|---|---|
| A view for each read-only open | Built. A lock no longer tore another reader, but the second read-only SQLite connection of a process read the value 1 instead of 2 under their common lock. `TestReadOnlyConnectionsOfOneProcessFollowOneLock` keeps that. |
| No publication at the unlock of another file, and an error for the next holder | Not built. Each program that edits an open file under a lock file would give the other hosts `EIO` until it exits. |
| A truncation advances a reader that has followed appends | Not built. Read-ahead hides where `cat log \| slow` is, so it would read a mix. The file id must not change, so `tail -F` does not reopen. |
| A longer wait for a late CLOSE | Not built. Each reader of a file that has just been synced would pay it, and a longer stall would still pass it. |
| A repeated change of a name is matched without its call id | Not built. A second process's `mkdir` sends the same request, and would get the first one's lock: see `TestRetransmittedMkdirThatHasNotAppliedFails`. Only a client that does not retransmit is affected. |

- **Tests:** `test/nfs/known_issues_test.go` and `known_takeover_issues_test.go` expect each defect, and `prescribed_results_test.go` has the results that the contract prescribes.
