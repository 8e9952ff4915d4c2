# A directory and its marker differed after racing renames

**Found by** seed 1656054 of the engine's simulation. It was not shown on real processes.

**Symptom.** A client wrote a marker twice while a program renamed its directory. The mount had the permissions of the last marker, and the moved marker more open ones, which a new cluster would use.

| Cause | Fix | Cost |
|---|---|---|
| An import read a marker without permissions. The directory was then created from a second HEAD, with those of a newer marker. The move copied the imported marker with the permissions of its older versions | After the directory is resolved, such an import reads the marker again, and starts over if a newer one states permissions | One HEAD for the import of a marker without permissions into a directory that has its own |
| A marker's attributes missed the entry, which was being renamed. A second import replaced that pending delivery, so only the second was repeated. The mount kept the more open permissions | A delivery carries up to 8 earlier ones that have had no answer. The entry first applies those that it has missed (cluster version 5) | None in a run without such a race |

A simulation of just these programs found the first cause at its seed 12, and after that fix the second at seed 9442. With both, 60,000 seeds pass.

| Option | Why not |
|---|---|
| Create the directory from the imported marker | The import of a key below it can create the directory too |
| Let the move state the entry's permissions | The entry can still lack those of a delivery in transit |
| Merge the two deliveries | A repeat would revert a `chmod` that had followed the first |

**Test:** `TestRandomSchedulesMoveThePermissionsOfAMarkerThatOvertakesAnImport`.
