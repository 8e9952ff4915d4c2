# A mount that is not root published the half of another user's killed writer

K17, from the documented limits.

**Cause.** `/proc` shows the exit code only to a process that may trace.

**Fix.** The flag `PF_SIGNALED` and the pending signals are public, and a signal that ends a process without a core dump stays pending. The flag alone would not do: the other threads of a
process that calls `exit` have it too.

**Still open.** A crash leaves no pending signal: `TestKnownCrashOfUntraceableWriterIsPublished`.

**Cost.** One more read of `/proc` when a process exits with unsaved changes. The time was not measured.

**Test.** `TestKillOfUntraceableWriterLeavesPreviousRevision`, on a root mount without `CAP_SYS_PTRACE`.
