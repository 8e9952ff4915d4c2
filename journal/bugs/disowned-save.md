# A lost update overwrote the conflict copy of another host's save

- **Case:** hosts/01. **Found by** the independent test of several hosts.
- **Symptom:** a PUT had displaced one host's save into a conflict copy. Another host's [stale update](read-in-another-thread.md) was applied to that copy, which then mixed both writes.
- **Cause:** a mount forces a conflict by sending the revision before its base. That was the displaced revision, so the gateway took the save for its continuation.
- **Fix:** a save has `HasInexactBase` whenever its handle's content is not that of the revision it names. Such a save gets a copy of its own.
- **Cost:** one byte in each save.
- **Test:** `TestLostUpdateLeavesTheCopyOfADisplacedSaveIntact`.
