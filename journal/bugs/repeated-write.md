# A load balancer's retry took a file back one save

- **Case:** connectors/09. **Found by** the independent test of the connectors.
- **Symptom:** a load balancer repeated a PUT that the store had applied. The next save became a conflict copy, and readers saw the older one again.
- **Cause:** the gateway took the second request's 412 as proof that nothing was written, and then imported its own version as an object client's.
- **Fix:** after any refusal of a sent write or delete, the gateway searches the version history for it before it records the outcome.
  After a 409 the first request can still be in progress, so the write is also remembered as abandoned.
- **Cost:** one listing for each refused write, including throttled ones. Not measured.
- **Tests:** `TestRepeatedPutDoesNotRevertTheNextSave`, `TestRepeatedDeleteDoesNotRemoveTheNextFile`.
