# MinIO ranked a confirmed PUT below an export

- **Case:** objects/08. **Found by** the independent test of the object side.
- **Symptom:** on MinIO without its event, a PUT that overlapped an export was neither current nor a conflict copy: 10 of 30 in the first report.
- **Cause:** MinIO dates a PUT before it waits for the key's lock, which a conditional PUT holds during its upload. The scan audited only multipart uploads and repeated ETags.
- **Fix:** on a store that differs from Amazon S3 in any capability, the scan, `sync` and the check of a used name also audit each version whose successor is at most 26 s newer.
  That is the lifetime of a write of the gateway. The case then kept 30 of 30, without a feed and with lost events.
- **Cost:** on those stores, a HEAD for each such version after each start of a gateway, and a listing and another HEAD if the gateway has written the key.
  If a client permanently deletes the version between two such writes before the audit, the older one becomes a needless conflict copy.
- **Test:** `TestPutThatMinIORanksBelowAnExportIsKept`.
