# The winner of a locked rename gets two conflict copies (open)

- **Case:** closing/02, a regression of `b4bb588`. **Found by** the independent test of the last fixes.
- **Symptom:** a process reads a document, renames a locked file over it and loses to a PUT. Without a new read it renames a second file over the document.
  The PUT then has two conflict copies. If the winner was only a copy in place, an unlink leaves copies of bytes that the process has read. Nothing is lost.
- **Cause:** bisection names `b4bb588`, whose `adoptImportStamps` makes the winner's import count for the inode that takes the name. The second copy was not traced.
- **Attempts:** none. The commit stays because it prevents a loss: in 576 such sequences, an unread PUT was dropped in 108 at `c9be2c3` and in 12 after it.
  Those 12 edit the PUT in place, rename it and unlink it (desktop/02).
- **Tests:** `TestKnownBugWinnerOfALockedRenameIsCopiedTwice`, `TestKnownBugUnlinkAfterAnEditAndARenameDropsAnUnreadPut`.
