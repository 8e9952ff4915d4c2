# An fchmod through a losing handle changed the winner

- **Case:** clients/04. **Found by** the independent test of the clients.
- **Symptom:** a private PUT became world-readable, with the mtime of the content that had lost to it.
- **Cause:** an attribute change always went to the inode that the handle had opened.
- **Fix:** a change of mode, owner or times by descriptor goes to the handle's conflict copy. A handle with unsaved writes first asks the gateway whether it has lost, and if so adds the change to its save.
  That request checks the bucket if the change grants access. Changes by path, and extended attributes, stay with the name.
  The first fix missed a handle that had saved before the PUT was imported. Its request now names the saved revision, after the same check, and the gateway sends it to the copy of that revision.
- **Cost:** one more request for such a change through a handle with unsaved writes, and one HEAD if it adds a permission or changes the owner, also after a save.
- **Test:** `TestAttributeChangeThroughLosingHandleLeavesTheWinner`.
