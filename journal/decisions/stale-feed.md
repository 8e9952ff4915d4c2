# Working with a late or failing feed

Each figure is from one run, on a machine that other jobs overloaded.

## Checks of the bucket

While the feed was stale, each `stat` waited for a HEAD, and often for the key's export too. Lock holders paid that one after another.
Reads now share a check for 5 s. The contract permits 30 s, but 5 s already makes the cost rare.

16 processes on 4 hosts open, lock, stat, read, write, sync and close one file for 10 s, with 30 ms per bucket request:

| Edits (HEADs) | 0700cb2 | Shared checks |
|---|---|---|
| Healthy feed | 1,421 (356) | 1,375 (355) |
| Stale feed | 67 (387) | 1,480 (357) |

`bench bad-feed` on one machine decided nothing. At 0.1x with an outage of 75 s neither version failed an operation. With 1,000
documents and both versions running at once, the machine was saturated and both failed many. The run on 10 gateways is still to be repeated.

## Late events of the gateway's own writes

A key's record knows its last 4 versions, so 100 late events of one key cost 96 HEADs. A longer list would enlarge a record that each
export rewrites on every replica. The leader instead keeps hashes of its last 400,000 to 800,000 writes in memory. After a leader
change, late events cost an audit as before.

## Feed lag

The mean age of events let one message that returns for days mark the feed stale. Ignoring redeliveries would not work for webhooks,
which do not count them. The lag now uses one sample per key and the median, and leaves out keys whose import fails.

## Receivers

A receiver used to retire after any batch of fewer than 10 messages. The size of a batch cannot tell a backlog from low load, the queue's
length needs a further permission and request, and the age of an event includes the delay inside S3. The time that a message spent
in the queue comes with it, on one clock. 200 ms of that, or 8 messages, now add a receiver.

## Lost events healed late under load

`bench bad-feed` at 15,000 PUT/s for 10 minutes on 10 gateways (`836a3ec`) had five violations in its final comparison, which looks up 25,000 new
names a second. Three names were imported 62 to 71 s after their first lookup. The intake directory, with 633,000 keys, still lacked 199.

| Cause, from the code and those times | Change |
|---|---|
| The queue was bounded by its length, which assumed fast checks. A check began after 40 s, behind up to 30,000 others. | The measured duration of checks now decides when they start and when a lookup must check for itself. 1,024 run at a time, not 256. |
| A directory was compared one page after another, and each page waited for its imports. | The key table divides it into ranges of 8 pages, and 32 are compared at a time. That costs about an eighth more listings there. |

The same command and seed at `c07ada0`, on new machines, had no violation. That is one run, and the two changes were not measured apart.
