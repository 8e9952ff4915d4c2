// Package content owns the movement of file bytes: it reads extents from chunks and object
// versions, and writes a revision to the bucket with as few transferred bytes as it can.
//
// A new file of up to maxPutBytes is exported with one PUT. An edit of that size also needs a HEAD, and a GET of the
// unchanged bytes unless they are cached. A rename or a change of attributes is a HEAD and a copy, up to maxCopyBytes.
// Larger files use a multipart upload in which the store copies the unchanged ranges, so a small edit transfers about
// 5 MiB whatever the size of the file.
//
// Content that leaves the memory cache moves to a cache in unlinked files on the data disk, which is empty after a
// restart. Up to protectedPercent of it holds content that was read more than once, so that a scan of the tree does not
// evict that.
package content
