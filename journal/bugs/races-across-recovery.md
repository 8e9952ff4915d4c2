# A recovery took every file for an object write

Cases: procedures/18, procedures/19. Found by the independent test of the operator's procedures.

**Symptom.** After `recover`, `mv scan.tmp scan` dropped a PUT of the outage (18). A process that rewrote a file which it had read before the outage made a conflict copy without any PUT (19).

**Cause.** The shards start again from the bucket, so each export returns as an import. It has no time at which its writer began, and it follows every earlier read.

**Fix.** The first import of a key determines whether a gateway wrote the version. If that is possible, a rename of the file keeps any object write that it replaces and
that the process has not read. If it is certain, by the oldest version with the export id, the version is no object write for a stale reader or for such a rename.

**Remaining.** The file keeps the name, and the object is the copy. Case 19 still occurs for a file that an object client wrote, since the mount does not know version ids.

**Directories.** The first fix missed a file whose directory is renamed before its first `stat`, since the move replaces the version that shows its writer. The entry now keeps that version
until the `stat`, which costs one more HEAD. The export to a new key applies the same rule as a rename, so a swap of directories keeps the PUT too.

**Cost.** One version listing at the first `stat` of each earlier export. Its rename over an older PUT leaves a needless copy.

**Tests.** `TestRacesAreDecidedAcrossRecovery`, `TestRacesOfMovedDirectoriesAreDecidedAcrossRecovery`.
