# A rotation on the same host lost the lines of a log without O_APPEND

- **Case:** programs/13. **Found by** the independent test of ordinary programs.
- **Symptom:** lines that a daemon had written before `mv log log.1; gzip log.1` were in no file, although its `fsync` returned 0.
- **Cause:** `gzip` could not see the unsaved lines, and a save after a removal by the same host is discarded.
- **Fix:** if another process has opened the file for reading while a handle had invisible writes, and another process removes or replaces it before their save,
  that save becomes a conflict copy. The model of the differential test has the same rule.
  If the save comes first and the reader itself unlinks the file, the gateway keeps the newer revision as a conflict copy (retest-mount/06, `TestHiddenWriteThatIsSavedBeforeTheReadersUnlinkIsKept`).
- **Open:** after such a save, a rename over the file or an unlink by a third process makes no copy: `TestKnownBugHiddenWriteThatIsSavedBeforeTheReplacementIsLost`.
- **Cost:** a needless copy if the reader kept nothing.
- **Test:** `TestWritesThatAReaderCouldNotSeeSurviveTheRemoval`.
