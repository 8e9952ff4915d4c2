# The previous release could not take over a mount

- **Found by** an independent tester (a model). A regression.
- **Symptom:** each rollback with `--takeover` failed with "this build has no field", even for an idle mount.
- **Cause:** a build refuses a value for a field that it does not know. Several new fields always have one, such as an empty map or the opener of a file.
- **Fix:** the rule `optional` copies a field under a key that the previous release takes for a later field of a tuple, and skips. Each new field has it, except for the lost claims:
  those fence processes, so a rollback waits until there is none.
- **Rejected:** dropping the fields, which loses them in every takeover. Omitting empty maps, which the receiver would find nil.
- **Cost:** a rollback forgets what only this release tracks.
- **Test:** `TestOptionalFieldIsCopiedOrIgnored`. No test has the previous binary, so the release check with `verify --upgrade-binary` must find a new field with the wrong rule.
