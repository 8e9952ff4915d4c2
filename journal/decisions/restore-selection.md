# `restore` selected a wrong version, or none, and reported success

**Found by** the independent test of the operator's tools.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| operations/05 | On SeaweedFS, an unchanged file got content that was overwritten before the requested time | The store lists versions by the start of their PUT, and `restore` took the first that was old enough | It sorts each history by the end of the writes |
| operations/05 | `history` showed another version as the newest, and `restore` failed with HTTP 412 | The current version was moved to the front only within the first 16 | The scan reads on until it finds that version |
| operations/06 | A file whose version of that time had expired was named nowhere | It counted as created later | It is listed as failed if its oldest version is an export that replaced another, or a delete marker that is a day old |

- **Cost:** on SeaweedFS, `restore` reads the whole history of each changed key. One HEAD for each key without a version of that time. A file that was created later and has lost versions is listed as failed too.
- **Limits:** SeaweedFS reports whole seconds, so the start decides between two noncurrent versions that ended in the same one. An object write does not name the version that it replaced, so an expiry below it is not detected.
- **Tests:** `TestRestoreSelectsTheWriteThatEndedLastOnSeaweedFS`, `TestRestoreReportsAFileWhoseVersionHasExpired`.
