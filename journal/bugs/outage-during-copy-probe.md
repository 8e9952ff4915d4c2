# A short outage during the probe disabled server-side copies

- **Found by** the independent retest of the gateway, as a lead from the code.
- **Symptom:** after about half a second of HTTP 500 during a test of copies, the probe reported that capability as missing. That lasted until a restart.
- **Cause:** a store may fail such a test for good and must still be served, so 20 failed attempts were a result, even if all other requests failed too.
- **Fix:** HTTP 500 is a result only if a plain write succeeds after it, in two rounds. If that write fails, the gateway repeats the probe. An outage of copies alone that lasts for both rounds still disables them, which is safe but slow.
- **Cost:** on a store that always fails such a test, 20 more attempts and two more writes at each start.
- **Tests:** `TestOutageDuringTheProbeDisablesNoCopies`, `TestStoreThatFailsEveryEncryptedWritePassesTheProbe`.
