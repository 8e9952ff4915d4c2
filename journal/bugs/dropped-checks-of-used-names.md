# Two kinds of check for a lost event were dropped

**Found by** reading the code.

| Check | Cause | Fix | Cost |
|---|---|---|---|
| The prefix beside a file, and an upload below an export, after a burst of over 600 used names | Only 10 names a second got that check, and the others were forgotten | Up to 100,000 others wait, newest first, until the gateway is quiet | The 10 checks a second go on after a burst, for up to three hours |
| A marker or an absent name, while the gateway's own write of the key had no outcome | The check left the key to that write, but a later PUT fails no condition | The check queues an import | One HEAD for such a check |

- **Open:** a gateway that stays busy never makes the first kind, and a restart forgets those that wait. Making all of them was priced at about $900 a day at the design load.
- **Tests:** `TestLookupAfterABurstHealsALostPrefixBesideAFile`, `TestCheckDuringAnUnansweredDeleteHealsALaterPut`, `TestKnownBugCheckOfOwnKeyMissesALostPrefixBesideAFile`.
