# A gateway with late answers from the bucket kept its shards

- **Case:** outages/01. **Found by** the independent test of the core under faults.
- **Symptom:** the store answered one gateway after 6 s. Every save and lock on its shards failed with `EIO`.
- **Cause:** a change needs an answer to a request of the last 5 s, but any answer, however late, ended the impairment.
- **Fix:** a gateway is also impaired once it has refused changes for 5 s. Only a timely answer ends the impairment.
- **Failed attempt:** at first a late answer still ended an impairment in its first 5 s, which made the test fail now and then.
- **Cost:** none.
- **Tests:** `TestGatewayWithSlowBucketRequestsHandsOverItsShards`, `TestLateAnswerDoesNotEndTheLossOfContact`.
