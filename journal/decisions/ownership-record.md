# One ownership record for the whole bucket

## Problem

A second cluster on a served bucket granted a lock that the first had granted, took its events from the queue, and both reported `healthy`.

## Where the record lives

| Option | Result |
|---|---|
| `PREFIX.duplexfs/owner` in each prefix | A cluster can find the records of its ancestors, but not of its descendants without listing the whole prefix. Rejected. |
| One object for each cluster below a common prefix, written and then listed | Two clusters that start at once both see each other and need a tie-break, and each check is a listing, at 12 times the price of a HEAD. Rejected. |
| One object at the root of the bucket, replaced with `If-Match` | One conditional write decides every overlap. A first cluster waits for nothing. Chosen. It costs one more statement in the IAM policy. |

The owner is named by the random id of its Raft founding record, which every earlier version has and `recover` keeps. The name of the certificate
authority was rejected because a rotation changes it.

## Requests

A check is one HEAD; the body is read only for a new version. The first attempt ran it beside the existing check for a gateway's removal, which doubled
the idle rate to 1.43 HEADs per second and gateway. `recover` now rewrites the record after it has announced removals, and a gateway looks for its removal only
when the version changes. The rate is 0.71 per second, as before.

From the start of `duplexfs dev` with 3 gateways to a first save took 1.64, 1.63 and 1.14 s before, and 1.02, 1.23 and 1.51 s with the record, alternately on a shared machine.

## The wait

A gateway admits a request or signs a write for 5 s after the start of its last successful read. A request takes effect within one lease, and a write within 25 s.
So a successor waits 5 s + max(lease, 25 s) on its own boot clock, from its first read of the claim. A cluster that claims a part of a prefix which a transfer has just vacated inherits that wait.

A gateway that cannot read the record still renews leases. Refusing renewals would make every outage of the bucket block reads through open handles and unlocks,
and it would protect nothing: the holder can neither save nor pass the lock on. Once it has read that it lost the prefix, it refuses them.

## What failed

- The former owner kept importing. On SeaweedFS its scan imported one of its own conflict copies, which displaced that copy's entry, which was exported as another copy, without end. It now imports nothing.
- A waiter that was queued before the record became unreadable got the lock at the holder's unlock, because only the first request was admitted. The grant is now admitted too.
- Letting a former owner take the prefix back was dropped: its namespace lacks the successor's changes, whose events the successor has consumed.

## Not covered

[A lineage](../bugs/copied-disks-served-beside-the-originals.md) tells a copy of a cluster's disks from the original. Gateways of earlier releases ignore the record.
