# A PUT is kept under two conflict names

An independent history checker found 13 such PUTs in 5 runs of `e4fef75` with 71 faults. No content was lost. The cause is unknown, and no fix was tried.

In one case a PUT recreated a deleted key while two hosts edited the file in place, and a third host then renamed over it. Eleven cases came from the scenario
that renames directories, and were not analysed. The same runs had 20 needless conflict copies of initial PUTs.
