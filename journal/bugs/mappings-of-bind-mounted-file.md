# Two revisions of a bind-mounted file share one page cache

Since [narrowed](uncovered-mask.md#two-revisions-in-one-page-cache), and then mostly [closed](#the-refusal-of-the-fill).

- **Case:** K19, from the project's own documentation.
- **Symptom:** a program maps a file through a bind mount or `/proc/PID/fd`, while an older revision is mapped through the same one. Both mappings show the pages of one revision.
- **Cause:** each snapshot needs its own kernel inode, which only a lookup can supply, and such an open makes none. Its reads and writes bypass the page cache, but a mapping cannot.
- **Why both cannot work:** the page cache belongs to the inode. FUSE has no request for `mmap`, so the mount cannot refuse the second mapping, and to refuse the open would stop every reader of a single-file volume while an older descriptor exists.
  FUSE passthrough does not help either: the kernel requires one backing file for all opens of an inode.
  In a [minimal server](../decisions/minimal-fuse-server.md) it separated two revisions only beside a direct description, and later opens and shared mappings then failed.
- **Also affected:** `sendfile`, `splice` and `copy_file_range`, which use those pages and that size. An `O_PATH` descriptor [can get its own inode](reopen-of-path-descriptor.md).

## The refusal of the fill

`mmap` sends no request, but that of a direct description drops the cached pages, so each page that two mappings share is filled after both exist.

- **Fix:** such a READ fails if another handle of the node has other bytes there, and may have mapped them. That is so if its opener has a mapping of those pages, or if the reader has two.
  A fault then raises `SIGBUS`, and a cached read gives `EIO`. Pages that are equal in both revisions stay usable.
- **Rejected:** `ESTALE` for each open beside an older descriptor. It stops the readers that never map the file, and SQLite on a bind-mounted file.
- **Regression of the first version:** two of three SQLite writers with `mmap_size` on a bind-mounted database got `SIGBUS`, because an idle one still maps its older revision.
  So a lock holder's fill ignores a handle that has locked the file before and has no lock now, and each grant drops the pages of such a node. All 180 commits then succeeded, in three of three runs.
- **Open:** a mapping by a third process, which has inherited the descriptor, is not found. `/proc` does not say through which description a process has mapped a file, so a search of all processes
  would also refuse the forks that share one mapping. A program that reads its mapping between two of its locks can see the pages of a lock holder.
- **Cost:** up to two reads of `/proc/PID/maps` for each fill, only while one node has handles with different content.
- **Tests:** `test/fuse/shared_page_cache_test.go`, `TestKnownBugMappingOfAnInheritedDescriptorShowsAnotherRevision`.
