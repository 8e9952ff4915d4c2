# The rename of one directory succeeded on two hosts

- **Case:** locks/18. **Found by** the independent test of the locks.
- **Symptom:** about 1 job in 8 was claimed twice.
- **Cause:** if the other host's rename applied between the lookups of the source and the target, both returned one node. The kernel then reports success without a request.
- **Fix:** a lookup fails with `ESTALE` if it finds the directory that the thread's previous lookup found under another name, unless the call is known not to be a rename. The kernel repeats both lookups. It swallows an error in a revalidation, so that one does not count.
- **Cost:** one repeated path walk in such a case.
- **Tests:** `TestOneHostWinsTheRenameOfADirectory`.
