# LMDB trusted the lock file of a dead host

LMDB asks for an exclusive lock without waiting. A refusal tells it that the lock file is in use, so it trusts the transaction number there. A dead host's shared lock
lasts for its lease, and its last store to that file was never saved, so a second host missed a commit.

| Option | Result |
|---|---|
| Tell operators to wait for the lease | The former state. The tests waited too |
| Repeat each refused request for a whole lease | 12 s for each refusal by a live host. Not built |
| Wait for the holder's next renewal | Up to 2.5 s for each refusal. Not built |
| **The lease's home pings the holder** | Chosen. A live holder costs three more round trips |

It applies to a descriptor's first exclusive byte-range request, if a shared lock of another host refuses it. While that host is silent the request repeats, for up to half the timeout.
SQLite always takes a shared lock first, so its busy handler is not delayed. A host that dies after the answer is a second live user, which LMDB does not support across hosts.
