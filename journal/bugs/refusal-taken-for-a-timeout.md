# A refusal by the mount was recorded as a timeout

- **Symptom:** a process held a lock and called `stat` on a directory that another host was renaming. Its locked handles then failed with `EIO`, and their unsaved writes were lost. Found by an independent test.
- **Cause:** `remote.IsOutcomeUnknown` accepts each error without a code, and the mount's four own refusals had none. The kernel repeats a call after `ESTALE`, so the program saw only the later `EIO`.
- **Fix:** the refusals have the code `status.Rejected`, and a test forbids `errors.New` in `fuseserver`.
- **Rejected options:** to count an error without a code as a known outcome would do the same for transport and context errors. `PermissionDenied` and `Stale` make `runAtName` search for a directory's successor.
- **Tests:** `TestStatOfARenamedDirectoryKeepsLockedHandles` (3 of 3 runs failed before), `TestRefusalsAreNotUnknownOutcomes`.
