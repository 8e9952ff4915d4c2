# An upload below a repeated export was dropped

Found by the engine's simulation, at seed 14,633 of its programs with hard links.

**Symptom.** A load balancer sent the export of a `chmod` twice, and a multipart upload began between the two. It ranked below the second, and got no conflict copy.

**Cause.** Such an export keeps the ETag, so its condition holds twice and two versions have its id. Only the oldest counted as the gateway's.

**Fix.** The audit also keeps an upload below a later version with an export id, if that version has the ETag that the export replaced.

**Cost.** One HEAD in such an audit. An upload below a client's copy of that export can become a needless conflict copy.

**Test.** `TestUploadThatBeginsBetweenTwoDeliveriesOfAnExportIsKept`.
