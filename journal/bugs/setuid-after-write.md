# Setuid survived another user's write

- **Case:** guards/17. **Found by** the independent test of the guards.
- **Symptom:** the bit stayed after `fallocate`, after a write by squashed root, and after a write through a descriptor that was older than the `chmod`.
  Worse, clearing it set the descriptor's whole outdated mode, so a `4700` file became `0777`.
- **Cause:** the mount decided from its cached mode, and only when the kernel asked.
- **Fix:** the request and the save carry a flag, and the gateway clears the bits of the current mode. Only a later `chmod` by the writing user withdraws the flag.
- **Cost:** another user's `chmod u+s` between a write and its save is undone by that save. `fallocate` reads `/proc` for users other than root.
- **Test:** `TestUnprivilegedWriterClearsSetuid`, `TestSquashedRootClearsSetuid`.
