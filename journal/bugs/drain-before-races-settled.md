# `drain` succeeded before races were settled

Case: operator/03. Found by the independent test of the operator's tools.

**Symptom.** With events 10 s late, `drain` returned and the cluster was replaced. 20 of 40 acknowledged writes were in no file.

**Cause.** `drain` waited only for exports. The records that turn a late event into a conflict copy went with the old cluster.

**Fix.** It waits for exports, then for the confirmations of their saves, then until the feed has delivered and the gateways have processed
everything older, and then for exports again.

**Remaining.** A lost event, or none without a feed, of an upload that ranks below an export. `duplexfs sync /` finds those.

**Cost.** `drain` takes at least 10 s after the last export, plus twice the feed's lag. It does not finish while the feed is stalled.

**Test.** `TestDrainExportsTheConflictCopiesOfRacesWithLateEvents`.
