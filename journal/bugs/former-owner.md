# The former owner of a file could call fchmod

- **Case:** guards/13. **Found by** the independent test of the guards.
- **Symptom:** after `chown` to root, a user changed the mode through an old descriptor, and read root's file.
- **Cause:** the kernel checks ownership against its cached uid, and nothing else checked it.
- **Fix:** the request names the owner for whom the caller was checked, and the gateway refuses it for another. The mount then checks the caller, with its capabilities, against the new owner.
- **Not done:** a change that waits for the first save of its own new file is checked only against the owner that the host knows.
- **Cost:** a field in `SetAttributesRequest`, and two more requests if the owner has changed.
- **Tests:** `TestFormerOwnerCannotChangeAFileThroughADescriptor`, `TestCapabilitiesReplaceOwnership`.
