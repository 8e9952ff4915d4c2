# Extended attributes went to the winner of a race

- **Case:** hosts/12. **Found by** the independent test of hosts.
- **Symptom:** `fsetxattr` through a handle whose save had lost changed the winner, and the conflict copy lacked the file's attributes.
- **Cause:** only the mode, the owner and the times followed a handle to its copy, and a copy started without attributes.
- **Fix:** the calls on the descriptor reach the copy. The copy of a losing or displaced save starts with the attributes that the file has then.
- **Cost:** the copy stores up to 64 KiB more. If a PUT displaces a save and the handle has not saved since, it sets attributes on the copy, but still reads those of the file.
- **Open, not attempted:** an attribute that is set before the losing save reaches the winner as well as the copy. The mount would have to defer the change, and could then report neither `EEXIST` nor `ENOSPC`.
  An open file without a name has no attributes, and its conflict copy gets none. Each open would have to fetch them.
- **Tests:** `TestExtendedAttributesOfALosingHandleAreThoseOfItsCopy`, `TestSaveThatAPutDisplacesKeepsItsExtendedAttributes`; for the rest, `TestKnownBugExtendedAttributeBeforeALosingSaveReachesTheWinner` and `TestKnownBugOpenFileLosesItsExtendedAttributesWithItsName`.
