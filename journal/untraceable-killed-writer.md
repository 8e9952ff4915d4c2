# A mount that is not root published the half of another user's killed writer

K17, from the documented limits.

**Cause.** `/proc` shows the exit code only to a process that may trace.

**Fix.** The flag `PF_SIGNALED` and the pending signals are public, and a signal that ends a process without a core dump stays pending. The flag alone would not do: the other threads of a
process that calls `exit` have it too. A crash is recognized by `PF_DUMPCORE`.

**Still open.** A process that may not dump core, as after `setuid` without `execve`, lacks that flag, and a crashed thread other than the first can end before the close: `TestKnownCrashOfUntraceableWriterIsPublished`.

**Cost.** One more read of `/proc` when a process exits with unsaved changes. The time was not measured.

**Test.** `TestKillOfUntraceableWriterLeavesPreviousRevision` and `TestCrashOfUntraceableWriterLeavesPreviousRevision`, on a root mount without `CAP_SYS_PTRACE`.
