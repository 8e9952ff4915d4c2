# A rename that a lost majority had not exported left its file in the history

- **Case:** missing-rename. **Found by** `TestRecoveryDuringRandomChangesKeepsEveryDocumentOfTheBucket`: up to 9 of 144 documents had no current object before `recover` began.
- **Symptom:** `mv a/doc b/doc`, and another file takes `a/doc`. That one is exported first. The majority is lost before `b/doc` is exported, and no survivor has the rename.
  The first file was then only a noncurrent version of `a/doc`.
- **Cause:** an export may replace a version that a renamed file still refers to, because the store can copy a noncurrent version.
  Only the lost replicas knew that the version was still needed.
- **Fix:** between its intent and its write, such an export stores a *pointer* to the version below `.duplexfs/displaced/`. The key's record lists the version, and its release
  marks the key, whose next export removes the pointer. `recover` makes a conflict copy of each version that has a pointer, is not current, and is the source of no surviving file.
- **Rejected:**
  - Waiting for the release: one stuck key blocks another, and a swap of two names never ends.
  - A copy before each such export: object clients would see files that no program made.
  - A flag in the export's metadata: `recover` would have to list every version of the bucket, and could not tell whether the rename was exported later.
- **Failed attempt:** at first a pointer stayed if its export failed, the file was renamed back, and a PUT replaced it: 3 of 1.75 million simulated schedules. An import now releases the base that it replaces.
- **Cost:** such an export takes one more PUT, and its release a HEAD, a DELETE and a commit. In a swap of two directories that applies to each file whose new key is written second.
  On a shared machine, a swap of two directories of 5,000 files took 3.3, 3.2 and 2.2 s, against 3.5, 4.5 and 3.9 s on `f656427`, which also lacks other changes.
  A pointer whose release was lost with the majority leaves a needless conflict copy. If the store refuses the pointer, the export proceeds without it.
- **Later:** [a file that was renamed and then replaced](missing-replacement.md).
- **Tests:** `TestRecoveryKeepsAReplacedFileWhoseRenameIsMissing`, `TestPointerEndsWithTheExportOfTheRenameUnderAnotherLeader`, `TestRefusedPointerBlocksNoExport`.
  The engine's simulation checks that no pointer remains.
