# A kill before the first write of `cmd > file` left the file empty

- **Found by** an independent tester (a model). It was a documented limit.
- **Cause:** the shell's close of a duplicate staged the truncation, which then counted as confirmed.
- **Fix:** if a signal kills the opener itself, and nobody writes afterwards, the last close withdraws the truncation. bash opens the file in the process that becomes the command.
- **Regression, fixed:** the first version counted `SIGPIPE` and the exit statuses that stand for signals. An independent tester (a model) showed that `seq 1000000 2> errors | head -1` then kept the previous run's errors.
- **Open:** dash and Python's `subprocess` open it in the parent. The same requests come from `cmd 2> errors` when a script kills one of its helpers, where a withdrawal would silently keep the previous run's errors.
- **Failed attempt:** the kill of any process that closes the file withdrew the truncation. Under dash, `sh -c 'kill -9 $$' > file` then kept the previous revision, but so did `{ sleep 9 & kill $!; wait; } > file`, which had succeeded.
  In both, the process that truncated the file lives and has closed a duplicate, so the contract makes the truncation durable, and the killed one has changed nothing.
- **Cost:** one read of `/proc` at the opener's close of a staged truncation.
- **Tests:** `TestKillBeforeTheFirstWriteOfARedirectionLeavesThePreviousRevision`, `TestKnownBugKillOfTheOpenersChildBeforeItsFirstWriteEmptiesTheFile`.
