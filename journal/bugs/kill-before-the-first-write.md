# A kill before the first write of `cmd > file` left the file empty

- **Found by** an independent tester (a model). It was a documented limit.
- **Cause:** the shell's close of a duplicate staged the truncation, which then counted as confirmed.
- **Fix:** if a signal kills the opener itself, and nobody writes afterwards, the last close withdraws the truncation. bash opens the file in the process that becomes the command.
- **Regression, fixed:** the first version counted `SIGPIPE` and the exit statuses that stand for signals. An independent tester (a model) showed that `seq 1000000 2> errors | head -1` then kept the previous run's errors.
- **Open:** dash and Python's `subprocess` open it in the parent. The same requests come from `cmd 2> errors` when a script kills one of its helpers, where a withdrawal would silently keep the previous run's errors. That variant was not built.
- **Cost:** one read of `/proc` at the opener's close of a staged truncation.
- **Tests:** `TestKillBeforeTheFirstWriteOfARedirectionLeavesThePreviousRevision`, `TestKnownBugKillOfTheOpenersChildBeforeItsFirstWriteEmptiesTheFile`.
