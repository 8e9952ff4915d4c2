# The edit of a tiered object was never exported

- **Found by** the review of the bucket connector, and shown with a proxy.
- **Symptom:** the key was stuck with `InvalidStorageClass`.
- **Cause:** the new version inherited the reported storage class, which was the name of a remote tier.
- **Fix:** after that refusal the write is repeated with the default class.
- **Cost:** one refused request for each such export.
- **Test:** `TestEditOfATieredObjectIsExported`.
