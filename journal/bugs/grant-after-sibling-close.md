# An unlock did not save its guarded file

locks/22, found by the independent test of locks. One thread waited for a record lock while another locked and closed a second descriptor. The next holder read old data.

**Cause.** The owner's record named the closed description and stayed marked as releasing, also after the grant.

**Fix.** A grant records its own handle and description. A last close starts no unlock for an owner that holds nothing, since that could undo a later grant.

**Cost.** None counted.

**Test.** `TestGrantAfterCloseOfAnotherDescriptorSavesGuardedFile`.
