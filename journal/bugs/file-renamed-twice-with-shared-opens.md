# With shared opens, the rename of one file succeeded on two hosts

- **Found by** an independent tester (a model), first as a history that was not linearizable. Workers on three hosts claimed jobs by `rename`, and 155 of 600 were claimed twice. c57fb860 has it too.
- **Cause:** the same as for [directories](directory-renamed-twice.md). With `--shared-opens` all names of a file lead to one node. If another host's rename applied between the lookups of the source and the target, the kernel reported success without a request.
- **Fix:** the lookup of a rename's target fails with `ESTALE` if it finds the file that the thread has just found under another name, and the kernel repeats both lookups. If the file has hard links, the source is looked up again first, because a rename between two links must succeed.
- **Result:** 0 of 600 twice, in one run within a directory and one between two.
- **Cost:** one more round trip for a rename between two links of one file. A caller that the mount may not trace also pays it when it uses two links in turn.
- **Test:** `TestOneHostWinsTheRenameOfAFileWithSharedOpens`, which failed without the fix.

| Option | Why not |
|---|---|
| Give the target a node of its own | Not built. The kernel keeps that node at the name, so later opens would share nothing with earlier ones |
| Refuse every second name, as for directories | Not built. The retry of a rename between two links would fail too |
