# Older releases of SeaweedFS check a condition before the body

- **Found by** a measurement during the work on known/02.
- **Measured**, on one node: a conditional PUT whose body was held during another PUT, and rounds of 4 concurrent requests with one condition.

  | Release | Held PUTs that passed | Rounds with several winners: PUT, create, copy, completion, delete |
  |---|---|---|
  | 4.18 | 0 of 4 | 0 of 15 each |
  | 4.09 | 4 of 4 | 15, 13, 15, 14 and 15 of 15 |

- **Symptom:** on such a release an export can overwrite a PUT. The probe sent only sequential requests, and passed the conditions. On 4.09 a later test failed for an unrelated reason, so no loss was shown. No release between the two was run.
- **Fix:** on a store with the listings of SeaweedFS, the probe sends two concurrent PUTs with one `If-Match`, and refuses the store if both succeed. It refused 4.09 in 10 of 10 probes, and 4.18 in none of 10. Two successes are a proof, but one is not.
- **Cost:** on 4.18 most probes took 3 s, and those in which the PUTs probably did not overlap 1 s.
- **Test:** `TestProbeRefusesAStoreWhoseConditionsAreNotAtomic`.
