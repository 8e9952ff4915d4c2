# A renamed directory received another user's private object

- **Case:** programs/15. **Found by** the independent test of programs.
- **Symptom:** one user moved a private directory away, and another renamed a directory to its path. The last PUT to a key appeared there as a conflict copy that the second user owned.
- **Cause:** the copy inherited the permissions of the file that had the name by then. A copy from a removed directory kept its mode, without that directory's protection.
- **Fix:** such a copy has no permissions for group and others. Its owner is the stored one, or else the one at the import, or root if that is unknown.
- **Cost:** a group cannot read the copy until its owner permits it. The copy is still made if the object has moved with its directory, since a program can remove that next.
- **Test:** `TestConflictCopyFromAnotherDirectoryIsPrivateToItsOwner`.
