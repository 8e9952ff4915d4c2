# A write-back made a mapped store a conflict copy

**Symptom.** A program locks another file, stores to a mapping, and writes and closes a second descriptor of the mapped
file. If the page was written back before that write, as the mount's scan does within a second, the store became a
conflict copy and `msync` failed. The independent review of changed checks found it.

**Cause.** A store of an equal byte is undetectable, so a write-back counts the whole page as written. It makes an
exception while another handle of the process has writes, so the result depended on the order of the two.

| Option | Result |
|---|---|
| Make the exception whenever the process has a second writable handle | Misses one that is opened later, and lets the records of two hosts mix for more programs. Not built |
| Save the stores before the second handle's write | Publishes half of an update. Not built |
| **Remember the unchanged bytes, and withdraw them at that write** | Chosen. Only under a lock, since nothing else merges, and for up to 1,024 ranges |

**Test.** `TestStoreMergesWithTheWriteOfASecondDescriptorAfterItsWriteBack`.
