# A mount that is not root published the half of another user's killed writer

Replaced by [a rule that fails closed](failing-open-without-tracing.md).

K17, from the documented limits.

**Cause.** `/proc` shows the exit code only to a process that may trace.

**Fix.** The flag `PF_SIGNALED` and the pending signals are public, and a signal that ends a process without a core dump stays pending. The flag alone would not do: the other threads of a
process that calls `exit` have it too. A crash is recognized by `PF_DUMPCORE`.

A process that may not dump core, as after `setuid` without `execve`, lacks that flag. `PF_SIGNALED` alone then counts if the process has never had another thread:
its page fault count, which is public and includes ended threads, equals that of the closing thread.

With several threads, the crashed one can end before the close, and the last one then looks as it does after another thread's `exit`. The pidfd of the process shows the status only after the close.
But the last thread closes the descriptors, and the kernel reaps the others at once, except the first. So when such a process begins a rewrite, the mount opens pidfds of its four oldest other threads,
and the close reads the status from those. That needs Linux 6.15 and no permission. It also covers a signal that is raised for one thread, and an exit with 143 (apps/10).

**Still open.** A process that had fewer than three threads at its first write, or whose watched threads have ended. No status is then readable before the close returns.
A crash after it has started a thread, and an exit from a signal handler, count as normal exits: `TestKnownCrashOfUntraceableWriterIsPublished`.

**Cost.** One more read of `/proc` when a process exits with unsaved changes. Up to four more descriptors for each untraceable process that rewrites a file, whose closes at exit wait for those threads. The time was not measured. An `exit` by a second thread without any page fault counts as a crash.

**Tests.** `TestOtherThreadsShowTheExitStatusOfAnUntraceableWriter`, `TestKillOfUntraceableWriterLeavesPreviousRevision` and `TestCrashOfUntraceableWriterLeavesPreviousRevision`, on a root mount without `CAP_SYS_PTRACE`.
