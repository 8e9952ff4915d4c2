# A handle reached a PUT that its opener could not read

**Steps.** User 1001 has the public `tmp` open. `mv tmp doc` loses to a private PUT, so the inode gets the PUT's content. The user locks and reads it.

| Option | Result |
|---|---|
| The gateway excludes older handles if the winner's mode is narrower | Missed a `chmod` before the rename, a private directory, and a winner whose permissions nobody had read yet |
| Also exclude them after each rename across directories (649742d) | Missed the same directory and a late import. `flock` gave `EIO` even to root, in public directories |
| Record the opener's groups at each open | A read of `/proc` for each open, for a rare event. Not built |
| **The host checks the opener when a handle would cross an import** | Chosen. Only the host knows the opener |

The check runs only if the file's name or permissions differ from those of the open, so a plain PUT costs nothing. It takes one lookup, and two requests for each ancestor
after a rename. Groups and capabilities come from the opener if that still runs. Otherwise only its user and primary group count, which fails closed. A shared open has many openers, and never passes.

**Wrong guess.** The first version used the attributes in the lock's reply. Those can be placeholders until a lookup has read the object, so the check now makes that lookup.

**What stays in the gateway.** An import over a file that was created, or moved with its directory, after the replaced version still excludes older handles if the permissions can be narrower.
Their name has not changed, so the host would not check.

**Hard links.** If the loser has other names, those keep the inode and its content, and the winner needs an inode of its own. A descriptor that opened the renamed name could mean either file.
Its next lock fails with `EIO`, which is safe for both readings. Locks that it already holds cover both.

`TestHandleReachesTheWinnerOfItsRenameOnlyIfItsOpenerCouldOpenThat` and `TestHandleDoesNotReachAPrivatePutThatIsImportedAfterItsRename` fail on 78e0edf.
