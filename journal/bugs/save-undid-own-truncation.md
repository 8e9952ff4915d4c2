# A process's own truncation was undone

An independent tester (a model) found both cases. They need one process and no fault, and the previous release has them too.

## `truncate` by name, and then `fsync`

- **Symptom:** a program overwrote the start of a file, cut the old tail with `truncate(2)` and synced. The file had the new bytes and the old tail. An extension by name was lost in the same way.
- **Cause:** that call saves through a handle of its own. Written bytes beat a save that only truncated, so the program's next save restored the old size.
- **Rejected:** to save the program's handle at that call. A preallocation after an open with `O_TRUNC` would publish a file of zeros.
- **Fix:** after its save, the call also sets the size of each handle that has unsaved changes of its process, unless it has removed all of their writes.
- **Cost:** the call first writes back the mapped pages of the file's other opens on the host.
- **Not changed:** `ftruncate` through a second descriptor. The contract lets the save of the first one win.
- **Test:** `TestSaveKeepsATruncationByNameOfItsOwnProcess`.

## Two appends by name beside a truncated descriptor

- **Symptom:** `(flock 9; echo a >> out; echo b >> out) 9> out` left the old content before both lines, and a conflict copy with the first.
- **Cause:** the handle with the bare truncation followed the first append by taking its bytes as unsaved writes. It then counted as dirty, and followed no further save.
- **Rejected:** to publish the truncation before the append. That ends the rewrite of `program > log` when the program also appends to `log` by name.
- **Fix:** a handle whose only writes are those of saves that it has followed keeps following.
- **Test:** `TestTruncationOfAnOpenDescriptorOutlastsAppendsByName`.

## Regressions of those fixes

- **A synced append became zeros,** as an independent tester (a model) showed. The handle followed the save of an *earlier* extension through a third descriptor, and applied its own truncation to the appended bytes again.
  It now follows only an append, or a later rewrite (`TestAppendByNameOutlastsAnEarlierExtensionAndTruncation`).
- **`truncate` by name after such an append** cut the newest revision, which still had the old bytes first. The call now publishes that handle beforehand.
  A comparison with a local disk found that, in 3,000 random programs of one process with up to 9 opens, resizes, appends and writes.
- It also found an older fault: the truncation was dropped if it had removed only a hole, so the appended bytes followed zeros.
- **Open then, and fixed [below](#displaced-appends):** until that descriptor is saved, the newest revision has the old bytes before the appended ones, and a resize or a write through a further descriptor refers to those.
  Of 8,000 further programs, 5 ended with an appended byte in neither the file nor a conflict copy, against 19 with the unreleased build 0d16a283. Retained copies were not inspected.

## A later `O_TRUNC` did not remove an extension by name

- **Symptom:** one process opened with `O_TRUNC`, extended the file with `truncate(2)`, opened it with `O_TRUNC` again and wrote 8 bytes through the first descriptor. The file had 9,000. An independent tester (a model) found this regression of the first fix.
- **Cause:** that fix gives the first handle the new size, and no later truncation through another handle took it back.
- **Fix:** while that size is the last change of a handle without writes, a truncation by its opener shortens the extension.
- **Not changed:** an extension by `ftruncate` through the first descriptor still outlasts the second open, as in the previous release.
- **Test:** `TestLaterTruncationRemovesAnExtensionByName`.
- **Open, and caused by this fix:** after two extensions by name with a second `O_TRUNC` and an append between them, `ftruncate` through the first descriptor ends in a conflict copy, and the file keeps its size.
  Of 1,024 random programs, that one alone matched a local disk before these two fixes and not after (`TestKnownBugResizeAfterTwoExtensionsByNameBecomesAConflictCopy`).

## `truncate` by name saved a handle that had already lost

- **Symptom:** after an open with `O_TRUNC`, an append by name and a write through an `O_RDWR` open, `truncate(2)` left a needless conflict copy or failed with `EIO`. The same tester found it.
- **Cause:** the call published the handle that had followed the append, although it had not followed the later write.
- **Fix:** it publishes only a handle that is based on the newest revision.
- **Open:** with a size that keeps the appended bytes, the call succeeds, but that handle still ends in a conflict copy, and the file keeps the bytes from before the truncation.
- **Test:** `TestTruncationByNameDoesNotConflictWithItsOwnEarlierSaves`.

## The model of a handle

`TestHandlesFollowTheModel` failed in some runs after these changes, because `CanAdvanceTo` let any own save advance a handle with followed writes. Only `FollowSave` checks that they are kept, and only it now may. No other caller used that cause.
The model also required that no handle with writes follows a save. It now requires that of unsaved writes, as the rule says. That change has been [reviewed and made stricter](../decisions/review-of-checks-for-cluster-version-5.md#review-of-the-mounts-checks).

## A write after `truncate` by name restored the removed bytes

- **Symptom:** a program wrote, emptied the file by name, wrote again and synced. The file had the tail of the first write. An independent tester (a model) found it, and the previous release has it too.
- **Cause:** a handle whose writes are all truncated away continues them with its next write, which is meant for two rewriters. That save then beat the truncation.
- **Fix:** after a truncation by name, the caller's handles continue from the truncated file.
- **Test:** `TestWriteAfterATruncationByNameRestoresNoRemovedByte`, which failed before.

## A lock holder could not shorten its extension by name

- **Symptom:** `flock`, a write, `truncate(2)` to 4,096 and `ftruncate` to 20 left 4,096 bytes. An independent tester (a model) found it, and the previous release has it too.
- **Cause:** the handle kept its base, so its save merged with the extension, and a merge keeps the larger size.
- **Fix:** the call advances the locked writes over its own save, if that has only extended their base.
- **Test:** `TestLockHolderShortensItsExtensionByName`.

## Displaced appends

An append goes to the end of the newest revision, as the contract prescribes, although another descriptor has an unsaved size. A program that knows of both assumes other offsets, and its next overwrite or truncation removed the appended bytes.

| Change | Effect |
|---|---|
| A truncation that has followed saves is published before its process or a descendant opens the file for an edit, or changes it through another descriptor. This replaces the rule for `truncate` by name. | The offsets are those of a local disk, and the old bytes do not return. |
| Otherwise the save of a change that can remove displaced bytes leaves a retained copy. The process's pending appends are saved first. | No byte vanishes. |
| In cluster version 5, a gateway also makes that copy for a save that beats a bare resize. | It had made none there, also for other unproven bytes. |
| A handle that follows a save forgets the truncations that preceded those bytes. | An earlier `O_TRUNC` no longer removes them at the next save. |

The measure was random programs of one process, with up to 10 opens, writes, resizes and appends, compared with a local disk. A byte counted as lost if the disk had it, no call failed, and neither the file nor a copy had it.

| 12,000 programs | Equal to the disk | Old bytes returned | Lost a byte | Had it only in a retained copy |
|---|---|---|---|---|
| Before | 8,724 | 73 | 26, of which retained copies were not inspected | |
| After | 9,207 | 22 | 1 | 20 |

With an earlier state of the fix, 7 programs that had equalled the disk no longer did. Of 12,000 new programs, 4 lost a byte. Two of those led to the change of the gateway, and the others are of the open kind below.

- **Rejected:** to publish the truncation with the first append. A killed `exec 3> f; echo a >> f` would then lose the previous revision, and `program > log` would end its rewrite early.
- **Wrong guesses:** no retained copy seemed necessary once the truncation was published. With two resized descriptors, 4 programs then lost bytes that had been in a conflict copy before.
  To publish another handle's truncation for a handle that had followed the same saves made needless conflict copies.
- **Open:** a save can lose a race, or a truncation can give way to written bytes, as the contract prescribes. The file then has other offsets than on a local disk, and no unsaved size shows that.
  A later truncation removes the bytes that it names, without a copy (`TestKnownBugTruncationAfterALostRewriteRemovesAppendedBytes`). Only a copy at every truncation could keep those.
- **Cost:** one more save, and one retained copy that is often needless, in such a sequence. That save ends the rewrite, so a later lost race of that descriptor gives `EIO` beside its conflict copy.
- **Tests:** `TestLaterChangesUseTheOffsetsOfATruncationThatAppendsHaveFollowed`, `TestChangeThatCanRemoveDisplacedAppendsLeavesARetainedCopy` and `TestEarlierTruncationRemovesNoBytesThatItsHandleHasFollowed`. All failed before.

## Found last, and open

An independent tester (a model) found two more sequences. No fix was tried, for lack of time to test one.

- After `O_TRUNC`, a write at 5,000 and `truncate(2)` by name to 12 bytes, the file has the first 12 bytes of its old content. 4fcc6931 has it too. From reading, the descriptor's unsaved truncation is dropped with its last write. Test: `TestKnownBugTruncationByNameBelowAnUnsavedWriteRestoresRemovedBytes`.
- A lock holder with two descriptors extends its file by name and restores the size. One save then fails with `EIO`, or a later `ftruncate` has no effect. That is a regression of 9a60cc5c, which stays because the dropped `ftruncate` that it fixes needs only one descriptor. It has no test.
