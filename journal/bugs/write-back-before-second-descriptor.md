# A write-back makes a mapped store a conflict copy (open)

- **Case:** review/03. **Found by** the independent review of changed checks.
- **Symptom:** a program locks another file, stores to a mapping, and writes and closes a second descriptor of the mapped file. If the kernel writes the page back
  before that write, the store becomes a conflict copy instead of merging. No bytes are lost.
- **Cause:** not traced. **Attempts:** none.
- **Test:** `TestKnownBugWriteBackBeforeASecondDescriptorsSaveMakesAConflictCopy`.
