# A file that a directory rename published had no race window

Cases: sync/04, history/06. Found by the independent tests of synchronization and of recorded histories.

**Symptom.** A PUT of `final/doc` spanned `mv staging final`, and the moved file got no conflict copy.

**Cause.** Only a key that a file operation had marked got a `Save`. The walk of a directory move marks keys without one.

**Fix.** Every export has a `Save` unless the key's base already has its bytes (`newSave`).

**Cost.** Each moved key needs up to 3 HEAD requests and 3 batched commits. The effect on the rate of a move was not measured.

**Test.** `TestPutThatSpansDirectoryMoveKeepsTheMovedFile`.
