# Objects with legal headers could not be exported

- **Case:** connectors/06, sync/20. **Found by** the independent tests of the connectors and of synchronization.
- **Symptom:** saves stayed stuck if the object had a tab or a Unicode space in a header, 1,800 bytes of user metadata on MinIO, or long tags.
- **Cause:** stores differ in which spaces a signature collapses. MinIO counts `x-amz-meta-` in each name. Escaped tags exceeded the 8 KB of headers.
- **Fix:** the signer trims only ASCII spaces, and after `SignatureDoesNotMatch` tries the other canonical form once. After `MetadataTooLarge` the client counts the prefix. Long tags lose their optional escapes, and if they still exceed 4 KB they follow by PutObjectTagging.
- **Cost:** on MinIO such a header sends its write twice. Tags above 4 KB are not atomic with their version: if that request fails for good, the error is logged and they stay on the earlier version.
- **Tests:** `TestObjectsWithUnusualHeadersAreExported`, `TestMetadataThatEndsInANoBreakSpaceIsExported`.
