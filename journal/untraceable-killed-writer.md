# A mount that is not root published the half of another user's killed writer

K17, from the documented limits.

**Cause.** `/proc` shows the exit code only to a process that may trace.

**Fix.** The flag `PF_SIGNALED` and the pending signals are public, and a signal that ends a process without a core dump stays pending. The flag alone would not do: the other threads of a
process that calls `exit` have it too. A crash is recognized by `PF_DUMPCORE`.

A process that may not dump core, as after `setuid` without `execve`, lacks that flag. `PF_SIGNALED` alone then counts if the process has never had another thread:
its page fault count, which is public and includes ended threads, equals that of the closing thread.

**Still open.** A crash of a process that has had several threads. The crashed thread can end before the close, and the last one then looks as it does after another thread's `exit`.
A pidfd shows the status only once the process is reaped, which follows the close. `TestKnownCrashOfUntraceableWriterIsPublished`.

**Cost.** One more read of `/proc` when a process exits with unsaved changes. The time was not measured. An `exit` by a second thread without any page fault counts as a crash.

**Test.** `TestKillOfUntraceableWriterLeavesPreviousRevision` and `TestCrashOfUntraceableWriterLeavesPreviousRevision`, on a root mount without `CAP_SYS_PTRACE`.
