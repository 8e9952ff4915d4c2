# A program that read and removed a file dropped the writes that it could not see

- **Case:** programs/13, retest-mount/06, apps/01. **Found by** the independent tests of ordinary programs and of the mount.
- **Symptom:** lines that a daemon had written before `mv log log.1; gzip log.1` or `sed -i` were in no file, although its `fsync` returned 0.
- **Cause:** the reader could not see the unsaved lines. A save after a removal by the same host is discarded, and one before it went with the file.
- **Fix, for a save after the removal:** if another process has opened the file for reading while a handle had invisible writes, and another process removes or replaces it,
  that save becomes a conflict copy. A save that the removal overtakes on its way to the gateway is repeated as such a copy.
- **Fix, for a save before the removal:** the mount records each incomplete read with its revision. An unlink or a rename over the file carries that revision, and the gateway keeps a newer one as a conflict copy.
  The record ends when its process has read a newer revision, or has saved a rewrite. A partial write under a lock must not end it (retest-mount/13). Without the rewrite rule, a program that
  read, locked, rewrote and removed a PID file left a copy of its own write (retest-mount/09). It never applies to a removal by the writer, or by a process that has read a newer revision.

| The hidden writes began | The record applies to |
|---|---|
| Before a read-only open | Any removal by the reader, and one by another process within a minute of its close |
| Before a later read, also through a writable handle, unless both it and the writer have a lock | Any removal by the reader |
| After the last read, and before the close | A rename by the reader |

- **Failed attempt:** one record for each process, for its own unlink only. `mv` of a directory reads all files before it removes any, `sed -i` renames, and a script uses `cp` and `rm`. An open without a read also ended that record.
- **Regression:** a truncation to 0 without a write counted as a rewrite, although the hidden write still wins over it. The removal then dropped that write
  (late-mount/03, found by the last independent test of the mount). A rewrite now needs a write. That alone left an empty copy after a truncation that followed the save, so the gateway keeps no empty revision.
- **Not done:** a copy whenever a process replaces a newer revision than it has read. The design requires that a write which begins after a save replaces it without one.
- **Fix, for a rewrite in place** after the save, as in `cp f g; cp g f` (retest-mount/08): a truncation counts as a removal if the writes preceded the reader's open, and it comes from the reader or,
  once that has ended, from its script: its parent or a sibling, or the same one level higher if the parent has ended too, as under `make`. Other processes and holders of a lock on the file are exempt, or each status file that one process polls while others rewrite it would get copies.
  So is a truncation after another process has read the save. The model of the differential test omits such a truncation.
- **Limits:** a mount keeps the latest 4,096 records, until it restarts. A script that polls a file must be able to remove its directory,
  so a complete read by a process with the reader's parent ends the record for unlinks by other processes.
- **Cost:** a needless copy if the reader kept nothing, which makes `rm -r` of its directory fail once. One lookup at the removal of a name with a record. The time was not measured.
- **Tests:** `TestWritesThatAReaderCouldNotSeeSurviveTheRemoval`, `TestHiddenWriteThatIsSavedBeforeTheRemovalIsKept`, `TestRewriteInPlaceByTheReadersScriptKeepsAHiddenWrite`, `TestReaderOfSeveralFilesKeepsTheHiddenWritesOfEach`.
  The model of the differential test has the same rules. No test forces the removal to overtake a save.
