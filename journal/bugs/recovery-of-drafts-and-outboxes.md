# `recover` discarded drafts, and changes that waited in outboxes

- **Found by** an independent tester (a model).
- **Symptom:** writes that an NFS host had made durable with `fsync` were gone after a recovery. So were 26 of 57 `chmod`, `mkdir` and `unlink` calls that shards with a majority
  had acknowledged. The report named none. The conflict copies of a recovery also had the time of their source, so `resolve-all --older-than` deleted them at once.
- **Cause:** the exports read only entries and key records. A draft becomes an entry when its lease ends, and a suspended shard ends none. A change of a directory reaches its
  marker, and an unlink its key's record, as a message, and `ClearShard` deleted the outboxes unread.
- **Fix:** before the exports, `KeepUnpublished` makes the copies that the end of each lease would have made. The messages that their targets lack are read as hints:
  a directory's marker gets the attributes of its latest entry, and a released version is deleted if it is still current. If a healthy shard has deleted messages that only lost
  replicas had, the markers are compared with its entries, and the report lists it with a time, so that the audit logs name its later changes. A copy has the time of the recovery.
- **Rejected:** delivering the messages. A gap stops a delivery, and a shard that is behind reuses sequences, so each message type would need rules for both.
- **Cost:** two more calls for each shard, and a HEAD for each directory whose home has lost messages. A cluster that acts in version 4 lacks these steps, and its report says so.
- **Limits:** an unlink whose message only the lost replicas had is named, but its file returns: no survivor knows which version it released. A durable truncation is named and not applied,
  because a shard that is behind would empty a later save.
- **Tests:** `TestRecoveryKeepsDraftsAsNewConflictCopies`, `TestRecoveryKeepsChangesWhoseMessagesAreNotDelivered`.
