# A PUT that is slower than its race window drops a save

Cases: known/02, K4. It was a documented limit, and stays open.

**Symptom.** A small PUT begins, a save is exported, and the PUT ends over 2 s later. The save remains only as a noncurrent version.

**No fix exists.** Take two runs with the same export at time 0 and the same PUT, which ends at time T beyond the window. In one it began before 0, and in the
other just before T, after its client read the export. S3 reports no start of a single PUT: versions, ETags, timestamps and events are equal in both, no request lists
a PUT in progress, and reads of a client are invisible to the gateway. So the gateway must act alike in both. The first run needs a conflict copy, and the second, a sequential
edit, must have none. A wider window only moves T.

**Measured.** On MinIO, the two runs with T = 5 s gave the same `LastModified` offset and the same order of versions. SeaweedFS lists the slow PUT below the export, which Amazon S3 does not promise.

**Mitigation.** `--race-window` and `--race-window-per-mib`; `If-Match` or a multipart upload in the client.

**Test.** `TestKnownBugPutSlowerThanItsRaceWindowDropsTheSave`, an expected failure.
