# Extended attributes went to the winner of a race

- **Case:** hosts/12. **Found by** the independent test of hosts.
- **Symptom:** `fsetxattr` through a handle whose save had lost changed the winner, and the conflict copy lacked the file's attributes.
- **Cause:** only the mode, the owner and the times followed a handle to its copy, and a copy started without attributes.
- **Fix:** the calls on the descriptor reach the copy. The copy of a losing or displaced save starts with the attributes that the file has then.
- **Cost:** the copy stores up to 64 KiB more. If a PUT displaces a save and the handle has not saved since, it sets attributes on the copy, but still reads those of the file.
- **Remainder:** an attribute that was set before the losing save reached the winner as well. If the handle has already lost, the change is now part of its save, as `fchmod` is.
  The mount checks its conditions, and defers attributes of up to 32 KiB in all. A larger first change still reaches the winner. Each `fsetxattr` through a handle with unsaved writes costs one more request.
- **Open, not attempted:** an open file without a name has no attributes, and its conflict copy gets none. Each open would have to fetch them.
- **Regression of that (mount-changes/04, found by the independent test of the changes):** a lock advanced the handle, so its save won, and applied the deferred change over another host's later one.
  A handle that has advanced now reads the attributes before its save, and drops each change whose attribute differs from what the file had at that call. That costs one request.
  A change that arrives during the save, or repeats the old value, is still replaced. Test: `TestDeferredExtendedAttributeOfAWinningSaveKeepsALaterChange`.
- **Tests:** `TestExtendedAttributesOfALosingHandleAreThoseOfItsCopy`, `TestSaveThatAPutDisplacesKeepsItsExtendedAttributes`, `TestExtendedAttributeBeforeALosingSaveReachesOnlyItsCopy`; for the rest, `TestKnownBugOpenFileLosesItsExtendedAttributesWithItsName`.
- **Closed later:** the 32 KiB were a margin against a limit that a save cannot report. The mount now applies the gateway's own formula to 64 KiB, and answers `ENOSPC` itself.
  The request before a winning save became a condition in that save (`AttributeChange.Expected`), which leaves no gap. A change that repeats the old value is still replaced.
  Test: `TestLargestExtendedAttributeOfALoserReachesOnlyItsCopy`.
