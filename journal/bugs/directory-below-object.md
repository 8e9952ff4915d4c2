# MinIO did not list a directory that replaced a file

- **Case:** K22. **Found by** the run of the end-to-end tests on MinIO.
- **Symptom:** after `rm out; mkdir out`, no listing of the bucket had the files in `out/`.
- **Cause:** MinIO does not descend below a key that has a version, whatever the prefix of the listing.
- **Fix:** the probe detects it, and `mkdir` and the rename of a directory to such a name fail with `ENOTSUP`. Keys that object clients write there stay hidden, since no request lists them: none of 72 combinations of the three listing calls, prefixes, delimiters and start keys did.
- **Remainder** (operations/08, found by the independent test of the operator's tools): a rename checked only its target, so a subdirectory could land on the key of a former file. It now checks each subdirectory whose new parent prefix has any version.
- **Cost:** on MinIO, one LIST per `mkdir`, two per directory rename and per such subdirectory, and that refusal.
- **Tests:** `TestRenameThatWouldHideASubdirectoryIsRefusedOnMinIO`, `TestDirectoryThatWouldNotBeListedIsRefusedOnMinIO`, `TestKnownBugObjectHidesItsPrefixOnMinIO`.
