# A daemon's edit did not count as guarded by the lock that it had inherited

**Symptom.** `TestLockOnAnotherFileAdvancesAHandleThatHasRead/daemon_that_has_inherited_it` failed once in CI: a reader
that locked `index` kept the old `table`. The save did not name `index` among its lock files.

**Wrong guess.** A race between the reader's two locks and the save. 150 runs alone and 600 with random delays, 4 at a
time, all passed.

There were two causes, and either gives that failure. The log of the CI run does not tell which it met.

| Cause | Reproduction | Fix |
|---|---|---|
| A save looked at 4 arbitrary locks whose opener had closed its descriptor, and counted any orphan of the control group as the heir of each | 24 copies of the test at once: 240 of 300 failed | It looks at all of them, and selects those whose file the writer or an ancestor has open |
| Once the opener had ended, only a session other than its parent's marked a process as an orphan | The test under a subreaper in its own session: always failed | A process that started after the open and has the file open counts too, and so does a child of init |

The second fix also fences such a daemon after its lock is lost. In a PID namespace whose init shares its session,
`TestDescendantsOfExpiredLockHolderChangeNothing` failed 2 of 6 runs without the rule about init, and 0 of 7 with it.
The price: while a lost description outlives its
opener, a younger process that opens the same lock file cannot be ruled out, and gets `EIO` until that description closes.

## The daemon without the descriptor

That left one orphan unfenced (P5): one of a subreaper that has neither the descriptor nor the opener's process group. `/proc` does not tell it from a child
that the subreaper has started, and does not show which processes are subreapers.

| Option | Result |
|---|---|
| More signs of adoption: process group, session, descriptor | Each guess missed a case: `setsid`, `set -m`, an opener that has exited |
| Mark the holder with an inherited resource limit, as the old mount did | The contract forbids changes in callers |
| Follow forks with the process connector or BPF | Exact, but it needs the initial namespaces or BPF, which a container lacks. Not built |
| **Fence unless `/proc` proves the opposite** | Chosen. It replaces the three guesses |

A process is ruled out if it started before the open, is in another control group, has a parent that is neither an ancestor of the holder nor an init process, or has
its parent's session while the holder has another. A holder that has never forked has no descendants.

**Price.** While a holder that has forked keeps its lost descriptor, the later commands of its shell get `EIO` too. The contract prescribes that.

**The search for heirs** first traced the ancestry of every younger process on the machine. In the full suite two opens after a killed mount then failed after 1.1 and 1.3 s, which matches
the timeout of an inspection; the cause is inferred. It now reads one file of each process, and traces only those below a possible adopter. A timeout still fences.

The cheaper search still failed `TestPromisesHoldDuringTakeovers/host-takeover-kill` in a full suite at a load average of 200: two opens got `EIO` after 1.3 s each.
The test alone passed twice, so the timeout as the cause is inferred from that duration. It exists for a read that waits for an `execve`, so it now applies to
each process of the search, and not to the whole.
