// Package restore owns `duplexfs restore`, which makes earlier versions of files and directories current again, with
// the permissions that they had.
//
// Each key gets the version that it had at the requested time, as a new version that the store copies. Times are the
// bucket's, so Amazon S3 gives whole seconds. A multipart upload counts from its start, unless a save has replaced an
// older version before it completed. A key that fails stops no other, except that nothing is restored below a directory
// that fails.
//
// An object without permissions gets those of its permission record, or else those that it inherited from the
// directories of that time. If their markers have expired, or a later save shows that the object may have been more
// private, it gets the narrower permissions and is reported as failed, once.
//
// A file whose versions of that time have expired is reported only if its oldest remaining version is an export or a
// delete, because an object write does not show that it replaced another.
//
// MinIO and SeaweedFS keep one version of a marker, so the gateways record each marker that they replace or delete. A
// directory without such a record stays deleted on MinIO if it was empty, and otherwise inherits from its parent.
package restore
