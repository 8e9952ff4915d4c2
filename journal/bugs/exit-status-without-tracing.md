# A mount without CAP_SYS_PTRACE published the half of a terminated Node or Java program

Replaced by [a rule that fails closed](failing-open-without-tracing.md).

- **Case:** apps/10, a part of [K17](untraceable-killed-writer.md). **Found by** the independent test of ordinary programs.
- **Symptom:** after SIGTERM or SIGPIPE, another user's half rewrite replaced the file.
- **Cause:** the exit status was unreadable, and no signal was pending: Node raises it again for one thread, and the JVM exits with 143.
- **Fix:** a root mount reads the status in a thread with the process's file system ids, which the kernel's check accepts. A default container has the `CAP_SETUID` and `CAP_SETGID` for that.
  Without those, or if the process may not dump core, [its other threads show the status](untraceable-killed-writer.md).
- **Open:** such a process with fewer than three threads: `TestKnownCrashOfUntraceableWriterIsPublished`.
- **Not done:** to delay the save until a pidfd shows the status. That follows the parent's `wait`, so each program that leaves its output to the exit would end before its save.
- **Cost:** on such a mount, one thread for each check of an exiting writer of another user. The kernel then no longer dumps the mount's core.
- **Test:** `TestRootMountWithoutTracingRecognizesAnExitFromASignalHandler`.
