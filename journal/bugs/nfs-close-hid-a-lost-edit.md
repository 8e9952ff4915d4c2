# An NFS close hid the loss of an edit

- **Found by** reading; it was listed as a difference.
- **Symptom:** an edit in place became a conflict copy, and `fsync` and `close` both succeeded.
- **Cause:** the race was decided at the CLOSE, whose error Linux ignores.
- **Fix:** the reply to a staging has the newest revision. If a file save has already beaten the edit, the commit makes the copy and fails.
- **Rejected:** publishing at that commit and letting the gateway decide. An edit beats a mere truncation, and half of it would be published.
- **Regression of the first fix,** found by a tester (a model): any growth counted as a write, also that of `truncate`. An edit that loses to an append is therefore still not reported.
- **Open:** a save that lands after the last flush. `close` then sends only the CLOSE.
- **Tests:** `TestCloseReportsAnEditThatHasLostToAnotherSave`, `TestEditBeatsTheMereResizeOfAnotherHost`.
