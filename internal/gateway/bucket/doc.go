// Package bucket owns the gateway's access to the object store: the S3 calls that it needs, the
// mapping of file attributes to object metadata, the capability probe, and the change feeds.
//
// Keys are relative to Config.Prefix. A read is retried after a transient failure. A write that can
// create a version is sent once and has a bounded lifetime; see Condition and IsOutcomeUnknown. While the store
// throttles reads or answers them slowly, they wait for a permit; see ReadPriority.
//
// # Answers that prove nothing
//
// Each write has a checksum, a condition, and a signature that expires within signatureLifetime on the store's clock. A
// load balancer can have sent a write twice, so even after a refusal the gateway searches the key's versions for it.
//
// A 400, 401, 403, 404 or a redirect without an S3 error code, such as the error page of a proxy, counts as no answer.
// So does a status 200 without a request id, a version id or an S3 document. A key or version counts as deleted only if
// a listing of its versions agrees.
//
// # Stores that lack a feature
//
// Some stores ignore conditions without an error, so each gateway probes the store on a scratch key when it starts.
// Without versioning or conditions on PutObject it does not start. For other gaps it uses an equivalent:
//
//   - No conditions on CopyObject: it renames by GET and PUT, or by a multipart copy.
//   - No conditions on CompleteMultipartUpload: it reports a file that needs such an upload as a stuck key.
//   - No conditions on DeleteObjects: it deletes each key by itself.
//   - No conditions on DeleteObject: it compares, deletes, and removes its own delete marker if a PUT came between.
//   - If-Match passes on a deleted key: it checks first that the object exists, lists the versions afterwards, and
//     makes the file a conflict copy if a delete came between.
//   - Wrong copies of encrypted or gzip bodies: it downloads and uploads all bytes.
//   - Incomplete or unordered listings: it lists one directory at a time, and asks for the keys that a page can lack.
//   - No deletes of directory markers, or no listings below a key that has versions: it refuses the operation with
//     ENOTSUP.
//   - Keys that the store resolves to others: it never sends them, and reports such a file as a stuck key.
//   - No tag count on HEAD: it reads the tags for every edit.
//   - No flat key space: it confirms each listed prefix, and each empty unversioned object, with one more listing.
//
// MinIO ignores conditions on copies and deletes, lets If-Match pass on a deleted key, and resolves a name that ends in
// __XLDIR__ to another key. It refuses the type multipart/form-data in a multipart upload, and sometimes sends no
// response to a losing conditional PUT. SeaweedFS enforces every condition, but keeps directories of its own, corrupts
// some copies, and omits keys and markers from listings of versions. docs/buckets.md says what users see of that.
//
// # Metadata of an export
//
// Metadata stays with the name. A file inherits it from the file that it replaces, or from one that left the name in
// the last 100 to 200 s. For a day after that, it inherits that of the name's last object write. A conflict copy
// inherits from the version that it was made from.
//
//   - File attributes that do not fit within maxUserMetadataBytes become extension directives of Cache-Control, such as
//     duplexfs-file-owner=1001.
//   - A new file gets its content type from its extension, and such a type follows a rename.
//   - A file that replaces another keeps its own encryption, unless the other's is more specific. The order is: a KMS
//     key other than the default, the default KMS key, SSE-S3, none. SSE-S3 is dropped if the bucket's policy denies
//     that header.
//   - Tags above maxTagHeaderBytes are set just after the write. If that fails, they stay on the earlier version.
//   - Amazon S3 copies annotations with a rename or chmod of up to 64 MiB. Otherwise they stay on the earlier version.
//
// # Reserved objects
//
// Besides probes and canaries, these are below .duplexfs/:
//
//	ownership     the owner of each prefix; always at the root of the bucket
//	retained/     retained copies
//	evicted/      pages of evicted state
//	permissions/  the permissions of versions that state none
//	version-probe reveals, with version-probe-HASH, a copy of the bucket that has other version ids
//	root          the permissions of the root directory
//	markers/      directory markers, for stores that drop their metadata or versions
//	displaced/    pointers to the replaced versions of renamed files, for a recovery
//	revoked/      the serial numbers of revoked certificates
//	removed/      the gateways that a recovery has removed
//
// A deeper prefix named .duplexfs/, which a cluster with a narrower prefix leaves behind, is imported as a directory
// that only root can enter.
package bucket
