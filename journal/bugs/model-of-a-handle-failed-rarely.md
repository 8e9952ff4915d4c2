# The model of a handle failed about once in 250 runs

- **Found by** `TestHandlesFollowTheModel`, in 1 of about 500,000 sequences.
- **Symptom:** a handle that had been extended and emptied again previewed another handle's extension. Its save request was empty, and the model expected the previewed byte.
- **Cause: the model was wrong.** It required that a request has everything that its handle shows. The contract says that handles of one host see a never-saved file at once, and that a close publishes only what its own process wrote.
  The creator of a file is dirty and previews in just this way, so such a request would publish half of another program's write. An `fsync` does publish it, by saving the writer first.
- **Fix:** the model records the content from before a preview, and requires exactly that in the request. It now also draws the creator's handle, so the case is common.
- **Tests:** `TestSaveDuringAPreviewPublishesNoPreviewedByte`, and `checkSaveDuringPreview` against a real gateway.

## A resize forgot a race

The model with creators then found a fault of the product after 12,915 sequences.

- **Symptom:** a handle had the bytes of one revision under the number of the previous one, and counted as attached.
- **Cause:** the check of unread bytes records a race by lowering that number. The resize that followed dropped an overtaken truncation, and built a draft without the marks of the race.
- **Fix:** that draft keeps them.
- **Test:** `TestResizeKeepsItsRaceWhenItDropsAnOvertakenTruncation`, which failed before. The sequence was not tried on a mount.
