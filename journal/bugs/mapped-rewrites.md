# Mapped rewrites under unrelated locks were mixed

- **Case:** calls/01. **Found by** the independent test of system calls.
- **Symptom:** two programs that each held a lock on a file of their own rewrote one mapped file. It got bytes of both, with no conflict copy.
- **Cause:** a store of an equal byte is undetectable. The changed bytes were disjoint, so the saves merged.
- **Fix:** a whole dirty page counts as written, unless its writer holds an exclusive lock on that file or on a part of another, or also writes through a second descriptor.
- **Failed attempt:** exempting only locks on the mapped file gave conflict copies to programs that lock records in an index file (`TestSharing/record-locks`).
  Exempting only byte-range locks made a sole `flock` holder conflict with its own second descriptor (retest-mount/03).
- **Fix, for record locks:** rewriters that each hold a byte-range lock on a file of their own send the same pages as the holders of adjacent records, but name different lock files.
  A save now lists those files, and the entry records up to four that its latest writers had in common. Changed bytes merge only under one of those.
  With one file in the entry, a second record lock of each writer made a needless copy (retest-mount/07, found by the independent retest of the mount).
  Otherwise the mount compares its dirty pages with the newest revision, and repeats the save if they are unchanged.
- **Limit:** the holders of disjoint ranges of one lock file count as the writers of different records, as the design requires.
- **Cost:** mapped records that share a page and have a lock file each get conflict copies. So does a later write through a second descriptor to an unsaved page that was already written back without an exemption.
  A merge of mapped pages under different lock files takes two more requests. Each entry has two more fields.
- **Tests:** `TestMappedRewritesUnderUnrelatedLocksAreNotMixed`, `TestMappedRecordsMergeInOnePageOnlyUnderOneLockFile`.
