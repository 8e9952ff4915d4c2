# An older ownership record, or an early snapshot, gave a prefix two owners

- **Found by** two independent testers (models). The snapshot was a documented limit.
- **Symptom:** a backup of the bucket was copied back after a transfer. The owner stopped, and the former owner granted a lock that a host of the owner held.
  A snapshot of the first gateway from its one-node days served beside its cluster.
- **Cause:** any current version that decoded was the record. The snapshot has the id of the owner, and is a majority by itself.
- **Fix:** the record is the version with the highest revision among the last 100, and the owner writes it again if another is current. A claim also says whether a second gateway
  has ever joined. A gateway that knows of none does not serve under such a claim.
- **Rejected:** comparing with the preceding version alone, which accepts two backups in their order. Comparing member counts: a recovery from an outdated survivor lowers the count,
  and needs the prefix before it could correct the record.
- **Cost:** a listing for each new version of the record, and up to 100 GETs at the start of a gateway.
- **Regressions:** the founders wrote "has joined" in a second version, so a gateway whose reads failed in its first seconds lost its contact; the first claim now has it.
  The listing preceded the check for a removal, which a gateway that could not list never reached (`TestMaintenancePageRemovesNoGateway`); the check now comes first.
- **Limits:** the repair needs the later version, so a gateway of the owner must run before that expires. A cluster on a replica of the bucket shares no object with the first, and a
  release without the record reads none, so neither can be refused. Copies of a majority of the disks equal the cluster in every stored byte; telling them apart needs a heartbeat
  in the bucket, which was not built.
- **Tests:** `TestOlderOwnershipRecordUndoesNoTransfer`, `TestSnapshotOfASoleGatewayDoesNotServeBesideItsGrownCluster`.
