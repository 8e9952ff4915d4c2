# One popular key that could not be read stopped its shard

Found by a review of the design (a model), and shown by an independent tester (a model).

- **Symptom:** after 48,000 overwrites of a key that the store denied to the gateways, saves in other directories took 21 s or failed.
- **Cause:** the key's task kept every announced version, and each retry merged those lists in quadratic time, under the mutex that the applier needs.
- **Fix:** a merge takes linear time. A task collects at most 1,024 versions, and keeps 256 for a retry. The other events are not acknowledged, so the feed delivers them again.
  In the same run, 3,132 saves then took up to 0.1 s.
- **Rejected:** to replace the versions by a forced import. Only an announced version is audited, so one below an export could have lost its conflict copy.
- **Test:** `TestHintsOfAFailingKeyAreBoundedAndNoEventIsAcknowledged`.
