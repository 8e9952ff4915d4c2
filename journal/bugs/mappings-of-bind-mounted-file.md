# Two revisions of a bind-mounted file share one page cache

Since [narrowed](uncovered-mask.md#two-revisions-in-one-page-cache).

- **Case:** K19, from the project's own documentation. It stays open.
- **Symptom:** a program maps a file through a bind mount or `/proc/PID/fd`, while an older revision is mapped through the same one. Both mappings show the pages of one revision.
- **Cause:** each snapshot needs its own kernel inode, which only a lookup can supply, and such an open makes none. Its reads and writes bypass the page cache, but a mapping cannot.
- **Why there is no fix:** the page cache belongs to the inode. FUSE has no request for `mmap`, so the mount cannot refuse the second mapping, and to refuse the open would stop every reader of a single-file volume while an older descriptor exists.
  FUSE passthrough does not help either: the kernel requires one backing file for all opens of an inode.
  In a [minimal server](../decisions/minimal-fuse-server.md) it separated two revisions only beside a direct description, and later opens and shared mappings then failed.
- **Also affected:** `sendfile`, `splice` and `copy_file_range`, which use those pages and that size. An `O_PATH` descriptor [can get its own inode](reopen-of-path-descriptor.md).
- **Test:** `TestKnownMappingsOfTwoRevisionsShareOnePageCache`.
