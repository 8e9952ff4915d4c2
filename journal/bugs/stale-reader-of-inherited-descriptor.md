# A stale reader dropped a PUT if it had read through an inherited descriptor

- **Case:** programs/12. **Found by** the independent test of programs.
- **Symptom:** under dash, `editor report < report` overwrote a PUT without a conflict copy.
- **Cause:** each read counted for the process that had opened the file, and the page cache hides most reads.
- **Fix:** a process also counts as a reader if it sends a READ, closes such a descriptor, or still has one when it replaces the file.
- **Cost:** a child that inherits the descriptor and never reads it can make a needless copy.
- **Test:** `TestStaleReaderOfInheritedDescriptorKeepsThePut`.
