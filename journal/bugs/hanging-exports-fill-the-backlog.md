# Exports that hang in one directory block large saves in others (open)

Found by an independent tester (a model). The store never answered the parts below one prefix, to which a host copied files of 17 MiB. Saves of 2 MiB in other directories of that gateway took over 40 s, and 3 of 386 failed with `EIO`.

An export that times out stays in the backlog of its size class until its key is stuck, and sixteen such files fill that. Admission knows the host and the size of a save, but not whose exports are in the backlog.

These options were examined in the code. None was built, because each changes the control of overload, which only a run at full load can verify.

| Option | Obstacle |
|---|---|
| Drop an export from the backlog at its first timeout | A slow store causes timeouts too, and saves would then be admitted without a bound |
| Admit a save whose directory has nothing in the backlog | A program that writes one file in each directory would never be slowed |
| Move the exports of a directory that only times out to the throttled backlog, and let its saves wait there | It appears sound, and is the fix left to try. The [budget for parts](unanswered-parts-held-the-budget.md) would still delay the other exports, by up to 27 s in the tester's run |

Test: `TestKnownBugExportsThatTimeOutInOneDirectoryBlockTheSavesOfOthers`.
