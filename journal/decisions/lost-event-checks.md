# Checks of used names

## Problem

A name was checked 40 s after its use, with a listing and up to two HEADs, and a further listing if the gateway had written its key. At 1x that was computed to cost $3,780 a day and 11% of the gateways' CPU.
Up to 1,024 checks started together, and with 40,000 queued the lookup itself waited for the bucket.

## Decision

| Name | Check |
|---|---|
| A file | One HEAD of its key |
| A directory that was the last name of a path | One HEAD of its marker |
| Absent at its last use and now | One listing, since the host can be waiting for a file below it |
| Its key was exported since its last use | None. The condition of that write is the check |
| A listed directory | As before |

Ten names per second still get the former check on a gateway with up to 10,000 queued names, so a quiet cluster heals all it did. On a busy one, a lost prefix beside a file and a version below an export
wait for a listing of the directory or for the scan. To audit each exported key would cost about $900 a day at 1x.

Checks start every 20 ms within `--check-rate`. A full queue drops the name instead of delaying the call, and `status` reports a delay above 15 s.

At 0.1x a HEAD for each name gave about 2,330 HEADs/s in all, in the steady state. The rule for exports and the reuse of an import's HEAD together lowered that to 1,766 (one run each).
Checks are now 4.8% of the gateways' CPU in that run.

A longer delay gains little: the rate of distinct names falls by about a tenth from 40 s to 50 s, or $20 a day.
