# The kill of an idle fork makes its parent's stores a conflict copy

- **Case:** idle-fork, a lead of the independent test of ordinary programs. It stays open.
- **Symptom:** a program stores to a shared mapping, and ends a forked worker with SIGTERM, as Python's `Pool.terminate` does. Its later `msync` goes to a conflict copy, and the previous revision keeps the name. No bytes are lost.
- **Cause:** unsaved stores count as those of [every fork](killed-mapper.md) that has the mapping.
- **Why there is no fix:** a store to a cached page sends no request, and a write-back names no process. So the mount gets the same requests if the worker has stored half of a rewrite, which P2 forbids to publish.
  Only the worker's page table differs, and its exit detaches that before the write-back. An earlier sample of `/proc/PID/smaps` misses the stores that follow it.
- **Workaround:** call `msync` before the signal.
- **Test:** `TestKnownBugKillOfAnIdleForkMakesItsParentsStoresAConflictCopy`.
  Its fork inherits the descriptor. Without one, the bug does not show if the page was written back within 100 ms before the kill, as by a parallel test's `syncfs`.
