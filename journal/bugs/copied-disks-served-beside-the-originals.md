# Copies of a cluster's disks served beside the originals

- **Found by** a review of the documented limits (a model).
- **Symptom:** copies of most gateways' disks were started, as in a test of a backup. Both clusters served the prefix,
  and both could grant one lock.
- **Cause:** the ownership record names a cluster by an id that its disks store.
- **Fix:** the claim also has a lineage, a token that no copy of a disk has. A gateway gets it from a running peer, or
  from a file that is valid for one directory and one boot. A gateway without it writes a challenge into the record. The
  owner removes that if it has a quorum, and otherwise stops within 5 s. After 10 s the challenger starts a new lineage.
  One that is refused although it has a quorum of its own is a second cluster, and tries no more until its restart.

| Option, none built | Why not |
|---|---|
| A heartbeat in the record | A version, a listing and a GET on every gateway for each beat, and each restart of a sole gateway waits |
| The address of each gateway in the record | A copy in an isolated network keeps its addresses |
| A counter in the record that each election raises | The copy elects too, and would displace the original |
| Challenging again after each refusal | The copy would take over during any restart of the original |

- **Cost:** after a reboot or a move of every gateway's machine, the cluster serves about 12 s later. A gateway that
  starts without the token makes one call to each peer. An idle cluster sends nothing more.
- **Limits:** a copy that reaches a running original gets the token from it. A clone of a machine's memory has it. A copy
  that starts while the original is stopped, or cannot reach the bucket, becomes the owner, and the original is then
  refused. It waits for 10 s and not for the original's leases, whose holders can no longer save. A cluster that acts in
  version 4 has no lineage.
- **Tests:** `TestCopyOfAllDisksServesOnlyWithoutTheOriginal`, `internal/gateway/ownership/lineage_test.go`.
