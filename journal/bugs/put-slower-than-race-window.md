# A PUT that is slower than its race window drops a save

Cases: known/02, K4. It was a documented limit. It is fixed on SeaweedFS, and stays open on other stores.

**Symptom.** A small PUT begins, a save is exported, and the PUT ends over 2 s later. The save remains only as a noncurrent version.

**No fix exists on Amazon S3 or MinIO.** Take two runs with the same export at time 0 and the same PUT, which ends at time T beyond the window. In one it began before 0, and in the
other just before T, after its client read the export. S3 reports no start of a single PUT: versions, ETags, timestamps and events are equal in both, no request lists
a PUT in progress, and reads of a client are invisible to the gateway. So the gateway must act alike in both. The first run needs a conflict copy, and the second, a sequential
edit, must have none. A wider window only moves T.

**Measured.** On MinIO, the two runs with T = 5 s gave the same `LastModified` offset and the same order of versions.

**SeaweedFS** lists versions by their start, and so has the evidence. The gateway moved the latest version to the front of a history and discarded its position. It now keeps that, and a PUT that is listed below the export
is a race whatever its duration. With PUTs of 20 s on SeaweedFS 4.18, 5 of 5 saves were dropped before the fix and none after it, and a sequential PUT left no copy. That costs no request.
A slow PUT that begins while the export's own request runs is still judged by its window. Test: `TestPutSlowerThanItsRaceWindowKeepsTheSaveOnSeaweedFS`.

**Mitigation.** `--race-window` and `--race-window-per-mib`; `If-Match` or a multipart upload in the client.

**Test.** `TestKnownBugPutSlowerThanItsRaceWindowDropsTheSave`, an expected failure.
