# One stuck key stopped a whole restore

- **Case:** operator/08. **Found by** the independent test of the operator's tools.
- **Symptom:** after the rename of an archived object, `restore` of its tree restored 0 of 20 files.
- **Cause:** `restore` begins with `sync`, which ended at its first error.
- **Fix:** `sync` collects the stuck keys and continues. `restore` leaves those keys alone, and lists them as failed.
- **Failed attempt:** the delete of the renamed object is pending and not failing, so `sync` then waited for ever. After the first stuck key, any other now gets 3 s.
- **Cost:** a run that fails anyway can also list a key that was only slow.
- **Tests:** `TestStuckKeyStopsNoOtherKeyOfARestore`.
