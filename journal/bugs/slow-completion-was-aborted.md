# A slow CompleteMultipartUpload was aborted and repeated for ever

- **Found by** an independent tester (a model).
- **Symptom:** a file of over 8 MiB was never exported while its completion took over 10 s. Amazon documents that it can take minutes, and sends whitespace meanwhile.
- **Cause:** the timeout was absolute, and the upload was aborted although its outcome was unknown.
- **Fix:** each received byte restarts the timeout of a completion or a copy. An upload with an unknown outcome is not aborted.
- **Cost:** its parts stay until the lifecycle rule removes them.
- **Test:** `TestWhitespaceExtendsTheTimeoutOfACompletion`.

## Other differences from Amazon, found by reading

| Difference | Result |
|---|---|
| The headers of a write may have 8 KB. Tags, metadata and a long copy source could exceed that. | Tags that do not fit beside the other headers follow in their own request. The simulated store has the limit. `TestWriteWithLongHeadersAndTagsStaysWithinTheHeaderLimit` |
| Requests to a queue in another region were signed for that of the bucket. | The region comes from the queue's host name. `TestQueueRequestsAreSignedInTheRegionOfTheQueue`. It was not run against Amazon. |
| SQS may ignore a delete with an outdated receipt handle. The simulated store honours it. | Not changed. The gateway that holds the newer handle deletes the message too, and a duplicate event is harmless. |
