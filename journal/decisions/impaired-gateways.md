# One faulty gateway or link failed calls that the majority could serve

**Found by** the independent tests of replication and of the core.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| replication/07 | With one cut link, saves were accepted and not exported | Both ends kept leading, and leaders call each other directly | Each node reports the peers that answer no call, and the controller impairs one end |
| core/12 | A running gateway that was marked down kept its shards | It applied the topology only in a poll | After 3 s without a poll it asks its peers, and hands over |
| replication/03 | Large saves failed while one gateway had no peers | It accepted chunks, and retried until the host's timeout | It ends those calls and refuses new ones |
| replication/04 | `EACCES` on readable files | Hosts kept reading through a gateway without credentials | An impaired gateway that leads nothing refuses reads |
| replication/08 | A gateway with a full disk kept its shards | Only the log was watched, and recycled segments need no space | A write of the state that waits for space impairs the node |
| core/01 | Calls hung on a gateway whose disk reads hung | Reads were not watched | A read or an applier that is blocked for 5 s impairs the node, which then refuses calls |
| core/05 | A gateway that could not upload kept its shards | Any answer counted as contact with the bucket | Unanswered uploads or downloads start a probe of the same kind, and three failures impair the node |

- **Failed attempts:** a successful dial first counted as a working link, but a handshake can pass where frames do not. A transfer to the expected leader never happens if that is the other end of the link, so a third voter relays it.
- **Not covered:** reads through a gateway still give `EACCES` in the 5 to 7 s until it notices that the bucket refuses it.
- **Cost:** leader changes, also when a fault of the store impairs all gateways in turn. Two atomic additions for each disk read. Fields in the node report and the status.
- **Tests:** `test/operations/impaired_gateway_test.go`, and the faults `gateway-long-cut-link` and `gateway-long-full-disk` of `duplexfs verify`.
