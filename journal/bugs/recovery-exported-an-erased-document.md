# `recover` exported an erased document again

- **Found by** an independent tester (a model), as a lead.
- **Symptom:** a gateway went down with an unexported save. The others exported it, an operator erased the document, and
  they were then lost. `recover` from the first one wrote the document to the bucket again, and exited with 0.
- **Cause:** the erasure leaves no trace, so the survivor's save equals one that never reached the bucket, which must be kept.
- **Fix:** the procedure ends with `node wait`, which does not return while a replica is down or behind. No code has changed.
- **Rejected:** a record of each erased key in the bucket. It keeps the name, and no gateway takes part in the erasure.
- **Test:** `TestSurvivorThatHasCaughtUpExportsNoErasedDocument` checks the step, so it passed before too. Without the
  restart and the wait, a script had the document back.
