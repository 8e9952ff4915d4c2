# After a read, an NFS host did not flush a new writer's page

- **Found by** an independent tester (a model). Both cases are regressions, and both are open.
- **Symptoms,** each only if the host has read the file before:
  - A program opens an empty file with `O_RDWR` and writes at offset 0. Another one rewrites it with `>`. The file has both contents, without an error.
  - A logger opens a log and writes a line. `cp` and `truncate` rotate the log. The unsynced line is in neither file.
- **Tests,** expected to fail: `TestTwoRewritesOfAnEmptyFileAfterAReadDoNotMix`, `TestCopyAndTruncationAfterAReadKeepAnUnsyncedLine`.
