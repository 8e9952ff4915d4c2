# A copy of a disk displaces an original that does not reach the bucket (open)

- **Found by** an independent tester (a model). In c57fb860 both serve, which is worse.
- **Symptom:** a copy of a sole gateway's disk started while the original had no answer from the bucket for 16 s. The outdated copy became the owner. The original refused all hosts, kept an unexported save, and needed a restart after the copy had stopped. The manual said that copies serve only if the originals have stopped.
- **Cause:** the copy's challenge stays unanswered for 10 s, and it then starts its own [lineage](copied-disks-served-beside-the-originals.md).
- **Why it stays:** an isolated copy sees only its disk and the bucket. Both are the same as for a machine that has rebooted or was restored, which must serve without an operator. So no rule refuses the one and admits the other.

| Option, none built | Why not |
|---|---|
| A longer challenge | It moves the threshold, and delays every reboot of all gateways by as much |
| The original challenges again | After an intended restore, a forgotten original would take over during any restart of its successor, without the changes made since |
| A confirmation after each reboot | A power failure would become an outage until an operator acts |

- **Changed:** the manual states the condition. `status` already says what to do.
- **Test:** `TestKnownBugCopyDisplacesAnOriginalThatDoesNotReachTheBucket`.
