# Some checks used outdated permissions, or counted group 0

- **Found by** an independent tester (a model).
- **Symptom:** After another host's `chmod 600`, an NFS user truncated a file that anyone on its host had open, and a
  FUSE user truncated one or used its extended attributes through a read-only descriptor. On a `--root-squash` mount,
  members of group 0 kept its rights.
- **Cause:** Those calls have no lookup, so the kernel or the view had the last known mode. The mount mapped only user
  0.
- **Fix:** A call without a lookup or an open of its own fetches the attributes first. A squashed mount maps group 0 to
  65534, and checks again wherever the kernel can have used it.
- **Cost:** One request for `fgetxattr` of an existing attribute and for `fsetxattr`, unless root calls. Over NFS, one
  for a truncation by name of an open file, and for a touch by another user than its owner.
- **Tests:** `TestDescriptorCallsObeyTheChmodOfAnotherHost`, `TestCallsWithoutAnOpenObeyTheChmodOfAnotherHost`,
  `TestGroupZeroGivesNoRightsOnASquashedHost`.
