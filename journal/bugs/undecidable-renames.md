# Two renames leave a needless conflict copy

Cases: record/14, found by the independent check of the request record, and K29, from the project's own analysis. Both are open, and lose nothing.

**A copy in place of the target (record/14).** A scanner copies `log.1` onto itself after `log` was created, and `mv log log.1` then makes `log` a conflict copy.
An attempt ignored an import with the bytes of a saved file, which fixed the case. But that version is the same as one from a PUT of equal bytes, which the conflict rule
must keep, and the engine's oracle reports its loss. Only the event names the operation, and it can be late or lost.

**An earlier PUT with a late event (K29).** A temporary file is created after a PUT, but before its import. Only the store's timestamps, with a resolution of 1 s, order the two, and
they prove nothing after a step of its clock. A create cannot check the key, because it does not know the target of a later rename. No fix was built.

**Tests.** `TestKnownBugRotationReplacesLogThatWasCopiedInPlace` and `TestKnownBugTemporaryFileLosesToEarlierPutWithLateEvent` are expected failures.
