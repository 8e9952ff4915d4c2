# A late write hid a delete, or was recovered as a conflict copy

- **Cases:** seeds 807271 and 513622. **Found by** the engine's simulation with late writes.
- **Symptom:** a file that an object client had deleted returned for good (807271). The content of an unlinked file returned as a conflict copy (513622).
- **Cause of the first:** a timed-out creation landed above the delete marker, with the ETag of the base. So the condition of the next export held, and nothing imported the delete.
- **Cause of the second:** a record forgot a late write four versions after it had recognized it. If a late delete ranked directly above it, the audit then took it for a client's version.
- **Fix:** an export first sends a HEAD if an abandoned write has the size of the base, and imports the key unless the base is current. A recognized late write is exempt from audits.
- **Failed attempt:** importing only if another version had the ETag. An export to the deleted key could time out, and land after the late write (seed 1335350).
- **Second fix:** the delete and the late write can both land between that HEAD and the export. So such an export then lists the history, and a delete marker above its base makes the file a conflict copy.
- **Cost:** one HEAD and one listing for each export of such a key. Its record is no longer reclaimed after a delete.
- **Tests:** `TestExportDoesNotOverrideDeleteThatLateWriteHides`, `TestExportDoesNotOverrideDeleteAndLateWriteThatFollowItsCheck`, `TestLateWriteBelowLateDeleteIsNotRecovered`. They run the engine against the model of the bucket.
