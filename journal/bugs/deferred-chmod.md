# A chmod of a never-saved file was lost, or undid a later one

- **Case:** clients/13. **Found by** the independent test of the clients.
- **Symptom:** a file stayed 0644 after `fchmod(0600)` had returned.
- **Cause:** the change waited in the creator's draft, and went wherever and whenever that was saved.
- **Fix:** the shortcut is deleted.
- **Cost:** `tar` and `cp -a` send up to three more commands for each file, each after the request of [this fix](attributes-of-losing-handle.md). The time was not measured.
- **Test:** `TestChmodOfNeverSavedFileAppliesAtOnce`.
