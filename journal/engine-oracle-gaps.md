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

After these changes, 250,000 seeds of each of the 7 simulations gave one report. Seed 204697 of the plain one renames an imported file over another, between two shards,
after a leader change and without an earlier lookup of the target. Nothing orders the two, so the copy is one of the [documented needless ones](../docs/sync.md#limits). The oracle has no exemption for it.

A run up to seed 500,000 found [a marker that remained](marker-beside-restored-body.md), and three runs that left a pointer object behind. Both are fixed. By their programs or traces the other reports are
further gaps, which the oracle still has: 410607 (it takes a `chmod` over a client's copy for a save), 413106 (a repair after a rename onto the same name), 396695
(an upload that can have overlapped a multipart export), and 488478 (as 204697).
