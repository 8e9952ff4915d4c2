# An unanswered delete on MinIO dropped a racing PUT

- **Found by** an independent tester (a model).
- **Symptom:** a PUT landed between the gateway's HEAD and its DELETE. If the reply was lost or the verifying listing failed, no current object had the PUT.
- **Cause:** MinIO ignores the condition of a delete. The search for the outcome still assumed it, and took the marker above the PUT for a client's.
- **Fix:** unless the store has evaluated the condition, each marker above the base can be the gateway's, and the version below it becomes a conflict copy. That includes an object that Amazon S3 does not let the gateway read.
  A failed verification now returns the marker, so the audit gives the PUT its name back. An abandoned delete that the history does not show can remove any version for the next 10 to 20 minutes.
- **Rejected:** no bound on that time. One crash during a delete would make each later delete of that key by a client leave a conflict copy.
- **Cost:** on such a store, a client's delete within that time leaves a needless conflict copy.
- **Tests:** `TestUnansweredUnconditionalDeleteKeepsRacingPut`, `TestLateUnconditionalDeleteKeepsLaterPut`. The model of the bucket can now ignore the condition.
