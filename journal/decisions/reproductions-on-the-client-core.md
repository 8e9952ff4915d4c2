# The independent reproduction scripts on the new mount

Single runs on 3 cores of a loaded machine, of `0f0fdea1`. The last two rows ran on `cbe3a853`.

| Case | Result |
|---|---|
| usage/01 to 08 | All held |
| stress/01, `SlowDown` | Held: 3,341 saves in 90 s, and none missing 65 s later |
| stress/02, a popular file | Held: 437 opens/s, p99 1.0 s, slowest 2.2 s |
| stress/04, the local mount point, as written | Violation: 20 of 79 saves. The script itself runs the `umount` of the former systemd unit, which [the fix](../bugs/uncovered-mount-point.md) removed |
| stress/05, two timeouts | Held: 4.5 to 4.7 s |
| stress/06, a partial outage | Held: 0 of 40 old versions |
| stress/04 with the steps of today's units | Held: 0 of 59 saves lost, and no `ENOENT` |
| stress/03, a first listing | Held: 1,250,000 entries in 530 s, the first after 113 s. An earlier run shared its cores with builds, and was stopped unfinished after 11 minutes |
