# Five wrong statements of status and the page

| Statement | Cause | Now |
|---|---|---|
| `healthy` while all reads under one prefix fail | Only a probe of a reserved key counted, and that passed | The bucket client keeps the keys whose downloads or listings failed and have not succeeded since |
| A p99 of 0.09 ms while reads take 2 s | Reads and writes of content bypassed the histogram, as did calls above its last bound | Both count. Transfers have their own line, since they are under 1% of calls |
| An import lag of 3 s while imports are 41 s behind | The figure was only the feed's lag, and keys left the other figure when they became stuck | It includes the oldest pending import |
| `In sync: yes` beside `cannot upload` | The answer waited for 15 s of lag | `no` with a backlog, `unknown` without |
| Denied deletes shown as a stalled feed | A canary that was never written looks like one that never arrived | The error is reported, and the lag is `unknown` |

Probing the last failed key until it succeeds was rejected: one object that a policy withholds on purpose would keep the cluster unhealthy for good.
So failures count for 20 s, and a prefix that no host reads any more is no longer reported.
