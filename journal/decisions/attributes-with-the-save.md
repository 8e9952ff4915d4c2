# A new file's attributes travel with its save

**Problem.** As root, `tar x` and `cp -a` call `futimens`, `fchown` and `fchmod` before each `close`. A file took five commits, three queries and a HEAD.
It now takes two commits, the least for a name that is exclusive at `open` and content that is durable at `close`.

| Option | Result |
|---|---|
| Postpone every change | Another host could open the file under its former, wider mode, and would then read the save as an append. |
| Postpone only changes without an effect | `tar` creates a file with mode 600 and widens it, so two of the three commits would remain. |
| Send them without waiting | The same commits, and the same questions of order. |
| Apply a postponed change only if the stored value is still the one that the host knew | Alone, this loses an `fchmod` that *follows* another host's `chmod`: without a message the host cannot tell which came first. |
| That, and a priority for the creator | **Chosen.** |

A host postpones only in the 100 ms after its create, after a write, and if nobody loses access. A gateway delays any other host's change of a never-saved file by 200 ms,
so that one is always the later. The host sends its change at the end of the 100 ms, or before any lookup or other change of its own.

**What changes for programs.** Another host sees the wider mode, the owner or the times up to 100 ms and one commit later, while the file is still empty for it.

**A paused creator.** The comparison of values missed another host's change to the value that the file already had, so
the change of a creator that was paused for over 100 ms undid it. The entry now records which attributes other hosts
have set before the first save, and a postponed change skips those. The delay of 200 ms makes that exact.
`TestChangeToThePresentModeSupersedesThatOfAPausedCreator` fails before.

Strict mounts, squashed hosts and NFS postpone nothing. `rsync` sets attributes by path after the close, so it gains nothing.
