// Package s3sim owns the assembly of the simulated store: a sharded, replicated and versioned object
// store that is reached through the S3 and SQS wire protocols, with an admin API that injects faults.
//
// Reads, conditional writes and listings are strongly consistent. A write is acknowledged once it is on disk on a
// majority, and its event commits with it. It commits within 20 s of its last byte, plus any injected delay, or never,
// provided that the wall clocks of the nodes agree to a few seconds. Status 500 means that the outcome is unknown, and
// any other error that nothing changed.
//
// # Operations
//
//   - Objects: PutObject, GetObject, HeadObject, CopyObject, DeleteObject, DeleteObjects and the three tagging calls.
//   - Multipart: CreateMultipartUpload, UploadPart, UploadPartCopy, CompleteMultipartUpload, AbortMultipartUpload,
//     ListParts and ListMultipartUploads.
//   - Listings: ListObjects, ListObjectsV2 and ListObjectVersions.
//   - Buckets: CreateBucket, HeadBucket, DeleteBucket, ListBuckets, GetBucketLocation and the two versioning calls.
//   - SQS in JSON: ReceiveMessage, DeleteMessage and ChangeMessageVisibility with their batch forms, GetQueueUrl,
//     GetQueueAttributes and ListQueues. The queue is at ENDPOINT/000000000000/NAME.
//   - Integrity: Signature V4 in headers and presigned URLs, aws-chunked bodies, Content-MD5, CRC32, CRC32C, CRC64NVME,
//     SHA-1 and SHA-256.
//
// Any other S3 operation gets 501, as does a header that asks for an ACL, an object lock or a customer key.
//
// The access key ROOT-NAME is valid for any NAME. Its secret key is the first 40 hexadecimal digits of HMAC-SHA256(root
// secret key, NAME). Fault rules and statistics distinguish clients that way. The admin API takes requests that are
// signed with the root key: GET, PUT and DELETE of /_admin/faults, and GET of /_admin/statistics and /_admin/ready.
// Faults apply to all nodes and outlast restarts.
//
// Generated objects have keys such as claims/r03/2019/c000001234/d7.pdf, and only their changes are stored. Like
// objects that were uploaded in parts before versioning was enabled, they have the version id null.
//
// # Behaviours of Amazon S3 that it copies
//
//   - Conditions compare only ETags. If-Match on an absent or deleted key gives 404.
//   - A multipart upload is ranked by its initiation, so it can land below a later PUT. With a condition it then
//     gets 409.
//   - A copy or a completion can fail with status 200 and an error document.
//   - A copy keeps metadata and tags, but not the storage class or encryption. The copy of a multipart object, and a
//     copy with SSE-KMS, get a new ETag.
//   - Version ids are unordered, times have a resolution of 1 s, and a page of versions can end inside a key.
//   - A space is a plus sign in events, in URL-encoded listings and in x-amz-copy-source. The first message is
//     s3:TestEvent.
//   - GLACIER and DEEP_ARCHIVE objects are listed, but cannot be read or copied.
//
// # Differences from Amazon S3
//
//   - Encryption headers are stored and returned, but nothing is encrypted. No checksum is added to an upload without
//     one.
//   - The ETag of a copied part is no MD5 digest, and the copy of a multipart object above 64 MiB keeps its ETag. So
//     large copies move no bytes.
//   - Events omit the caller's identity and address. ApproximateNumberOfMessages includes the messages in flight.
//   - The bucket of --bucket cannot be deleted, and only its changes produce events. A write that races with the
//     deletion of another bucket can be lost with it.
//   - Small objects that are written together share a file, whose space is freed once all are permanently deleted.
//   - A busy node collects requests for some milliseconds to save CPU time, so a high rate needs hundreds of concurrent
//     requests.
package s3sim
