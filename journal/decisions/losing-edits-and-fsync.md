# A losing edit fails, and fsync covers the file

## Problem

Each open has its own draft. Databases whose processes take turns on one file without file locks were told that commits were durable which had become
conflict copies. In the triage's runs on `af914e5`, PostgreSQL kept 28,304 of 50,000 acknowledged rows and LMDB 50 of 100 commits, with no error (hosts/15, K18, C12).
An `fsync` through a second descriptor returned 0 and stored nothing (C1).

## Options

| Option | Verdict |
|---|---|
| Share one draft among the opens of a host | Publishes `BBAA` from two racing rewriters. Right only as the option `--shared-opens` |
| Fail every losing save | An editor that loses to a PUT would report a failure although its document is kept, and the gateway often learns of the PUT after the save |
| The mount guesses the cause from a second request | The prototype did, and failed a race with a PUT. The gateway now returns `HasLostToFileSave` |
| Fail only if the save retains bytes of its base | Misses two processes that write an empty database file, and a log that is truncated and reused |
| **Fail every loser against a file save that is not a rewrite** | Chosen. `O_TRUNC` is the one sign that a program relies on nothing in the file |
| `fsync` publishes the other drafts | Publishes half of another process's rewrite |
| **`fsync` stages them, and fails if it had nothing else to do** | Chosen. A staged draft can only become a copy, so a checkpointer must not get 0 |

## Details that needed a decision

- The handle stays readable after the loss. The existing failed state also refuses reads, and a program should be able to copy its content out.
- The error is permanent, because PostgreSQL once retried `fsync` and believed the second answer.
- `O_APPEND` writes since the last `fsync` count as the handle's own changes. Otherwise the result would depend on whether the 250 ms timer had fired.
- The last close withdraws a draft that no save has deleted, as after an unlink, or turns it into a copy if the handle has failed.
- A bare truncation of another handle is not staged: its copy would have no byte that anyone wrote.

## Cost

One request for each other handle with new unsaved writes, in parallel. It describes the whole base, so it grows with the file's extents. Not measured.
16 of the 333 tests on the shared cluster expected a losing edit to succeed.

Tests: `test/contract/losing_edits_test.go`, `test/contract/fsync_test.go`, and the model of `test/differential`.
