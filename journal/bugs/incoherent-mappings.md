# Shared mappings of separate opens are not coherent

- **Case:** K18, from the project's own documentation. It stays open.
- **Symptom:** a store is invisible in the mapping of another open, so processes cannot share SQLite's WAL index or LMDB's lock table. No call fails.
- **Cause:** each open reads a snapshot, and has its own kernel pages.
- **Why there is no fix:** shared pages would show each reader the unfinished stores of a writer, which P2 forbids. The mount cannot refuse the second mapping either, because FUSE has no request for `mmap`.
  A [minimal server](../decisions/minimal-fuse-server.md) confirmed both, also with a passthrough file.
- **Test:** `TestKnownBugSharedMappingsOfTwoOpensAreNotCoherent`.
