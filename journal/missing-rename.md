# A rename that a lost majority had not exported can leave its file in the history (open)

- **Found by** `TestRecoveryDuringRandomChangesKeepsEveryDocumentOfTheBucket`: up to 9 of 144 documents had no current object before `recover` began.
- **Symptom:** `mv a/doc b/doc`, and another file takes `a/doc`. That one is exported first. The majority is lost before `b/doc` is exported, and no survivor has the rename.
  The first file is then only a noncurrent version of `a/doc`. With the audit logs the report lists the rename, and `restore --version` brings the file back.
- **Cause:** an export may replace a version that a renamed file still refers to, because the store can copy a noncurrent version.
  Shards that keep their majority do so until `recover` suspends them, so that test reads the bucket after the suspension.
- **Options, none built:** if the export waits for the release, one stuck key blocks another, and a swap of two names never ends. A copy before each such export would show object clients
  files that no program made. `recover` cannot repair it, since to a survivor it looks like an ordinary replacement.
- **Test:** `TestKnownBugMissingRenameLeavesAFileOnlyInTheHistory`.
