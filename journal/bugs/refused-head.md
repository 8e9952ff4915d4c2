# A briefly refused HEAD made a private file readable, and dropped an upload

- **Case:** connectors/04, sync/24. **Found by** the independent tests of synchronization and of the connectors.
- **Symptom:** after 4 s of 403, a 0600 object was `root:root` 0644 for good and a symlink was a file. An upload that completed below an export in that time got no copy.
- **Cause:** a refused HEAD yields a version without metadata, which imports and audits took for one that stores none.
- **Fix:** such an entry keeps needing its metadata, shows mode 0, and each lookup asks again. The same holds for a directory, and for what would inherit from it. An audit fails and is repeated; after 45 s it keeps the suspect. If only an earlier version that can have the permissions is denied, the file gets mode 0 until a `chmod`.
- **Cost:** each lookup of an unreadable object costs two HEADs and a listing. Not measured.
- **Tests:** `TestBrieflyUnreadableObjectsGetTheirAttributes`, `TestUploadThatCompletesDuringARefusalIsKept`.
