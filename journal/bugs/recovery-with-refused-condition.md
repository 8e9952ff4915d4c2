# One marker made `recover` run without end on SeaweedFS

- **Case:** admin/05. **Found by** the independent test of the operator's tools.
- **Symptom:** after an object client deleted `inbox/`, a `chown` of that directory was a stuck key. `recover` then stayed at "exporting saves", with all shards suspended.
- **Causes:** SeaweedFS 4.18 still serves a deleted marker to HEAD and to listings, but `If-Match` fails on it and `If-None-Match` passes. And `recover` repeated each write whose condition failed, without a limit.
- **Fix:** on such a store, a refused write of a marker is repeated with `If-None-Match`. `recover` reports a key as refused if its condition fails although a HEAD shows it unchanged.
- **Cost:** one HEAD after each failed condition of `recover`.
- **Tests:** `TestMarkerThatOutlivesItsDeleteCanBeReplaced`, `TestRecoveryReportsAKeyWhoseConditionAlwaysFails`.
