# Higher seeds of the engine's simulation

**Found by** runs beyond the 5,000 seeds of CI. Each trace was read, and in each of these the oracle was wrong.

| Seeds | Report | Why the product is right | The oracle now |
|---|---|---|---|
| 18183, 24170, 89714 | An export is lost to a PUT in its race window | A multipart upload ranks between the two. It began after the export was visible, so it replaces that | Ends the export's claim at such an upload |
| 28556 | The same | A client wrote the export's bytes again before the gateway saw the PUT, and those are kept | Takes that version for the export |
| 41717, 41985 | A version is lost below a late delete marker | A later write of a client replaced it | Applies the rule for late writes to markers too |
| 103606 | A client's version is lost after its repair | The repair only restored the client's bytes at their key, and a later PUT replaced them | Gives such a repair no race window, unless a rename preceded |
| 18931 | A needless copy of an upload below a client's delete | The gateway's own delete was throttled, which a load balancer can also report for a repeated request | Permits it, as after a failed condition |
| 19967 | A needless copy after a repeated `chmod` | The second version equals a client's copy in place, which must be kept below a save | Permits it |
| 204697, 488478, 857163, 1110385, 1130088, 1377927 | A needless copy of the target of a rename | The target had no file. A directory that appeared or vanished during the call moved one there, between its plain name and its alias, so the program did not mean to replace it | Permits the copy of that file alone |
| 396695 | A needless copy of a multipart export | The upload that replaced it was already in progress when the export ended | Permits it while the gateway has seen such an upload |
| 410607 | Bytes are lost to a PUT in their race window | They are an object client's. A `chmod` over that client's copy in place is no save | Dates a write by the version that it repeats, also below copies |
| 1243240, 1254246 | The same | They are an object client's, which the repair of a late write has restored | Dates that repair by the client's version |
| 1210698 | A client's version is lost below a late write | A multipart upload that began after it replaced it | Lets the upload replace a client's bytes that the late write hides |
| 1658906 | The same | They are an object client's, as for 410607. The `chmod` was a multipart export, and an upload ranked below the copy | Also dates a write across a part count in the ETag, and across versions that were never current |
| 413106, 820442 | A copied marker is lost to a PUT of a marker | Both are empty. Only the model gives the copy a token | Treats them as equal bytes |

The same searches found three bugs of the product: [a marker that remained](marker-beside-restored-body.md), pointer objects that remained, and
[two effects of late writes](late-write-hid-a-delete.md). The simulation repeats the seeds from 204697 on in every run.
The [fourth review](../decisions/fourth-review-of-changed-checks.md) narrowed their exemptions.

Seed 1420486 with hard links and seed 1723011 of the plain simulation still fail, and have no exemption: [a needless copy after a repeated export](repeated-export-at-failover.md).
Seed 1660607 with clock steps reported replaced content under its former name in one build, and passes in a later one. Its trace was not read.
Seed 1656054 found [a marker that differs from its directory](marker-during-renames.md).
