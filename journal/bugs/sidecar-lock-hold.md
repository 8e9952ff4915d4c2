# An advance under a lock on another file held no chunks

record/11, found by the independent check of the request record. A handle advanced under a lock on `x.lock` and was edited after the unlock. Its host paused
while another overwrote the file. The `fsync` then gave `EIO`, and the conflict copy had zeros for the unchanged bytes.

**Cause.** The request of `fetchAndAdvance` had no `Holder`, and an unlock holds only the bases of the locked file.

**Fix.** That request stores holds for a writable handle, as an open does.

**Cost.** One more commit for such an advance to a revision with chunks. The time was not measured.

**Test.** `TestAbsentHostKeepsBaseFromAdvanceUnderSidecarLock`.
